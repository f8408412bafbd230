# A pause of one rail's ToR loses a server's fragmented datagram

- **Found by:** an independent tester, a model. One address sent fragmented IPv4 UDP to two rails of a server, and one rail's ToR was paused for 0.1 s.
- **Symptom:** 14 to 17 datagrams were lost in 20 pauses. Every fragment counted as delivered.
- **Cause:** Linux counts the fragments of a source address on all interfaces together, and discards a datagram after 64 others.
- **Not fixed.** The first argument was that no design can. A TAP device takes one fragment in each write, and a ToR can stop between two writes for any time. The server then has part of a datagram, and only that ToR can give it the rest. If the other rail delivers 64 of the source's fragments meanwhile, the datagram is lost.
  If it does not, a stopped ToR stops another rail. A fabric that delivers packets unchanged can only choose between the two.

A second reader, a model, refuted that for a pause by signal. Of 1,000 stops of a writer of 40 frames, 976 split the batch with `write`, and none with one `io_uring_enter`. An egress that writes only complete datagrams, each in one call, would close that window. By reading, the argument still holds for a ToR that loses its core within the call. So this is an open bug, and only partly a physical limit. Its expected failure is `test_paused_rail_loses_no_fragmented_datagram`.

| Considered | Objection |
|---|---|
| One [order of fragments](../fragments-across-classes.md) for all ports of a server | The second choice: a dead ToR would stop the source's fragments on all rails, and whatever follows them, until its packets are given up. Without a fault, each change of rail would take a round trip |
| The egress writes only complete datagrams | It makes the window smaller, and does not close it. It needs the waits that the fragment gate failed with |
| The egress reassembles, and writes one large packet | It changes packets, and exceeds the host's MTU |
| `netns add` raises `net.ipv4.ipfrag_max_dist` for a server | Linux's documentation warns that a large value can join fragments of different datagrams. A wrong packet is worse than a lost one, so that is the operator's choice |

IPv6 has no such distance, and a sender that uses each rail's own address is not affected.
