# A small UDP flow waits behind the others of its two namespaces (open)

- **Found by:** a model's independent test of host ports.
- **Symptom:** beside 4 UDP elephants to its destination at 100 Mbit/s, a small UDP flow takes 30 ms, the time of their send buffers; 0.4.0's shaper took 26. With backlogs for 15 or more destinations, another one shares a queue too.
- **Cause:** all packets of one destination and protocol use one FIFO of the device, and the ToR [pauses](../pausable-ports.md) a whole queue.
- **Partial fix:** a destination takes the shortest queue when it has no frame left, and ICMP has its own. Before, one in 16 other destinations and protocols always waited: 230 to 270 ms for a ping at 10 Mbit/s.
- **Between classes** there is no such wait; see [classes at host ports](../port-classes.md).
- **Failed attempt:** the same choice for each flow, in c934f4ec. The small flow took 3.9 ms. But 50 sockets with a slow destination paused all 13 queues, and another destination got none of 40 datagrams in 15 s. The table that later fragments would also need was therefore not built.
- **Not built:** an extra queue for a flow's only packet. The flow's next packet would have to wait in the ToR until that one is read, and a count that lags after a kill or a drop would stop the flow for good. More queues only move the limit.
- **Test:** `test_udp_flows_with_one_destination_use_several_queues` and `test_waiting_udp_flows_with_different_destinations_use_different_queues`, expected failures. `test_slow_destination_delays_no_other_destination_or_protocol` guards the conflict.
- **Considered again, and not built:** one express queue for any flow with nothing pending. If a flow may put a second packet there, an elephant never leaves it, and takes other destinations' flows into its pause. If it may not, the ToR must know that the express queue is
  empty before it passes on any other frame, and neither an empty ring nor a count proves that. Both risk order or isolation for a wait of 30 ms. Splitting a destination by a hash of the ports would satisfy the test, and leave a small flow behind an elephant.
- **TCP** [has the same limit](tcp-backlog-stops-other-destinations.md) from ten destinations on: `test_waiting_tcp_flows_with_different_destinations_use_different_queues`.
