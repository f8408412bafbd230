# Training jobs, and classes in the traffic hosts

## Problem

The generators had one exchange for each step, a barrier after it, and no computing time. A real step is thousands of small exchanges, each of which waits only for its neighbors, on hosts that also write checkpoints.
Flow files could not mark a flow, so nothing in the lab could show what classes gain.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The job's form | Plain flows with `after`, from a *frontier* for each rank | A trace format with computing nodes: a second scheduler in the hosts, the bounds and the page |
| Transfers within a server | No flow and no time; the frontiers join | Flows of one byte, which would cross the fabric |
| A frontier's size | Only the latest flow between two hosts | All flows: in a ring through a server's ports, a rank that never sends would collect one for each exchange |
| The load of a checkpoint | That of its writers' links, in a closed loop of 4 objects | The busiest resource, as elsewhere: with uneven racks the writers would be about 40% busy. [An explicit `--load` now means that](bugs/service-workloads-exceed-load.md) |
| A notice's class | Its flow's DSCP, with a 5-tuple for each DSCP | One 5-tuple: the fabric keeps a flow in order across classes, so a bulk notice would hold a training one |
| Pings, and events between machines | The DSCP of the run's highest class | The flow's: a starved class would look like a dead host |
| Connections | One for each class, only if the run has several | Always four: an unmarked run would pay for descriptors that it never uses |

A flow has one delay for all of its dependencies. Where a rank that is still computing also waits for a message, the computing time is therefore added after both. That can only lengthen a step. With instant transfers the
schedule has exactly the bubble of 1F1B, which a test checks.

A dependent flow starts when its predecessor's *sender* has the notice, so each exchange costs a whole round trip where MPI pays half. The job's bound has no latency, so with the benchmark's flows of a few packets a step alone takes 1.5 to 1.7 times its bound.

## Measurements

`bench/training_beside_storage.py` on `small`. Each figure is relative to the job with its RPCs alone.

| Simulated, network model, seed 1 | Worst step | RPC p99 |
|---|---|---|
| Unmarked (6 steps in 2 s) | 12.9 | 9.2 |
| Classes in the hosts and on the links only (the same) | 11.9 | 7.9 |
| Also at admission and the egress, with a connection for each class (4 steps in 1 s) | 1.00 | 1.11 |

So priority on links alone gains nothing: the wait is at the host ports.

| Seeds 21 to 23, least to greatest | Median step | Worst step | RPC p99 | End of all work / unmarked | Unmarked: median step |
|---|---|---|---|---|---|
| Target | 1.10 | 1.25 | 2 | 1.05 | |
| Simulated, network model | 1.01 to 1.07 | 1.03 to 1.09 | 1.06 to 1.15 | 0.81 to 0.87 | 4.0 to 5.1 |
| Simulated, machine model | 1.10 to **1.12** | 1.13 to 1.18 | 1.17 to 1.21 | 0.77 to 0.83 | 3.5 to 4.6 |
| Real, 32 quiet cores, `--duration 2` | 1.10 to **1.18** | **1.27 to 1.30** | 0.87 to 1.36 | 0.84 to 0.87 | 4.4 to 9.5 |
| Real, 4 shared cores, 10 Mbit/s, `--duration 4` | **1.17 to 1.26** | **1.40 to 1.50** | 1.73 to 1.85 | 0.70 to 0.80 | 2.9 to 3.5 |

What remains is added to each exchange. In the last setup a training flow takes 23 ms alone and 26 to 28 ms beside storage: 0.8 ms more until its last send, 1.3 to 2.3 ms more for that packet, and 0.8 to 1.9 ms more for the notice. Those runs had no priority inversion.
The cause was [found later](classes-at-the-edge.md#who-pays-for-passing). Two guesses failed:

| Guess | Test | Result |
|---|---|---|
| A host has written one batch of bulk frames ahead, and paces training behind them | A clock for each class, commit 5e077224 | Machine model, 4 seeds: 467 ms for a step, against 466. Real: 0.8 ms less until the last send, but no step gain beyond the noise. Removed |
| Links are committed to bulk frames one batch ahead | `batch_interval=125us` instead of 500us, machine model | The median rises to 1.16 to 1.20, because the job alone gains more |

**A wrong measure.** The first benchmark gave the unmarked run a median step of 0.99. One step had absorbed the whole checkpoint, and the others ran on an idle fabric. It now counts only the steps that start before the storage traffic ends.

In 40 random runs with classes on small fabrics, most with a kill, cut, pause or loss, no promise failed and no job was below its bound. With a minimum share of 1% at 2 Mbit/s, bulk flows waited 42 s behind a training flow and completed.
The 58-byte notice of one of them took 4.8 s, because a class must earn 4 KB before its turn.
A quantum of 128 bytes ends that, but a burst of 100 training packets then meets a full bulk packet, which `LinkQueueTest` forbids; it was not kept. The quantum must follow the size of the waiting packet, which the scheduler does not know.
