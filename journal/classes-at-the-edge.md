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

The campaign found one error: a restarted ToR forgot which class had paused a port with one queue, and took one frame too many at each start.
