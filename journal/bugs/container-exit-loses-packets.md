# A container's last packets vanished uncounted

- **Found by:** a model's independent test of host ports.
- **Symptom:** a container sent and exited, and the end of its UDP or TCP data never arrived. With a ToR pause around the exit, nothing did.
- **Cause:** the ToR closed the device as soon as the namespace had no process, whatever its sockets, its shaper and the device's queue held. `netns delete`, and `netns add` of the next container, did the same.
- **Fix:** all three wait for up to `hold_timeout` until those are empty. For the ToR, time in which closed TCP sockets deliver data does not count. A port that closes counts the rest as `tap_kernel_drop`. A packet that the host queues between that count and the close is still uncounted.
- **Failed attempts:** the first fix waited for any closing TCP socket, and read the socket tables in the ToR's loop. A model's test of it showed that an unanswered FIN on another device kept the port, and that 32 exits stalled the ToR for up to 790 ms. Now only data that is routed to the port counts, and a thread reads it: 3 ms in the same test.
- **Cost:** the release and the two commands take as long as the backlog does. `netns delete` takes `hold_timeout` if a program keeps the link full.
- **Test:** `test_last_datagrams_of_a_container_arrive`, `test_last_tcp_data_of_a_container_arrives` and `test_datagrams_that_outlast_hold_timeout_are_counted_at_the_release`; `test_closed_socket_without_data_for_the_fabric_does_not_delay_the_release`.
