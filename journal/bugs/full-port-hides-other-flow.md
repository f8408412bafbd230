# A full port's healthy flows stopped for 12 times hold_timeout

- **Found by:** an independent tester, a model, in the unreleased [rule for expired packets](../expiry-permits-a-drop.md).
- **Symptom:** A flow to a healthy rack stopped for 50 to 60 s when its host failed over from a paused rack, when the port's last two deliveries had gone to hosts that then fell silent, and after a restart of its ToR with a full hold buffer. `netns delete` refused for as long. In the other direction, one earlier packet to another host cost a live, stalled host 30,000 packets.
- **Cause:** The ToR took a port's last two deliveries for its demand. It erased those of stalled hosts, forgot them at a restart, and measured their age from the start of the stall. Nothing told it that a command waited for the port.
- **Fix:** `DeliveryHistory` records the last delivery to any other host, in a time that stops while the port is paused. A restart and `netns delete` count as such a delivery. A silent rack needs none. The [options and costs](../space-behind-a-paused-port.md) are separate.
- **Test:** `RetentionTest.NewFlowDoesNotWaitForASilentRack`, `SparseFlowGoesOnBesideSeveralStalledHosts`, `OtherFlowGoesOnAfterARestartWithAFullPort` and `FlowThatEndedAtTheStallCostsAStalledHostNoPacket`; `test_namespace_with_packets_for_a_stalled_destination_is_deleted`.
- **Open:** `KnownIssueTest.NewFlowDoesNotWaitForAStalledHost`. No rule can pass it together with `RetentionTest.PortWithOnlyOneStalledHostGetsBackpressure`.
