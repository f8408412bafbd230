# Limits that follow the fabric's service

## Problem

0.4.0 collapsed under CPU overload, despite [its throttles](overload.md). With 12 reference pods on 8 cores, goodput fell from 600 to 140 MB/s at three times the capacity.
Counters of one run each, in millions:

| | Load that fits | 2,592 MB/s offered |
|---|---|---|
| Delivered | 7.65 | 2.35 |
| Requests for reports | 0.10 | 4.6 |
| Records without a next hop | 0.03 | 44 |
| Source routes | 0.006 | 22 |
| Record hops for each delivery (ratio) | 5.9 | 26.6 |

There were four loops. A busy switch looked dead, which [heartbeats](heartbeat.md) end. The traffic hosts asked for flows that their ToRs still held. Each channel had its own request timer and least window, so
traffic toward a late rack followed the number of channels. And each stall or route change scanned the backlog: on a starved core, queue scans took 17% of the time, window scans 12% and channel timers 8%.

Prototypes at 2,592 MB/s, each alone, one run each; none finished:

| Option | MB/s | Link failures |
|---|---|---|
| None | 153 | 57,541 |
| Link credits; hop-by-hop pause | 134; 139 | 59,436; 57,215 |
| Admission by the fabric's highest lateness | 165 | 60,051 |
| Flap damping | 175 | 44,060 |
| One window for the whole ToR, by the median round trip | 57 | 29,503 |
| A bound on each batch's input | 66 | 36,444 |
| No rescans | 151 | 49,526 |
| One unanswered request for each rack | 169 | 47,635 |
| A window for each rack | 143 | 19,977 |
| Heartbeats, without the hosts' queries | 232 | 122 |

So nothing in the transport helps while load changes routes. This entry is about what remains once it does not.

## Design

- **A mark, not an inference.** A round trip cannot tell a late switch from a long path or a full link. An overloaded switch sets one bit in each record, and the report returns it.
- **`RackWindow`** moves to what the rack serves in its unmarked round trip plus 5 P. It is for each rack, so a dead or late rack takes nothing from others. It also stops growing while no report arrives, since at four times the capacity the first late report is too late.
- **A port's limit** is the packets that it delivered in two such round trips. It counts packets, so it needs no charge for small ones. TAP ports are exempt, since some of their hosts would lose the excess; the rack's window bounds what they put into the fabric.
- **`RequestBudget`.** A request needs an answer to a later record, or one of the rack's few unanswered slots. A refused channel sleeps until the rack answers.
- **Loss needs a lead.** Under overload a copy is lost only if a record from 5 P later has arrived. A timer cannot work there: the report of a copy that has arrived is as late as anything else.
- **No scans.** A stall is one sum that each channel applies when it is next used. A route change visits only the channels of racks whose route changed. A link queue checks records as they near its head, and flags each for a stall once. Unrouted records have a budget of 128 failed tries for each batch, which accumulates, so a lone change retries all at once. A channel on a trusted route has a timer only for the time at which its report becomes overdue.

## Each change by itself

Four fabrics of 12 pods ran side by side, on 8 cores each, at 3,024 MB/s offered. Liveness was stubbed, so that no link could fail. Two runs each; runs of one row differ by up to 21%.
A star marks a timeout, which in these runs could also fall into the evaluation.

| Variant | `suvi run`, MB/s | Outside client, MB/s | Resent, %, worst | Peak memory, GB |
|---|---|---|---|---|
| 0.4.0's throttles only | 201\*, 237\* | 380, 417 | 1.66 | 4.0 to 4.9 |
| Both | 235\*, 247\* | 347, 388 | 1.63 | 3.8 to 4.6 |
| **The new limits only** | 241\*, 277 | 363, 409 | 0.65 | 3.8 to 4.5 |
| ... without the port's limit | 242\*, 272 | 390, 424 | 0.08 | **6.0 to 7.8** |
| ... without the rack's window | 286, 289 | 407, 437 | 0.17 | 3.9 to 4.4 |
| ... without the request budget | 287, 294 | 422, 419 | 0.07 | 3.8 to 4.6 |
| ... without the lead | 241\*, 276 | 375, 420 | 0.84 | 3.8 to 4.7 |
| ... without the longer request timer | 280, 290 | 359, 435 | 0.82 | 3.8 to 4.7 |
| ... with a target of 10 P | 281, 276 | 417, 432 | 0.13 | 4.1 to 4.5 |
| ... with turns of 4 packets | 295, 288 | 420, 437 | 0.28 | 3.8 to 4.3 |
| ... with 0.4.0's liveness | **85\*, 81\*** | 322, 390 | 1.25 | 4.1 to 6.1 |

The hypervisor withheld 100 s in the first run of rows 1 to 3 and 7, and 1 to 28 s in the others.

With stream hosts, the port's limit and the rack's window each suffice for goodput, and only the first bounds the memory. Simulated, with 5 times the nominal rate and sockets of the real size, four scenarios resent
at most 0.05% with any one mechanism off. With all off they resent 0.01 to 2.6%, and lost 1 to 11% of their goodput. The window and the budget stay for hosts that cannot be paused and for a rack that is late alone, which `LateRackTest` covers.
The longer request timer of an overloaded fabric stays too, though it gained nothing here: the budget is for each rack, and a ToR of the reference fabric has 511.

