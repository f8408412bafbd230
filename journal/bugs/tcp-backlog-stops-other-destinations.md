# TCP toward one destination stopped all others, or was dropped

- **Found by:** two independent testers, models.
- **Symptom:** beside 500 connections to a slow host, or a container's 64 connections without ECN, a byte to an idle rack took 2 to 8 s. With 1,500 connections, up to 1,299 packets of TCP with ECN were dropped.
- **Cause:** all TCP of a class had one device queue, which the ToR stops at 4,096 frames. Initial windows alone exceed that. To keep it short, the port dropped TCP without ECN toward a congested destination, and it took a flow that had only retransmissions queued for such TCP.
- **Fix:** TCP chooses a queue by destination, as UDP does, among its class's and eight shared ones. Each has the former limit. The port no longer drops for delay at all, so it need not know who uses ECN.
- **Test:** `test_tcp_backlog_for_a_slow_destination_stops_no_other_tcp`, `TcpForAnotherDestinationTakesAnotherQueue`, `DelayMarksEcnCapableFramesAndDropsNone`.
- **Cost:** eight more descriptors for each port in the ToR and in each holder. TCP without ECN can queue 4,096 frames in the ToR, which delays itself, and then other TCP to its destination. With nine such destinations, a tenth shares a queue.

| Option, none of them built | Why not |
|---|---|
| A larger backlog in the ToR | Windows without ECN grow to megabytes each, and fill any limit |
| Drop TCP without ECN whenever it waits | A new loss for sockets that could be paused |
| The shared queues of UDP | A forwarded connection's window would wait in front of UDP |
| The ToR marks delayed flows, and only those leave the class's queue | It would also isolate flows to one destination, but needs a third choice that must keep order |

## Measured cost
Of this fix and the others of the TAP ports together, alternately with 0.5.0 on three cores of a busy virtual machine, of whose time 1% was stolen. Medians and ranges:

| | 0.5.0 | Now |
|---|---|---|
| `tcp_throughput.py`, Gbit/s, 5 trials | 6.8 (6.5 to 8.0) | 7.1 (5.7 to 7.5) |
| Median TCP echo beside 32 TCP flows at 100 Mbit/s, ms, 3 trials | 1.6 (1.4 to 1.6) | 1.5 (1.5 to 1.8) |
| Median ping beside 128 TCP flows, ms | 1.27 (1.25 to 1.38) | 1.29 (1.26 to 1.36) |
| Median ping to the destination of 4 UDP elephants, ms | 1.56 (1.37 to 1.68) | 1.70 (1.49 to 1.77) |
| Descriptors of a port's queues and map, in the ToR and in each holder | 25 | 33 |
