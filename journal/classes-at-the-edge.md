# Traffic classes in admission, in the channels and at the host port

## Problem

Beside a Ceph rebuild, an OpenMPI step took 5 s instead of 0.56 s, marked or not. One Linux router with DSCP classes held it at 0.7 s. A port had one ingress buffer, which storage traffic filled, and a destination had one channel and one queue, in which each sender got an equal share.

## Decision

The class is part of the channel key. Each class has its own ingress buffer, window, grant, egress buffer and queue, and `ClassScheduler` serves the host port. The state of a class is allocated at its first use.

## Order across classes

Channels of different classes are independent, so a flow that changes its class could pass itself.

| Option | Why not |
|---|---|
| One sequence space for all classes, with predecessors across them | At a 2% share, one bulk packet stays unresolved while training sends 50 times the bulk queue. That exceeds the window of sequences and the 256 runs of a report. The 64 predecessor slots would also make training wait for unrelated bulk packets |
| A flow keeps its class while it has packets in custody | A saturated flow never leaves it, so `apply` could not demote a rebuild |
| A packet always waits for its flow's other class | A flow that alternates, as audio and video on one 5-tuple do, moves one packet in each round trip |
| A barrier for the whole channel | One promoted flow would stop the host's other training flows for a bulk queue |
| **Follow the flow's class for 16 packets, then wait once** | Chosen. It needs exact counts by flow, which are kept only for hosts with channels of several classes |

Waiting until the earlier packets have left custody is not enough. Two more cases reorder:

- **A sent packet was given up.** A late copy could still be written. Within one channel, the next record's `base` prevents that. Now the other classes send nothing new until a report shows that the egress ToR has stored that `base`.
- **The ingress ToR lost its state.** The new incarnation would take over one class, and leave the old one's packets in another. Now the default class's channel decides the owner of all four, and a takeover moves the port's queued packets into one FIFO.

The campaign found three errors, each of which let a buffer grow with a restart. A ToR forgot which class had paused a port with one queue, and took one frame too many. It took a class that followers had filled beyond its ingress buffer for the legacy of a larger configuration, and moved the excess to the hold buffer. And it chose each follower's class anew, which is now stored (seed 30242). A fourth showed later (seed 100986 of `ipv6`): a start gave the hold buffer to the class with the oldest packets, and another class that had used it then counted as an excess. Each class now first gets what it needs.

## Backlogs

A backlog used to yield by multiplying its queue delays by 3 or more. Simulated, with six racks at 95% load and a pause of 80 P; the figure is the longest that a flow between two other racks outlasts its offer, 4.0 ms without the pause:

| Variant | Offer of 300 ms | Offer of 1.5 s |
|---|---|---|
| The backlog for the rack is bulk on links, and multiplies its delays | 24.0 ms | 11.6 ms |
| The same without multiplying | 24.3 ms | |
| The rack's own hosts' traffic is a backlog too, on links | 3.9 ms | 19.0 ms |
| And at the host port (chosen) | 3.3 ms | 12.3 ms |

I had expected the backlog *for* the rack to be the cause, and its demotion gained nothing here. It did end another stall: beside 120 backlogs on one uplink, a flow's longest gap fell from 16 P to under 10.

| Choice | Reason |
|---|---|
| One class lower, not bulk | A restarted ToR would otherwise hold its training traffic at the share of storage for four times its downtime |
| Only a backlog of over 10 P | A spine that runs once in 12 P makes its paths fall silent in each cycle. The channels that this demoted then missed their bound, at 27.7 ms against 27 |
| The window still grows by only a quarter in each round trip | Without that, three cases with slow switches stopped for up to 1.5 times their bound. It is a slow start, and no scheduler replaces it |
| A channel that another one overtakes at a full uplink still sends one packet | Links know nothing of a channel whose only hop another one keeps full |

The multiplied delays had hidden a bug. Records that lost their hop went behind the same batch's arrivals, whose reports then showed them as lost: 78 needless retransmissions of 300 packets, where the test allows 30.

## Results