**Deleted,** last in commit b3f1c250: the admitted fraction with its scaling of both buffers, the input budget, the charge for small packets, the socket wait as queue delay, and the expected lag. They were measured together (rows 2 and 3), not one by one.

**The traffic hosts were the next bottleneck.** Each paused host woke its thread at a time of its own, to poll all sockets, which took a third of the CPU time. With real heartbeats, at 2,074 MB/s offered:

| Hosts | MB/s |
|---|---|
| Unchanged | 294, 316 |
| Shared retry times, and refused writes charged to the batch budget | 355, 367 |
| ... and the polled sockets charged too (not kept) | 363, 348 |
| `SCHED_BATCH` alone | 326, 350 |
| All three | 369, 414 |

## Failures and wrong guesses

- The port's limit was not in the first design. The window alone lets the ingress buffers fill, which costs page faults and cache misses.
- The mark first took the bit of the rack echo, so ToRs discarded every marked report. A whole matrix of real runs looked plausible that way; only the simulated slow switches showed it. In those runs, with most reports lost, the lead cut the resent share from 0.5 to 1.5% to about 0.1% or less.
- The window had a floor of two copies for each rack. A switch under a CPU quota is late whatever it is sent, so that would have left about three packets for each round trip. Both limits now have a floor of 1/16 of the ingress buffers, as before.
- The simulator's sockets hold 1 P of each link, and real ones about 10 P. With the small ones, the first 4 P of a sudden overload overflow before any report can return, and runs of one second resend 2 to 15%.

## Results

Three runs each, alternately with 0.4.0, on 32 cores.

`bench/reference_fabric.py --measure swing --link-rate 10Mbit --duration-s 16 --plateau-s 3`, with its faults. The machine carries about half of that on schedule. The hypervisor withheld 1 to 34 s.

| | 0.4.0 | Now |
|---|---|---|
| Flows complete, of 4,024,576 | 9,168 to 549,925 after 75 s | All, in 32.7 to 34.7 s |
| Resent | 80 to 104% of the delivered packets | 0.05 to 0.09% of the bytes |
| Verdicts | None; about 500,000 link failures | All five pass; `failover` takes at most 5.7 P |

`bench/overload_curve.py --duration 7 --timeout-factor 2`, with `--capacity` 0.13 for `runner` and 0.14 for `outside`: the whole reference fabric. The hypervisor withheld at most 6 s, but 88 s in each row's third run of this version.

| Offered, MB/s | Goodput, MB/s | Resent, % | Healthy link ends down | Peak memory, GB |
|---|---|---|---|---|
| `suvi run`, 1,498 | 1,340, 1,350, 1,320 | 0.00 | 0 | 9.0 |
| 2,246 | 1,477, 1,335, 1,364 | 0.06, 0.17, 0.33 | 1, 0, 1 | 12.1 |
| 5,990 | 1,501, 1,456, 1,299 | 0.57, **1.22, 1.20** | 0, 0, **63** | 12.9 |
| The same under 0.4.0 | 96\*, 167\*, 157\* | 23 to 24 | About 95,000 | 21.5 |
| Outside client, 1,613 | 1,422, 1,346, 950 | 0.00, 0.00, 0.20 | 0, 1, 0 | 13.3 |
| 2,419 | 1,431, 1,354, 1,243 | 0.16, 0.23, 0.20 | 1, 0, 15 | 13.9 |
| 6,451 | 1,371, 1,387, 1,307 | 0.17, 0.13, 0.33 | 0, 1, 1 | 14.1 |
| The same under 0.4.0 | 267\*, 320\*, 385\* | 47 to 59 | 73,000 to 91,000 | 45.9 |

Beyond the peak, goodput kept 95 to 100% of the best. Two runs resent over 1%, which was not traced; no socket overflowed. A lead that follows the round trip's spread is the next thing to try.

`bench/overload_curve.py --duration 10 --timeout-factor 2`, four fabrics side by side on 8 cores each. The neighbors' phases move a figure by up to a half. The hypervisor withheld at most 6 s.

| Offered, MB/s | Goodput, MB/s | Resent, % | Healthy link ends down | Peak memory, GB |
|---|---|---|---|---|
| `suvi run`, 459 | 413, 400, 400 | 0.00 | 288, 8, 427 | 3.3 |
| `suvi run`, 1,469 | 324, 364, 386 | 1.69, 0.25, 0.07 | 1,486, 1,887, 1,411 | 3.9 |
| The same under 0.4.0, beside idle cores | 128\*, 137\*, 135\* | 6.6, 4.1, 4.2 | About 50,000 | 6.0 |
| Outside client, 432 | 390, 393, 381 | Up to 0.05 | 0 | 3.8 |
| 648 | 345, 323, 338 | Up to 0.53 | 0, 338, 0 | 4.3 |
| 864 | 412, 376, 383 | Up to 0.01 | 0 | 4.2 |
| 1,296 | 402, 391, 378 | Up to 0.02 | 0 | 4.2 |
| 1,728, beside busy loops | 589, 541, 577 | Up to 0.11 | 0 | 4.8 |

