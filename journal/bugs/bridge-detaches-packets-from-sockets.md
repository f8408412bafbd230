# A bridge that floods reordered a flow, and lost its packets

- **Found by:** an independent tester, a model, in [the fix for translated floods](translated-flood-fills-pausable-queue.md), before its release.
- **Symptom:** when a bridge's forwarding entry expired, 231 of a socket's 3,000 datagrams came late. While the bridge flooded, a blocking socket lost 14,688 of 20,000, and a bridged container with br_netfilter 13,872.
- **Cause:** each packet's own socket chose between the unpaused queue and the others. That is no property of a flow: a bridge floods copies, which have no socket, and they passed the packets that waited.
- **Fix:** [the choice](../tap-queue-choice.md) follows from where a flow enters the host, or changes only while none of its frames is unread. A packet's socket now decides only whether a full queue takes it. The ToR also gives a bridge a static entry for its MAC address, so the bridge does not flood and the socket blocks.
- **Test:** `test_tap_bridge.py`; `FlowKeepsItsQueueWhenItsPacketsLoseTheirSocket`, `SourceBecomesPausableOnceItsUnpausedFramesAreRead`, `FullQueueDiscardsOnlyPacketsWithoutASocket`.
- **Cost:** one more queue and descriptor for each port. A flood that the host routes into a tunnel again delays its own packets for that destination, as in 0.5.0, but no longer displaces them.
- **Open:** Linux cannot block a socket whose packets it has detached, as br_netfilter does, or a second bridge that floods. Those are dropped and counted beyond 65,536 in a queue: `test_socket_whose_packets_a_bridge_copies_loses_none_of_over_65536`.
