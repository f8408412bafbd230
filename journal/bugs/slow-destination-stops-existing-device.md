# One slow destination stopped all flows of a device that existed before `up`

- **Found by:** an independent tester, a model, in [the fix that pauses such devices](existing-tap-device-is-never-paused.md), before its release.
- **Symptom:** beside one blocking socket to a rack of 1 Mbit/s, a flow to a healthy rack had gaps of 8 to 15 s. ARP answers waited as long. A forwarded flood filled the FIFO's 262,144 packets meanwhile, and the socket lost its own.
- **Cause:** the device had one FIFO, and the ToR paused the socket by not reading the ring behind it.
- **Fix:** the qdisc has [32 lanes](../single-queue-lanes.md), and the ToR slows only those whose backlog is long. ARP and neighbor discovery pass them, and routed packets have their own FIFO.
- **Test:** `test_slow_destination_stops_no_other_flow_of_a_device_that_existed_before`, `test_routed_flood_costs_a_slowed_socket_of_a_device_that_existed_before_no_packet`, `LaneRatePolicyTest`.
- **Cost:** 33 classes on the device, and one request under the RTNL lock for each change of a slow lane's rate.
- **Open:** the [limits](../single-queue-lanes.md#limits). A flood that is bridged or tunneled can still fill a slowed lane.
