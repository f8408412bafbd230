# A client that kept leaving with unread frames was never given up

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** A client connected for 50 ms every 3 s, announced its address and read nothing. Its sender's flow to a healthy host stopped for 3 s at a time. A client that read only the ARP request got no packet, and lost none, without end.
- **Cause:** Each connection's socket took some packets, which counted as progress. The ARP wait of 200 ms began anew with each connection.
- **Fix:** After two such closes in a row, a client counts as connected only once it has read an ARP request. Each client that reads the request and leaves without a packet halves the next one's wait.
- **Failed attempts:** Not built: taking a close with unread frames for no progress. Linux does not say how much was read, so a host that reads most of them would lose packets.
- **Cost:** Such a client's first packet comes one batch later. The history does not outlive the ToR's process. A looping client that reads is a [slow destination](slow-destination-stops-sender.md).
- **Test:** `GatewayTest.HostThatKeepsClosingWithUnreadFramesIsGivenUp`, `HostThatReadsButKeepsClosingWithUnreadFramesLosesNoOtherPacket` and `HostThatKeepsLeavingDuringTheArpWaitGetsItsPackets`; `StreamHostPortTest.OnlyAReadClearsUnreadFrames`.
