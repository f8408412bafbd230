# A client that kept leaving with unread frames was never given up

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** A client connected for 50 ms every 3 s, announced its address and read nothing. Its sender's flow to a healthy host stopped for 3 s at a time. A client that read only the ARP request got no packet, and lost none, without end.
- **Cause:** Each connection's socket took some packets, which counted as progress. The ARP wait of 200 ms began anew with each connection.
- **Fix:** Each client that reads the request and leaves without a packet halves the next one's wait. The client that reads nothing stays open: each of its connections takes one socket buffer of packets.
- **Failed attempts:** After two closes with unread frames, a client counted as connected only once it had read an ARP request. A model's independent test then lost 114 of 300 packets for a client that began to read after 3.2 s, and all 200 for one that stayed one gateway frame behind. It was undone: until a new client reads or leaves, nothing tells it from a looping one, so any rule that continues the absence drops packets of a connected host. Not built: taking a close with unread frames for no progress. Linux does not say how much was read, so a host that reads most of them would lose packets. No other rule can avoid that: a host that reads on its next connection gives the ToR the same inputs until then, and gets every packet that has waited.
- **Cost:** The history does not outlive the ToR's process. A looping client that reads is a [slow destination](slow-destination-stops-sender.md).
- **Test:** `GatewayTest.ConnectionEndsAnAbsenceAfterClientsLeftUnreadFrames`, `HostThatReadsButKeepsClosingWithUnreadFramesLosesNoOtherPacket` and `HostThatKeepsLeavingDuringTheArpWaitGetsItsPackets`; `KnownIssueTest.HostThatKeepsClosingWithUnreadFramesIsGivenUp`.

## The client that reads nothing

Once [expiry only permitted a drop](../expiry-permits-a-drop.md), the option that was not built became cheap. A write into a socket is no longer progress between two disconnections; only a read that the ToR has seen is. It sees one every 10 ms, and at a close with nothing unread.
Packets that have waited for `hold_timeout` then make room for their port's other flows. A client whose reads all go unseen loses packets only in that case, or after 12 times as long.
The first query of a blocked socket's fill had also counted as a read, in each new connection.

The tests are `OutageBacklogTest.HostThatKeepsClosingWithUnreadFramesStopsNoOtherFlow` and `test_client_that_keeps_connecting_and_never_reads_stops_no_other_flow`.

## A packet before the answer to ARP

The second test then failed in a fifth of its runs on busy cores. About 515 packets were written to the closing clients and none was given up; a passing run writes 34 to 63.

- **Wrong guess:** that the closes counted as reads, since [reads became visible](close-hides-reads.md). A log in the client showed that the ToR was right: the client read one packet in each connection.
- **Cause:** The client asks for the gateway's address, and reads one frame as the answer. If its request was already in the socket when the ToR accepted, the ToR learned its MAC address at once, and a waiting packet passed the answer. That read was progress, and the socket was filled again. If the ToR woke before the request, its own ARP request came first. So the order depended on the phase of the ToR's batches.
- **Fix:** If packets wait at the port, a new connection always begins with the ToR's ARP request. After a close with unread packets, a client that reads nothing therefore gets no further packet, and so no run either, whose close would count as a read.
- **Cost:** One ARP request for such a connection, which it often got before too.
- **Tests:** `test_arp_frame_precedes_the_packets_that_wait_for_a_new_client` failed 24 of 24 times before, and passes 24 of 24. The unchanged second test passed 108 of 108 with 12 copies on 3 cores; a copy of it with a log had failed 3 of 12.
- **Left, by reading:** A client that reads the ARP frames and no packet, and whose first packet is a run each time. Its close hides whether it read a part of the run, so that counts as progress.
