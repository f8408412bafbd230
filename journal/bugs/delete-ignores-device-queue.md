# `netns delete` dropped the packets in the device's queue

- **Found by:** a model's independent test of host ports.
- **Symptom:** a namespace sent 20 to 60 datagrams, and `suvi netns delete` followed at once. At 4 Mbit/s, 13 of 137 deletions dropped the last 1 to 4, counted as `tap_kernel_drop` or `input_lost`. With a full ingress buffer, `delete`, and `add` over an exited container, dropped the device's whole backlog.
- **Cause:** the commands waited for the shaper and the port's queue, and assumed that each batch empties the device's queue between them. The ToR does not read the device while the host link or the ingress buffer is busy. The release already checked all three queues.
- **Fix:** `max_unread_size` of `inspect_port` includes the device's queue. The commands check the shaper first and then that value, so a packet that moves on between the checks is still seen. `suvi apply` waits for the same value before it removes a `taps` device or a prefix. No packet was missing after 297 deletions at 1, 4 and 5 Mbit/s.
- **Failed attempts:** `inspect_port` duplicated and closed the device's descriptor in the ToR's loop, so `test_tor_forwards_while_a_device_call_blocks` failed once `delete` used it. It now only asks the port.
- **Cost:** the commands also wait for the device's backlog, within their existing timeouts.
- **Test:** `test_datagrams_in_the_device_of_a_container_arrive`.
