# A flood from behind NAT to many ports took all turns of its class

- **Found by:** the model that had just [lengthened that queue](masqueraded-burst-overflows.md), by measuring the cost that it had listed as small.
- **Symptom:** a container behind NAT flooded 64,000 ports of one destination, above a link of 50 Mbit/s. The host's own traffic to that destination stopped. One run each:

  | | Ping | TCP, Mbit/s |
  |---|---|---|
  | 0.5.0 | 4 ms | 1.8 |
  | With the flood in the ToR's queue of 4,096 frames | 513 ms | 0.01 |
  | With 65,536 | 9,934 ms | 0.00 |
  | Now | 8 ms | 24 |

- **Cause:** each port is a flow with its own turn. In 0.5.0 the flood had waited in the kernel, so the ToR saw few of them.
- **Fix:** beyond 1,024 flows, further ones from behind NAT share the flow of their addresses and protocol, and keep doing so until that has none of their frames. So the flood soon has one turn, and is the largest flow when the queue overflows. A table counts each key's frames in the shared flow, so that its later frames follow them, also from another queue of the device.
- **Wrong guess:** that no table is needed if every new flow with those addresses joins the shared one. The host's own datagrams would then wait behind the flood again.
- **Test:** `TranslatedFlowsTest`.
- **Cost:** flows from behind NAT with the flood's destination and class wait and lose with it, as in 0.5.0; [at first those of all classes did](masqueraded-flood-delays-other-class.md). A flood from other addresses, or to thousands of addresses, still has a turn for each flow.
