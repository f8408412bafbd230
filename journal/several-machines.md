# Several machines

One machine hides three things: an underlay that reorders and duplicates, machines of unequal
speed, and faults that take a whole pod at once. These are the attempts to run on separate virtual
machines. [The figures of release 0.1.0](release-0.1.0-figures.md#performance-on-several-machines) have the method, and
[Performance](earlier-figures.md#several-machines) the current figures. Every figure here is from one run.

## A 1,500-byte underlay

The first run on 8 machines, with a key file and faults, passed unchanged. Adding 1% loss, 10%
reordering and 1% duplication kept order and lost nothing, but showed two faults of `RecordReader`:

| Symptom | Cause | Change |
|---|---|---|
| 106% of the bytes were retransmitted, and 62% of the offered load achieved | Nearly every record spans two datagrams, and was dropped unless they arrived back to back | Pieces are joined in any order |
| `accounting` failed: a copy left a switch twice | A duplicated datagram was forwarded again. The simulator never showed it, because it exempts runs with duplication from that check | A window of 1,024 sequences ignores duplicates |

Ending each datagram at a record boundary would avoid splits, but a 1,500-byte packet and its
header never fit, and GSO needs equal sizes. Exempting real runs from the check would have hidden
real loops. The same run now retransmits 6.9%, achieves 94% and passes `accounting`; the window law
changed in between too.

## The reference fabric on 96 machines

One pod on each of 32 machines, and one spine on each of 64, so that only the 2,048 spine links use
the tunnels. The first table is from the core with DCTCP windows, the second from the one with
delay-based windows that never gives up on a reachable host.

| Links, probe period | Faults | Result |
|---|---|---|
| 5 Mbit/s, 10 ms | Standard | Void: `--start-at` was 6 s ahead, and three slow machines needed 6.3 s to load 4 million flows. They said so and exited |
| 5 Mbit/s, 10 ms | Standard | Passed; failover 7.2 periods, 0.26% retransmitted |
| 10 Mbit/s, 10 ms | Standard | Passed; 8.8 periods |
| 15 Mbit/s, 20 ms | Standard | Passed; 9.3 periods |
| 5 Mbit/s, 7 ms | Standard | Passed; 8.9 periods |
| 5 Mbit/s, 5 ms | Standard | **Collapse.** 3 million packets lost to `hold_timeout` |
| 5 Mbit/s, 10 ms, load 90 to 95% | Real | **Loss.** 100,000 packets to two pods lost to `hold_timeout` |
| 10 Mbit/s, 10 ms | A pod machine killed | **`failover` failed**, at 12.6 periods |

| Links, probe period | Faults | Result |
|---|---|---|
| 5 Mbit/s, 10 ms, load 90 to 95% | A pod paused, another cut off | No loss; failover 4.3 periods; longest delivery gap 29 s; `balance` failed at the slowest machine |
| 5 Mbit/s, 10 ms, load 90 to 95% | Real | No loss; gap 24 s |
| 10 Mbit/s, 10 ms | A pod machine killed | Failover 4.8 periods; gap 32 s; `balance` failed at the slowest machine |
| 5 Mbit/s, 5 ms | Standard | Interrupted after 55 s with 1,235 packets in custody, none dropped |
| 5 Mbit/s, 5 ms | Standard | The same again: no loss; failover 7.8 periods; `balance` failed in one pod |
| 5 Mbit/s, 1 ms | | `up` timed out after 8 s: links do not stay up |

On fresh machines, the final core passed at 5 ms, `balance` included. It failed `failover` at 15 Mbit/s
(12.3 periods, on 2 of 146 links), which the first core had passed narrowly, and at 20 Mbit/s. The spine was paused on
time, but its neighbors declared it down between 104 and 256 ms later, against a dead interval of 100 ms. That
fits a queue in the tunnels, which was not measured. The run on 832 machines passed at the first attempt.

**The collapse at 5 ms** began on the four slowest pod machines, at 93 to 96% CPU, and outlasted the
load by 45 s. A stall longer than the dead interval renews every session, a new session costs a whole
probe vector and a pass over all routes, and that causes the next stall. One pod counted 70,000 link
failures. Probes were 74% of the bytes to its ToRs, and 41% in a healthy pod, because every change of
capacity was sent at once. Capacities now wait for the period, and a link failure recomputes only the
routes that used the link.

**The loss after a pod's pause** needed no CPU overload. With 4 million flows a ToR has 4,096 incoming
channels. The backlog made each time out and resend a packet outside its window at least every 312 ms:
up to 147 Mbit/s into 40. The pod discarded 1.95 million duplicates, queues grew to seconds, round-trip
samples that long were rejected, and channels gave up. Channels now learn from every sample, and give
up only on a host that is unreachable or failing. That ends the loss but not the duplicates: 468,000
with a gap of 29 s, and 3.4 million with a gap of 20 s on the final core. Not tried: discarding a copy that has waited in a queue for longer
than its sender's timeout.

**The failed failover** was the fault injector's. It waited for each of the 24 processes to exit before
it killed the next, while the other machines dated all 24 kills by the fault file. Judging by the latest
time that any machine logged would have excused real delays. Instead, simultaneous rows now send all
their signals first. The rerun passed, but it also had the newer core, so the gain of this change alone
is unknown.

## Merging

| Problem | Change | Gain |
|---|---|---|
| `accounting` stayed undecided when a spine machine was destroyed | Killed switches that are no ToRs need no evidence | The run with real faults has a verdict |
| `suvi report` took 17 to 46 s for 96 machines | It parses on all cores | 10 to 41 s for later runs; not timed on the same input. One run with 90 to 95% load took 71 s on 8 cores, which was not profiled |
| Hot windows were 14.7 of a pod machine's 16.3 MB of evidence | Their samples are stored without field names | Not measured |

The machines' clocks started up to 95 ms apart, which is 19 periods at 5 ms. `failover` compares a
sender's clock with a fault's scheduled time, so the clocks were set to within about 2 ms before each run.

## Figures before round-trip balancing and overload control

96 machines, by the same method. `order` and `accounting` passed, and no run was `cpu_limited`, under a laxer threshold
and on other machines. (a) had 90 to 95% load, and (b) a killed pod, which lost 58,788 packets.

| Link rate | Probe period, batch interval | Packets | Peak load | `failover`, slowest link | Retransmitted bytes | Longest delivery gap |
|---|---|---|---|---|---|---|
| 5 Mbit/s | 5 ms, 2.5 ms | 35.5 million | 18.0 Gbit/s | Pass, 6.1 periods | 3.3% | 5.7 s |
| 5 Mbit/s (a) | 10 ms, 4 ms | 42.4 million | 18.3 Gbit/s | Pass, 4.3 periods | 8.7% | 20.2 s |
| 10 Mbit/s (b) | 10 ms, 4 ms | 55.4 million | 36.8 Gbit/s | Pass, 3.4 periods | 2.9% | 9.5 s |
| 15 Mbit/s | 20 ms, 6 ms | 74.8 million | 58.0 Gbit/s | **Fail**, 12.3 periods | 2.2% | 2.3 s |
| 20 Mbit/s | 20 ms, 6 ms | 99.0 million | 72.5 Gbit/s | **Fail**, 16.5 periods | 4.0% | 5.7 s |

Real faults lost none of 50.6 million packets. On 832 machines, 9,623,850 packets arrived, failover took at most 8.4
periods, and 0.9% of the bytes were resent. The 1,500-byte underlay resent 0.5% under faults (failover 5.1 periods), and 6.9% when impaired, where it
achieved 94% and failed `balance`.

## Loss on only the links between machines

Judging a link's loss against its peers was expected to fix that `balance` failure, and did in the simulator with 1% on
every link. On 8 machines it did not. The default placement splits pods, so an aggregation switch has lossless links to the ToRs on its
own machine and lossy ones to the others. Three such switches avoided their links to one ToR. The fourth lost 1% on all its links,
avoided none, and carried 15,231 packets to that ToR where the others carried under 5,000.

| `uniform` at 70%, impaired network | `balance` violations | Achieved load |
|---|---|---|
| Lossy links avoided, default placement | 167 | 94% |
| Lossy links avoided, one pod on each machine | 0 | 100% |
| Slightly lossy links count as 80% loaded, default placement, another seed | 0 | 99% |

Skewing the clocks before the start still fails 3 windows, because `--start-at` then shifts each machine's load and evidence. Giving each machine
a corrected `--start-at` does not work: `suvi report` takes the results for 8 runs. Skewing them just after the start tests the switches alone, and passes.

## The repeat on 96 machines

One pod machine was late for 27 to 29% of two runs, and the others for at most 5%. It was kept, since real fleets have such machines.

- `balance` failed on its spine links in two runs, 2 to 3 s after the swing had ended: once at 10 Mbit/s, and 19 times at 12 Mbit/s, which was
  not `cpu_limited` (failover 6.0 periods, 2.1% resent, gap 8.4 s). [balance-after-faults.md](balance-after-faults.md) has the causes.
- At 5 ms probes (failover 6.2 periods, 4.7% resent, gap 8.5 s), `accounting` failed by one packet, counted as `host_disconnected`. Every flow completed, so it was a notice.
  The other pods' `suvi run` had ended after 1 s without local traffic, 6.5 s before the slow one's. Hosts now stay connected for longer. The rerun passed
  `accounting`, but on fresh machines that all ended together, so it does not prove the fix. It failed `balance` at the pod that had been paused, 2.5 s after the pause.
- The tunnel queue, a guess above, is now partly measured. At 12 Mbit/s a separate process sent timestamps from one spine machine to each pod: the largest
  one-way delays were 41 to 167 ms, and 340 ms to the slow pod, including the wait for a core. The dead interval was 100 ms.
- The long delivery gaps after a pod's outage remain: 8 to 34 s.

## The second attempt on 832 machines

No machine wrote a result. The script waited at most 45 s for the slowest `up`, less than `up`'s own timeout of 60 s, and one failed `up` would have
had the same effect. The machines were released before their logs were read, so the cause is unknown. Read the logs first. With a 70 s wait, 232 machines passed.

## The independent client on several machines

Flows are a function of the list of host addresses, and packets of their sequence, so a receiver verifies every byte without
hearing from the sender, and no channel between the clients is needed. A machine that loses power loses its record too. Writing the record
with `fsync` as it grows would still miss its last interval, so its flows are checked only where they arrived, and a second run checks the rejoined machine.

The first such run failed on `host_disconnected`. The check was wrong: the machine's ToRs had come back without their client, which is a
documented exception. That reason is now accepted only if a machine with hosts left no record.

## The third attempt on 832 machines

With 130 s between the command and `--start-at`, all 832 machines passed, which supports the suspicion of the script's wait.

## Failover behind the tunnels

It still fails at 15 Mbit/s, and failed one of two runs at 12. The events show one pod ending the session 150 ms after the others, without a stall of its own.
[A lease](failure-detection.md#a-lease-for-sending) fixed it.

Two limits were measured only on earlier commits. With 1 ms probes, links did not stay up. With one of 4 pods' network capped at 55% of its
need, no packet was lost and `balance` passed, but links went down without a fault.

## Measured time, sealed links and balanced placement
`reference` on 96 machines of 4 cores, from `bench/one_machine.py` with nothing tuned (16 ms probes, batches of at most 5.5 ms). One run each.
Training has 17 rings with steps of 1.5 s.

| Training, 5 Mbit/s | Step / bound: median, worst | Resent | Session resets | Probes' share of a link |
|---|---|---|---|---|
| Release 0.1.0 | 1.85, 2.74 | 1.6% | 6,004 | |
| The link monitor, new recovery and [placement](placement.md), on the same machines | 1.35, 1.98 | 0.015% | 0 | 4.2% |
| That with 30 ms probes and 10 ms batches | 1.34, 1.65 | 0.017% | 0 | |
| With adaptive batching and the probes' budget, on other machines | 1.27, 1.65 | 0.005% | 0 | 1.3% |

The median flow takes 1.07 times the bound, and a step waits for the slowest of 132. The p99 wait for resequencing is 131 ms, so the tail is
probably that of the worst machines' tunnels. Shares that follow each link's measured delay are the next thing to try.

**`balance` fails where the underlay is saturated.** The swing has 4 million flows. In the last two runs one machine is frozen and another partitioned, for 1.5 s each.

| Swing | Loss at the worst machine | Achieved load | `balance` violations | Resent | Longest delivery gap |
|---|---|---|---|---|---|
| 10 Mbit/s, no fault, before adaptive batching | 2.5% | 87% | 140 | 0.8% | |
| 10 Mbit/s | 5.1% | 77% | 1,803 | 3.1% | 8.1 s |
| 5 Mbit/s | 2.9% | 98% | 808 | 0.7% | 7.9 s |

No packet was lost or reordered, no session was reset, and `failover` took 4.0 periods. The first violations of each run are on a ToR's links. A likely cause, not confirmed:
placement now puts some of a ToR's aggregation switches on its own machine, and those links take the traffic while the remote ones are late or lossy. The simulated
underlay delays without a bound on its rate, and does not reproduce this. The release passed its more lenient verdict at these rates, with a pod on each machine of 8 cores.

**1 ms probes still collapse this fabric.** At first each spine link sent 600 datagrams and 130 KB of probe bytes a second, links went down 30 times a second,
that went on after the load had stopped, and a few packets were lost to `hold_timeout`. With the probes' budget and `max_probe_period`, `up` takes 6 to 9 s, but one
machine had completed 1 of its 78 flows after 47 s, and the run was stopped. `batch_interval` is then 500 µs, which probably allows more datagrams than the tunnels carry.

## Whole pods and longer batches
[Placement](placement.md#whole-pods-or-spread-ones), [the intervals](auto-intervals.md#links-between-machines) and [batching](adaptive-batching.md#batching-between-machines) have their own figures.
These are all runs with the resulting defaults, from `bench/many_machines.py`. Each column is another set of 96 machines of 4 cores, and a later commit. A delay is the longest, in seconds, with
the longest bare round trip in brackets. Every median was 35 to 45 ms.

| | A | B: new routing | C: admission ledger | D: no detours into a dead pod | E: delayed return from a fallback | F: bounded common reorder window |
|---|---|---|---|---|---|---|
| Mesh, 5 Mbit/s | 1.51 (0.15) | 0.46 (0.12) | | 0.65 (0.33) | 0.66 (0.21) | 0.42 (0.17) |
| Mesh, 10 Mbit/s | 0.95 (0.21) | 0.78 (0.30) | | | 1.79 (0.36) | 2.00 (0.28) |
| Mesh, 1 ms probes | | 0.33 (0.16) | | | 0.37 (0.13) | 1.18 (0.32) |
| Mesh with faults, between healthy machines | | 3.65 (0.20) | 1.55 (0.09) | 11.6 (0.52) | 1.69 (0.21) | 0.40 (0.14) |
| Training step / bound: median, worst | 1.11, 1.14 | | | 1.18, 1.28 | 1.10, 1.13 | 1.24, 1.36 |
| That with 1 ms probes | | | | 1.73, 3.25 | 1.35, 1.58 | |
| Swing with faults, 7.5 Mbit/s | | | `accounting` failed | | `balance` not exercised | All pass |

- **The slowest pod's machine sets the tail.** Every ring crosses every pod. In F's training the hypervisor took 2.2 of one pod's 4 cores, and in E's about 0.9 from the pod with the longest round trips.
  On E's machines, release 0.2.0 with this placement and these intervals gave 1.10 and 1.15. In D's run with faults one pod lost 2.6 cores and could not carry its load at all. After 7 s
  its senders were paused, and healthy pairs fell 1 to 7 s behind too. Placement does not know which machines are slow, though 64 of them hold only a spine.
- **The 1.5 to 1.7 s under faults** had two suspects with the same constant, 64 periods. Detours into a dead pod did fill queues, and the simulator showed that, but removing them changed nothing. One slow
  or returning pod is 16 racks, enough to widen the reorder window of all paths to its maximum, and a copy that a failed spine took then waited for all of it. A cap gave 0.49 s on E's machines.
- C's `accounting` failure was the checker's: it counted the gateways' ICMP errors as arrived packets. E's swing had 2 violations of `balance`, both excused, with a quarter of the windows judged.
- **Open:** the tail at 10 Mbit/s was twice as long in E and F as in A and B. No run compares those commits on the same machines.

## Three runs each
All from `bench/many_machines.py`. G and H are two sets of 96 machines of 4 cores. G ran 2aa32d8 with the [fallback's fixes](adaptive-batching.md#balance-after-a-fallback), and its fault runs a288a4c with them.
H ran 1dda9ae with the [intervals' fix](auto-intervals.md#more-cores-than-the-network-can-use). A delay is the longest in ms, with the longest bare round trip in brackets. Every median was 38 to 43 ms.

| | G | H |
|---|---|---|
| Mesh, 5 Mbit/s | **797** (141), 198 (81), 145 (61) | 143 (82), 143 (51), 204 (64) |
| Mesh, 10 Mbit/s | 987 (212), 528 (204), 405 (178) | 288 (166), 318 (160), 389 (112) |
| That on 5142f8d, alternately | 299 (125), 466 (136), **3,474** (352) | |
| That with queues moved to returning hops, alternately | **3,058** (385), 436 (218), 688 (201) | |
| Mesh, 1 ms probes | 190 (64), 254 (111), 283 (110) | 299 (70), 294 (101), 299 (82) |
| Mesh with faults, between healthy machines | 391 (63), 430 (57), 436 (81) | |
| Training step / bound: median, worst | 1.088, 1.120; 1.092, 1.124; 1.104, 1.132 | 1.096, 1.124 |
| That with 1 ms probes and [the hosts' lead](adaptive-batching.md#the-traffic-hosts-lead) | 1.100, 1.164 | 1.084, 1.126; 1.091, 1.120 |
| Swing with faults, 7.5 Mbit/s | `balance` not exercised; all pass; `fallback` not exercised | All pass |

- **There was no regression at 10 Mbit/s.** 5142f8d falls as far behind when a pod's machine loses 0.7 of a core. The slowest have 0.3 to 0.5 to spare; over half of their time is the kernel's and the tunnel's.
- **The 797 ms** were in the first two seconds of the first run on new machines, where the client itself stalled for 450 ms; after that the longest delay was 176. The first touch of a page took 9 to 15 µs there, and a reused one 2, which is the
  likely cause. H ran a swing first. The 987 ms were at the start of the second run.
- The first swing with faults lasted 32 s, and only a third of its loaded windows were free of steps and faults. The plateau is now 32 s instead of 16. One wiped aggregation switch gives `fallback` one comparison or none, so H also restarted
  two ToRs, which gave 10. One more swing was void: its flows were not loaded in time.
- With 1 ms probes the mesh's longest delay is about twice the default's in three of six pairs, and the client's own stalls are longer too. Not traced.
- `suvi report` takes 5 minutes for a training run with 1 ms probes, in the shortest paths of each of its 3,000 windows of `balance`.

### Stalls of a whole machine's network
On 96 machines of 8 cores, the swing at 15 Mbit/s failed `accounting`: 9,105 copies were discarded for lack of a next hop, without a fault. When a tunnel stalls, all remote links of a switch are down at once, and their
queues and input had to fit into a buffer of one link's size. The 3,058 ms above had the same counters. Simulated with two pods, 15 Mbit/s, 85% load of 600-byte packets and stalls of up to 300 ms, two seeds:

| Records without a next hop | Discarded copies | The slowest flow's lag, s |
|---|---|---|
| One link's buffer | 8,081, 4,807 | 2.8, 3.5 |
| **All links' buffers** | 0, 0 | 1.3, 1.5 |
| That, and they leave only for a link whose backlog is under the dead interval | 0, 0 | 1.3, 1.4 |

Moving queued records to hops that return did not help either. In six simulated runs with stalls, pauses or cuts it was ahead in three, and behind in three.

With the larger buffer (5d1fc37), H's swing at 12.5 Mbit/s had 43,765 links go down and no such discard. That is beyond what its slowest machines carry: 98.9% arrived on schedule, 94,957 copies overflowed a link's queue, and `balance` failed
in 14 link-windows, the first of them on a detour. On a third set of 96 machines of 8 cores, 813a48a passed `order`, `accounting` and `balance` at 15 Mbit/s. 98.99% arrived on schedule, which is just short of holding;
the longest bare round trip was 433 ms, the longest delivery gap 2.3 s, and the hypervisor took 1.7 cores from the busiest machine.

### Scale
The swing without faults, one run each. 24 and 48 of G's machines ran at the same time, on 8add2cc with the fallback's fixes.

| Machines × cores | Mbit/s | Achieved load | `balance` | Longest delivery gap, s | Bare datagrams at a link rate: mean and worst share received |
|---|---|---|---|---|---|
| 24 × 4 | 3.5 | 100% | Pass | 3.0 | 3: 1, 1. 3.5: 0.996, 0.90. 4: 0.998, 0.94. 5: 0.983, 0.72 |
| 48 × 4 | 7 | 100% | Not exercised; 6 excused violations | 2.2 | 6.5: 1, 1. 8: 0.998, 0.89. 10: 0.989, 0.79 |
| 96 × 4 | 10 | 100% | Pass | 2.5 | 10: 1, 1. 12.5: 0.995, 0.84. 15: 0.987, 0.73 |
| 96 × 8 | 15 | 100% | Pass | 2.6 | 10: 0.996, 0.93. 12.5: 0.992, 0.73. 15: 0.967, 0.43 |
| 256 × 1: 8 pods, with a kill, a pause and four wipes | 5 | 100% | Pass | 0.35 | |

No higher rate was tried on 24 or 48 machines. Every machine sends the bare datagrams, whereas in the fabric only the busiest send that much, so the bare rate is a little low.

### After the work on CPU time
Commit 2aa44d8, on two more sets of 96 machines of 4 cores. Both had longer bare round trips than G and H, and J had older processors. No packet was lost.

| | I | J | J, alternately on dcfbafa |
|---|---|---|---|
| Mesh, 5 Mbit/s, as the first run | 955 (283) | | |
| Mesh, 1 ms probes | 252 (91) | | |
| Mesh, 10 Mbit/s | **9,285** (521) | **13,124** (775), **11,255** (756), **11,521** (626) | **10,095** (573), **14,755** (1,135), **8,936** (669) |
| Training: median, worst | **1.172**, 1.269 | **1.689**, **2.154** as the first run; **1.155**, 1.303 | One run gave no figures; **1.164**, **1.467** |

So the code did not cause these misses, but the figures of G and H do not hold on every set of machines. On I the swing at 7.5 Mbit/s passed all five verdicts while switches were killed, paused and wiped, with 99.5% on schedule and a gap of 4.7 s.

The same swing at 5 Mbit/s on 416 machines of 2 cores delivered 100% on schedule, with a gap of 1.0 s. `balance` had no violation in the 17% of the loaded windows that it judged, and 158 excused ones, so it was not exercised.