A training job with its RPCs, beside a checkpoint and a rebuild on the same hosts of `small` (`bench/training_beside_storage.py`). Each figure is relative to the job alone, and the last to the same work unmarked. Simulated, seed 1:

| | Median step | Worst step | RPC p99 | End of all work |
|---|---|---|---|---|
| Unmarked, network model | 4.39 | 7.61 | 11.9 | 1 |
| Classes, network model | 0.99 | 1.00 | 1.11 | 0.86 |
| Classes, machine model | 1.11 | 1.11 | 1.17 | 0.78 |
| And a higher class passes the host link's read-ahead | 1.05 | 1.09 | 1.08 | 0.78 |
| Machine model with batches of 3.5 ms, without that | 1.15 | 1.43 | 1.51 | 0.76 |
| And with it | 1.05 | 1.15 | 1.13 | 0.68 |

Classes on the links and in the traffic hosts alone had gained nothing: the worst step was still 11.9 times as long, since storage filled the one ingress buffer.

A stream port reads two batch intervals ahead of its link, so each exchange began behind that much storage traffic. A frame now finishes one transfer after the last of its class or a higher one, as [on a wire](link-scheduler.md#wires-that-stamp-ahead), and later frames pay for it.
A separate read limit for each class would starve the low ones, since a saturated high class would keep their limit in the future for good.

Later changes to the balancer made the job alone faster, and so the ratio worse. On new seeds, as the range of three:

| | Step alone | Median step | Worst step | RPC p99 | End of all work |
|---|---|---|---|---|---|
| Simulated, network model | 309 ms | 1.095 to 1.113 | 1.10 to 1.18 | 1.06 to 1.11 | 0.89 to 0.91 |
| The same with exchanges three times as large, one seed | 831 ms | 1.045 | 1.05 | 1.06 | 0.92 |
| Simulated, machine model | 379 ms | 1.115 to 1.128 | 1.13 to 1.17 | 1.03 to 1.05 | 0.83 to 0.88 |
| Real, 32 cores, twice as large, before passing the read-ahead | 702 ms | 1.10 to 1.18 | 1.27 to 1.30 | 0.87 to 1.36 | 0.84 to 0.87 |
| Real, with that | 725 ms | 1.10 to 1.14 | 1.19 to 1.26 | 0.69 to 1.13 | 0.85 to 0.88 |

In the network model a step loses 33 ms, and 37 ms with three times the bytes, so the loss is a latency of each dependent exchange: the bulk packet that each link is already sending. It adds 60 to 190 µs to a flow's last packet, and 40 to 300 µs to its notice.

### Who pays for passing

The machine model lost more, 0.35 ms in each exchange even within a rack. A trace of one host link showed the stamps of a training flow jump by 0.5 ms in its middle. Its frames passed the bulk frames that were read ahead only until their own finish time
had overtaken those. They then fell back to the link's one schedule, so the "later frames" that paid were the flow's own, and passing helped only flows shorter than the read-ahead. The frames that are passed now resume behind the one that passes them.

| Simulated, machine model, seed 1; the job alone takes 374 ms | Step, ms |
|---|---|
| Before | 430 |
| Guess: the host paces each class by itself; the ToR reads a higher class further ahead; both | 419; 422; 425 |
| Guess: the ToR learns when a higher class's first frame was written | 419; and 346 alone |
| Guess: the bulk class has 1% instead of 2% | 428 |
| Guess: no frame waits for the destination's link (a bound, not a design) | 414; and 358 alone |
| **Passed frames resume later, on host links** | 396 |
| **... and between switches** | 396, with 0.2 ms less for flows between racks |
| ... and the host paces each class by itself (not kept: it changes only the traffic hosts) | 390 |

On three other seeds the median step is 1.043 to 1.054 times that of the job alone, and the worst 1.057 to 1.070.

## Cost

Unmarked traffic takes 712 more instructions for each packet of the simulated swing (30,485 to 31,197, or 2.3%), spread over 30 functions. Keeping the allocation of a class's tables out of line saved only 31, and was dropped. Twelve unmarked training steps took exactly as long as before.