So `suvi run` kept 78, 91 and 97% of its best. Its links went down because the heartbeat thread ran out of CPU credit, which was fixed before the runs on 32 cores; this table was not measured again. 0.4.0 has no figures for the outside client here.

With that fix, one fabric alone on 8 cores (`runner --factors 0.5,1,2,4 --duration 10 --timeout-factor 2`; the hypervisor withheld under 0.1 s):

| Offered, MB/s | Goodput, MB/s | Resent, % | Healthy link ends down | Peak memory, GB |
|---|---|---|---|---|
| 378 | 349, 349, 348 | 0.00 | 0 | 3.2 |
| 756 | 649, 668, 662 | 0.00 | 0 | 3.9 |
| 1,512 | 607, 624, 662 | Up to 0.23 | 0 | 4.5 |
| 3,024 | **469, 558**, 642 | Up to 0.12 | 0 | 4.5 |
| The same under 0.4.0 | 117\*, 126\*, 140\* | 7.9 to 9.5 | About 55,000 | 5.9 |

That is 72, 84 and 97% of the best. Little is resent, so the lower goodput comes with more CPU time for each packet: 19.7, 16.7 and 14.6 µs. That rise was not profiled.

| Busy loops for 10 s | Delay normal after, s | The backlog needs, s |
|---|---|---|
| On all cores | 10.7, 12.5, 8.0 | 10.0 |
| On one core | 6.0, 7.6, 6.2 | 2.4 |

The second row misses twice the needed time. That time assumes the spare capacity of all cores, but switches are pinned: the starved core's ToRs have nearly 10 s of backlog, and only that core's spare half for it.

The curve of 0.5.0, three runs each on a quiet machine of 32 cores. The hypervisor withheld under 0.1 s on 8 cores, and under 3 s on 32. No socket overflowed, and every packet arrived.
The options are `runner outside --timeout-factor 2.5`, with `--factors 1,2,4 --duration 7` on 8 cores and `--capacity 0.15 --factors 1.2,4 --duration 6` on 32.

| Cores; client | Offered, MB/s | Goodput, MB/s | Resent, % | Healthy link ends down | Peak memory, GB |
|---|---|---|---|---|---|
| 8; `suvi run` | 756 | 652, 591, 658 | 0.11, 0.01, 0.00 | 0 | 3.7 to 4.4 |
| | 1,512 | **509**, 635, 629 | **4.35**, 0.00, 0.01 | 0 | 4.7 to 6.0 |
| | 3,024 | 627, 626, **525** | 0.06, 0.17, **3.11** | 0 | 5.0 to 6.1 |
| 8; outside | 756 | 662, 543, 638 | 0.00, **1.07**, 0.47 | 0 | 4.5 to 6.4 |
| | 1,512 | 726, 752, 693 | 0.00 | 0 | 4.8 to 4.9 |
| | 3,024 | 731, 752, **620** | Up to 0.02 | 0 | 4.8 to 5.4 |
| 32; `suvi run` | 2,074 | 1,515, 1,515, 1,470 | 0.33, 0.57, 0.80 | 0, **1, 6** | 14.1 to 15.3 |
| | 6,912 | **1,152, 1,328**, 1,566 | **1.99, 1.98**, 0.61 | 0, **89**, 0 | 15.8 to 19.8 |
| 32; outside | 2,074 | 1,331, 1,483, 1,516 | **1.83, 1.10, 1.25** | **46**, 0, 0 | 19.7 to 20.1 |
| | 6,912 | 1,322, **1,229**, 1,483 | **1.93, 2.53, 2.00** | 0 | 22.0 to 24.1 |

So 6 of 12 curves stay above 90% of their best, and the worst keeps 76%. Most of the low points have many resent copies and more memory, and the switches discard about as many copies as are resent.
Those were probably duplicates of copies that were only late. What starts such a run was not traced. Memory on 32 cores is up to 1.7 times that of the table above; the change that added it was not searched for.

**The expected failure** for the target of 90% is `GoodputKeepsNinetyPercentAtFourTimesTheCapacityOfTheCores`. **Simulated,** 39 scenarios of the campaign's `overload` variant have one core among seeds 24 to 83.
At four times their best goodput, seeds 24 and 43 keep 82 and 80% of it, and the others 91% or more. The test takes seed 24 with a rounded load, and keeps 84%: it resends 12%, and the core is 83% busy.
The simulated cause is not shown to be the real one. The simulator's small sockets can overflow, whereas no real socket did, and real runs resend at most 4.35%. No link goes down in the test, so it covers only the goodput.

**A healthy fabric,** simulated, before and after this entry's changes: 28,521 and 28,656 instructions for each packet (+0.5%). The longest flows of all-reduce, all-to-all, permutation, incast and storage workloads on `small`, with three seeds each, changed by at most 0.4%. Real CPU time was not compared.
