# After a ToR crash, a bridge with STP discarded the held packets

- **Found by:** a model's independent test of host ports.
- **Symptom:** 3,624 of 6,078 datagrams vanished with a forward delay of 2 s, and counted as `delivered`.
- **Cause:** the loss of the carrier restarts STP on the port, and a bridge discards frames until the port forwards. The write succeeds.
- **First fix:** the port reads its bridge state at its start and after each change of the device. The host is disconnected in any other state than forwarding, so its packets wait, and after `hold_timeout` are counted.
- **Failed attempts:** `netns add` took such a host for one whose device the ToR had not opened, and failed with `EBUSY`. It now asks the ToR.
- **Left open by that:** Frames that are written between the end of forwarding and the answer to the port's request are lost. Linux has no write that depends on the bridge's state, and counts no such discard. Holding frames during each request would only narrow the race, and would stop a working host whenever the RTNL lock is busy. The port counts as `unread` all that it wrote since it last knew the device to forward, which is an upper bound. It misses a stop that ends before the request, and one that the end of its process overtakes.
- **Cost of that:** one rtnetlink request for each change.
- **Fix:** a crash no longer ends the carrier. The port takes the state from the bridge's notification, which needs no RTNL lock, and looks for one just before each write. What remains is a change within that write, which [no design can exclude](../pausable-ports.md#limits).
- **Test:** `test_packets_wait_while_a_bridge_does_not_forward`, `TapHostPortTest.NoFrameIsWrittenOnceABridgeHasStoppedForwarding` and `TapHostPortTest.FramesThatAreWrittenAsABridgeStopsForwardingCountAsUnread`.
