# Balance after faults

## Problem

On 96 machines, three runs broke the balance promise at one pod, seconds after its outage. The campaign
does not judge balance, and the benchmarks' faults are single links and switches, so nothing smaller had shown it.

The first guesses were wrong: round-trip balancing, and multipliers stuck at their floor. A simulated
pause of a whole pod passed. The full links were in plane 0, whose switch the fault injector resumes first.
Resuming it 80 ms before the others reproduced the fault: every ToR sent its backlog and its retries
into that plane, whose queues held 2,048 packets, or 460 periods. They were still draining 80 periods
after the other planes had fallen to 35%.

A sweep over random fabrics, loads and faults ([`bench/balance_sweep.py`](../docs/testing.md#the-balance-sweep))
then failed 14 of 1,000 seeds, for four separate causes. It should have existed from the start.
Figures are **simulated** unless stated, and from a draft of the sweep whose flows started in step.

## Queues that outlast their cause

20 pods, 5 Mbit/s, 5 ms probes; one pod is paused for 1 s under 95% load.

| Change | Slowest elephant / bound | Resent | Duplicates |
|---|---|---|---|
| None | 2.22 | 17.6% | 75,064 |
| Discard a copy that has waited 32 periods | 1.74 | 14.6% | 28,915 |
| And defer a retry while probes show a queue on its path, from load 1.7 | 1.83 | 9.6% | 7,590 |
| **The same from load 1.2** | 1.74 | 9.3% | 6,013 |

Expiry and deferred retries together took the sweep from 14 failures to 6. With 16 periods, a 255-to-1 incast resent 15% instead of 5%.

Unconditional expiry resent 12% of a fault-free, oversubscribed all-to-all. So the ingress ToR flags the
copies that may expire:

| Copies that expire | That all-to-all | Incast after an outage, two seeds |
|---|---|---|
| Sent while the route has less than its best capacity | Passes | Both fail: the queues form after the last plane is back |
| Or while the round trip exceeds the timeout | Resends | Both pass |
| Or exceeds twice the timeout | Passes | One fails |
| **Or within 160 periods of a failure; and any copy in a queue that stays long for as long** | Passes, with the window fix below | Both pass |

Arming the timeout by a switch's own link events was rejected without a run: a spine does not learn that other planes are down.

## A window that did not shrink

The all-to-all's queue was not a transient. It stood at 35 times `queue_target` for the whole run. The Newton step of the
[window law](window-control.md) was linear in the window and divided by a loop gain of 195, so it took off 0.5%
each round trip. A step in the logarithm is the same near the target, and takes off a third.

That and expiry overshot behind a lasting bottleneck. With 24 flows into two links slowed from 16 to 1 Mbit/s (ideal 20 s):

| Change | Last flow, s | Resent / sent |
|---|---|---|
| Before this work; breaks `balance` | 23.4 | 0.06 |
| Expiry and the logarithmic step | 23.4 | 2.24 |
| A loss behind a long queue shrinks the window | 23.6 | 1.06 |
| Then, alone: a pacing pause ends when the window reaches one packet | 23.9 | 0.63 |
| Or, alone: a step counts against the bytes in flight, not the window | 24.6 | 0.80 |
| **Both, with a loss counted the same way, and growth limited to 2 packets for each arrival** | 22.1 | 0.29 |

The pause rule was first dropped as no gain. A campaign seed then showed a channel waiting 300 periods on an empty path,
after which its window jumped from 1 KB to 5 MB. A cost remains at extreme rates: with 288 flows into two links of 0.1 Mbit/s the
last takes 52 s, against 32 s in a run that ended with packets in custody.

## Flowlets that never ended

A flow of 150 kbit/s needs 1.7 s to reach `elephant_threshold`, and long queues stretch the idle gap beyond its packet
interval. Such flows stayed on the first plane, the multipliers wound up, and all flows later swung to another.

| Change, on top of expiry | Failures in 2,000 seeds |
|---|---|
| None | 17 |
| A half-empty hop's multiplier recovers by 1/8 each interval | 13 |
| **A flowlet ends every 16 periods** | 0 |
| Both | 2 |

## The last packets on a full link

A multiplier's floor leaves 1/64 of a rack's traffic on a link that others fill, and the promise allows none. One spine for each plane:

| A hop gets nothing while its load is | Failures | Asymmetric step / bound, worst of 4 | The same with 10x staler probes, relative |
|---|---|---|---|
| Never excluded | 9 of 3,000 | 1.12 | 1.01 |
| Over 0.8, and 0.3 above the best | 2 of 3,000 | | |
| The same, until it is within 0.1 | 2 of 4,000 | 1.12 | 1.02, but p99 resequencing wait 131 ms instead of 12 |
| With a margin of 0.2 | 1 of 4,000 | 1.27 | 1.28 |
| **Margin 0.3, once its multiplier is under 0.5** | 1 of 4,000 | 1.12 | 1.01 |

Dropping the multiplier condition for racks with sparse traffic fixed one of four remaining seeds, which expiry then fixed too.

## Lossy links

The other runs on 96 machines had one slow pod. Capping one pod's network at 55% of its need reproduced them with real processes, on 4 pods and 8 spine machines.
All the pod's links lost datagrams and were avoided as failing, and whichever recovered first took everything. Excusing them in the verdict would have needed
evidence of the underlay's loss. Using all hops when fewer than half are healthy would not help with three of eight failing.
Instead, failing links take traffic once the healthy paths are at 84%.

| Real processes, one run each | `balance` violations | Longest delivery gap, s | Resent |
|---|---|---|---|
| Swing with faults, before this work | 98 | 8.5 | 4.8% |
| With the changes above | 3 | 13.7 | 4.1% |
| **And overflow onto failing links** | 0, 0 | 5.0, 3.0 | 7.1%, 7.2% |
| Steady 70%, before | 15, 0 | | 2.0%, 1.2% |
| Steady 70%, now | 0, 0 | | 1.8%, 5.4% |

The swing has only 4 steady windows when the backlog is short, and the steady load 45. A degraded link now counts as 70% loaded: at 80%,
2 of 1,000 lossy seeds reached 90% on the healthy link, and at 70% none of 2,000. The verdict excuses a lossy link only above 25%, where it no longer stays up.

## Result

The final sweep fails 4 of 6,000 seeds, against 110 before. One is a real miss under steady load: a link at a tenth of its rate
recovers its share too slowly after a queue. Among 3,000 more seeds that all lower a rate, 8 fail, each after the load has ended.
Recovering a half-empty hop's multiplier by 6% or 25% each interval, while the others are full, gave 9 and 10.

On 96 machines with 5 ms probes, alternately, the earlier code failed `balance` in 2 of 2 runs and resent 2.6 to 2.7%. This code passed 3 of 3, and resent 0.5 to 1.2%.

Together the changes cost a saturated transit switch 8% with 64-byte packets: 4.41 to 4.61 million packets/s against 4.84 to 5.02,
alternately, with real processes. The expiry test for each packet is the suspect; it was not profiled. ToRs are within the noise.

## A livelock

100,000 fresh campaign seeds also found an old fault, with `transit_buffer: 1` under `ecmp`. Every round of retransmissions filled the ToR's own queue before the oldest packet's
copy, and each discarded copy postponed the retry timer. Such a copy now leaves the timer alone.

## The last failures of the sweep

All figures here are **simulated**, with the final form of the sweep.

30,000 more seeds gave 17 failures: 15 while a backlog drained, one under steady load, and one of `accounting` ([edge-ordering.md](edge-ordering.md#late-findings)).

**The 15 were fixed in the verdict, not in the switch.** A flow filled both its paths and then ended in mid-window, so one path averaged under 50%. No
switch can foresee that, and the load is not steady, but the schedule showed no step. [The verdict](../docs/results.md#balance) now gives such a backlog the
settling time. That reads "offered load" to include a backlog, which is an interpretation. With the switch changes below, 8 of the 15 still fail the earlier verdict.

| Rule for a backlog | Outcome |
|---|---|
| Do not judge it | Rejected: the real faults above showed there |
| Take steps from the delivered load | Rejected: it would excuse a collapse |
| A packet counts once its alternative has been cold for 50 periods | Both verdicts were compared on broken switches: 15 of 16, 1 of 2, 22 of 23, 366 of 366 and 316 of 316 failing runs still fail. Under offered load nothing changes |
| And only if a flow completes nearby | One false alarm: the notice came 130 periods after the flow's load ended |
| **And only if a flow is between its last send and its completion** | Narrows the rule in small runs; in a busy one some flow always is |

One failure in 30,000 is too rare to tune on, which is why faster recovery had seemed useless. So a verdict with limits of 84% and 54%, which samples every packet,
counted near misses under load in 4,000 seeds with slow links, cuts and crashes:

| Change, alone unless stated | Near misses | Peak herding when a spine returns, worst of 5 |
|---|---|---|
| None | 19 | 4.8% |
| A rack with a packet every 4 intervals or fewer excludes a hop at any multiplier | 11 | 4.3% |
| Such a rack makes up for the multiplier steps that it missed | 12 | 15.2% |
| A cold hop's multiplier grows by half each step while the others are over 80% | 14 | 4.8% |
| An excluded hop returns only after 32 quiet periods, or when the others fill | 14 | 4.8% |
| All four | 3 | 14.2% |
| **All but the second** | 5 | |

The asymmetric step time did not move (1.184 at worst in 32 seeds). Fresh seeds then failed 1 in 30,000: links at the 5% loss threshold kept changing a route's capacity, which
probably reset the multipliers. Overflow from 78% instead of 84% fixed it, and took near misses on lossy links from 2 in 2,500 to 0. The next 30,000 all passed.

Seen and left: excluding the large hops can briefly send a rack's traffic into a small cold one, and a whole flowlet of 32 KB can still land on a link that needs 30 periods for it.

## The sweep's ranges, and 30,000 seeds

`bench/balance_sweep.py --seeds 30000 --first-seed 6000000`, at about 0.4 s of CPU for each seed:

| Part | Range |
|---|---|
| Fabric | 2 to 6 pods of 2 to 4 racks; 2 to 4 planes of 1 to 3 spines; up to 2:1 oversubscription; 2 to 16 Mbit/s; 10 ms probes |
| Flows | Constant rates for 6 s: a permutation, an incast or uniform traffic at 30 to 75% load (uniform: 24 to 60%); elephants on half of the hosts; a lone line-rate flow. Each starts at a random time within its packet interval, so flows do not send in synchronized bursts |
| Fault | None; a pause of a ToR, a pod or its aggregation switches; a spine's crash; cuts; links with a lower rate, a longer delay, or 5 to 25% loss |

On commit 971cddd, `balance` passes in 21,923 of these seeds and is not exercised in 8,077 (simulated). None breaks
a promise or leaves a flow incomplete.
