# Less work for each packet in the ToRs

## Problem

A packet's two ToRs take 4.5 µs of user time in the reference swing, a third of its whole cost, and run 16,000 instructions. The aim was a third less, by doing things once for a batch, a channel or a rack. **It is missed:** the changes below save about 3% of a ToR's CPU time, most of it in the kernel.

## Method

One fabric of 832 switches ran the 4 s swing at an eighth of its speed, on 4 Zen 5 cores. Each ToR got its own set of up to 12 changes by an orthogonal design, and a second run gave it the complement. Unused columns show a noise of 0.1 to 0.2%.
Each figure is one change by itself, in percent of a ToR's CPU time, user and kernel. ToRs have half of the total. The method misses what a change saves at other switches and at the hosts.

## What a batch does

A trace of one ToR showed two wake-ups in each interval. Between the peaks:

| Wake-up | Acknowledgments in | Records in | Packets written to hosts | Packets sent | Acknowledgments out |
|---|---|---|---|---|---|
| Delivery phase | 24 | 27 | 19 | 0 | 2 |
| Send phase | 0 | 2, deferred | 9 | 28 | 23 |

At a peak a third of the records wait for their ready time. Of 0.47 acknowledgments for each packet, about 0.4 answer the only packet of their channel. Two racks exchange such a packet every half second, so no delay that loss recovery allows can merge them.

## Kept

| Commit | Gain | Remark |
|---|---|---|
| Write once in each interval to a host that reads in batches | 2.1% | See below |
| Keep the pointers to a ToR's channel tables together | 0.7% | With loads of those pointers and of the counters by class, and a 32-byte egress channel |
| List a host write's frames on the heap | 0.3% | |

### Writes outside the delivery phase

A third of the packets have not crossed the host's link at the delivery phase, and took a second write at the send phase. [That saves delay](adaptive-batching.md#what-each-part-gains) if the host reads at once, as simulated hosts do. A loaded traffic host runs just before the send phase, and so read that write only after the next one.

| Option | Gain | Verdict |
|---|---|---|
| Never write outside the phase while over the budget | 3.1% | It would cost a host that reads at once up to 0.64 intervals: 14% of the simulated p99 in that entry |
| Omit the writes for 16 intervals once one is still unread at the delivery phase | 2.1% | A host that reads late by chance is delayed too. Storage's median rose from 0.50 and 0.52 s to 0.52 and 0.56, on a noisy machine |
| **The same after four such samples in a row** (`DeliveryPacer`) | Not measured again; a steady host differs only in its first three intervals | |

15,000 flows of up to 4 KB beside other traffic, on 4 pods and real processes. Mean and p99 in ms, of two runs each:

| Beside | Without the pacer | With it |
|---|---|---|
| Uniform, 20% | 76.6, 77.1; 121.0, 121.4 | 76.6, 76.7; 120.7, 121.2 |
| Uniform, 70% | 75.6, 79.9; 119.8, 151.5 | 73.9, 74.4; 117.1, 119.6 |
| Storage, 60% | 65.2, 65.9; 105.1, 107.8 | 58.9, 62.8; 101.7, 103.3 |

TAP ports and the simulator never report an unread frame, so nothing changes for them. Nor does it in the long cycle, which has one phase.

## What each part costs

Each row removes a part outright, correct or not, so it bounds what any batching of that part can gain.

| Without | Gain |
|---|---|
| The packet's checksum | 0.4% |
| The undo log and the digest of all records | 0.5% |
| The commit of the sequence | 0.4% |
| The delivery records | 0.1% |
| The deferral of records | 0.5% |
| Fair queues at the egress; at the ingress | 0.6%; 0.3% |
| Round trips for the choice of hop | 0.5 to 0.9% |
| The counters by flow bucket | None |

| With more | Cost |
|---|---|
| 1,500 instructions for each packet, in a small loop | 0.8% |
| 300 cold cache lines in each wake-up | 0.6% |
| 320 bytes in each ingress channel | 0.3% |

The prefetches that were tried all stay. Without each, a ToR takes more: the edge's state at a wake-up 1.8%, the next custody slot 1.6%, the links 1.0%, the racks' first hosts 0.7%, the packets of a report 0.7%, the working set 0.3%, live packets and deferred records 0.2% each. That of the routes made no difference to a ToR.

## Not kept

| Change | Gain | Remark |
|---|---|---|
| Build acknowledgments only when an uplink can send (committed and reverted) | 0.2 to 0.3% | 2% fewer of them, and equal step times and p99 (both simulated) |
| Acknowledge a lone packet at once | -0.3% | |
| Twice the acknowledgment delay; four times the changes for each | None; 0.2% | |
| No window law and no loss detection for a report that leaves its channel idle | 0.3% | |
| Handle acknowledgments only at the send phase; deferred records only at the delivery phase | 0.6% each | Each wake-up would touch one half of the ToR, but round trips grow by up to an interval. With the first row, 0.8% of the fabric's CPU time |
| Hash the frame instead of its copy, with the TTL left to the egress | 0.2% | It needs a new custody format |
| Pass a custody record in registers | -0.3% | |
| Prefetch a whole slot whatever the packet's size | 0.3% | It would cost traffic of medium packets |
| Load all active egress channels at a wake-up | None | |

## Wrong guesses

- **That instructions are the cost.** Custody has 1,800 of them, and removing its checksums, undo log and delivery records saves 1% of a ToR. One commit for each read would gain a part of that.
- **That the profile says what a removal gains.** It gained about half of the samples, since the next miss then waits instead.
- **That many acknowledgments supersede each other.** The trace suggested 12%.

## What stands in the way

All rows of the table of parts add up to under 4% of a ToR. The rest of its user time is spread over the first touches of cold memory after two wake-ups in each interval, at 5 ns for each line even when they are loaded together. One wake-up [saves 7% of the fabric's CPU time](adaptive-batching.md#what-each-part-gains), and adds delay.
