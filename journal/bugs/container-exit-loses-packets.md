# A container's last packets vanished uncounted

- **Found by:** a model's independent test of host ports.
- **Symptom:** a container sent and exited, and the end of its UDP or TCP data never arrived. With a ToR pause around the exit, nothing did.
- **Cause:** the ToR closed the device as soon as the namespace had no process, whatever its sockets, its shaper and the device's queue held. `netns delete`, and `netns add` of the next container, did the same.
- **Fix:** all three wait for up to `hold_timeout` until those are empty. The ToR also waits for orphaned TCP sockets until Linux ends them. A port that closes counts the rest as `tap_kernel_drop`. A packet that the host queues between that count and the close is still uncounted.
- **Cost:** the release and the two commands take as long as the backlog does. `netns delete` takes `hold_timeout` if a program keeps the link full.
- **Test:** `test_last_datagrams_of_a_container_arrive`, `test_last_tcp_data_of_a_container_arrives` and `test_datagrams_that_outlast_hold_timeout_are_counted_at_the_release`.
