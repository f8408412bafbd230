# After a ToR crash, a bridge with STP discarded the held packets (partly open)

- **Found by:** a model's independent test of host ports.
- **Symptom:** 3,624 of 6,078 datagrams vanished with a forward delay of 2 s, and counted as `delivered`.
- **Cause:** the loss of the carrier restarts STP on the port, and a bridge discards frames until the port forwards. The write succeeds.
- **Fix:** the port reads its bridge state at its start and after each change of the device. The host is disconnected in any other state than forwarding, so its packets wait, and after `hold_timeout` are counted.
- **Failed attempts:** `netns add` took such a host for one whose device the ToR had not opened, and failed with `EBUSY`. It now asks the ToR.
- **Still open:** Frames that are written between the end of forwarding and the answer to the port's request are lost. Linux has no write that depends on the bridge's state, and counts no such discard. Holding frames during each request would only narrow the race, and would stop a working host whenever the RTNL lock is busy. The port counts as `unread` all that it wrote since it last knew the device to forward, which is an upper bound. It misses a stop that ends before the request, and one that the end of its process overtakes.
- **Cost:** one rtnetlink request for each change.
- **Test:** `test_packets_wait_while_a_bridge_does_not_forward`, `test_add_runs_again_while_a_bridge_does_not_forward` and `TapHostPortTest.FramesThatAreWrittenAsABridgeStopsForwardingCountAsUnread`. `KnownIssueTest.FramesThatAreWrittenAsABridgeStopsForwardingArrive` is an expected failure.
