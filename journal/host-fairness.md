# Fair host ports and hold buffers

## Problem

Beside a 60-to-1 incast on `small`, a 16 KB flow from another host took 80 ms or more, and seconds if it shared a channel with incast
senders. A host port served 1,024 flow buckets round-robin, so each packet of the short flow waited for 60 others, a collision halved a sender's
share, and a sender with 8 flows got 8 shares. The hold buffer was one pool: three hosts that flooded a stuck host filled it, and a fourth that sent
that host 6 Mbit/s was paused for all its traffic.

## The host port

Options without numbers were reasoned about and not built.

| Option | Outcome |
|---|---|
| More flow buckets, or exact flows | A fair share is 1.6 Mbit/s, so 16 KB still take 80 ms |
| FQ-CoDel's list of new flows | A flow leaves the list when its queue first empties, which is after one packet if they arrive at line rate |
| Strict priority for flows with a short backlog | A paced flow keeps it at any rate |
| Newest sender first | Starves older short flows, which is the tail |
| **A token bucket for each sender, refilled in turn; 24 packets deep** | Equal bytes for backlogged senders, and a burst for the others |

Senders are exact, and each has the earlier 64-bucket queue of flows. Up to 8 packets stay in a FIFO, so an uncongested port classifies nothing.

The channel's grant was the second obstacle, and took three attempts. **Simulated**, with the short flow in the receiver's rack beside two elephants:

| A channel may exceed its grant | Short flow, ms |
|---|---|
| Twofold, while a sender has credit | 435. The elephants had sent 4 grants before the port filled, and had credit too |
| Up to its share of the egress buffer, while a flow with a short backlog waits and a sender has credit | 222. Credit is refilled only as others are served, and they were blocked |
| **The same without the condition on credit** | under 20 |

The second row was first blamed on the FIFO, which changed nothing; a trace of the channel showed the cause. The backlog is now counted for each
host and destination: counted for each flow, a host with a thousand flows would never have had one.

Still slow: a short flow in the first 120 ms of an incast, while the incast's senders use up their own bursts.

## The hold buffer

A common pool cannot be reclaimed without loss, so borrowing was rejected. A dynamic threshold (a host may take as much as is free) would leave the
fourth host an eighth. Each host now has an equal share, and the default total is doubled, so a lone host on `small` has half of what it had.

## Result

`bench/host_isolation.py` on `small`, three seeds each. The rows that compare real processes had 8 cores of a busy machine, so 10 ms probes and 2 ms batches.

| | Release 0.1.0 | Now |
|---|---|---|
| Short flows' p99, simulated, ms | 275, 3,092, 3,347 | 6.7, 7.1, 7.5 |
| The same, real processes | 1,825, 2,526, 2,639 | 16.0, 17.2, 32.6; later 18.7, 25.8, 32.5 |
| The same on 32 idle cores | | 6.5, 6.5, 6.6 |
| Highest sender's mean rate over the lowest, real processes | 1.10 to 1.20 | 1.01 |
| Longest delay of the fourth host to a healthy one, real processes, ms | 1,372 | 9 to 10 |
