# Adaptive batching

## Problem

A batch started at least `batch_interval` after the previous one, at every hop and in every host thread. An idle round trip took
3, 11 and 144 ms on the three presets, whose wires take 0.9, 1.0 and 2.8 ms for a ping. Waking for every arrival is no answer:
the reference preset's probes alone would then take about 15 cores.

All figures are from real processes on 32 cores unless they say otherwise, and from one run unless they give a range.

## One packet's waits

| Wait in 0.1.0 | Now |
|---|---|
| The host thread's next pass, and the ToR's next batch | None within the budget; otherwise until their phases, which are adjacent |
| At each hop: a wake-up, a sleep for the link delay, and the rest of the interval | One wake-up. The last tenth of a period of a link's delay is added to the ready time, not slept |
| Shapers | Computed; `exact-wires.md` |
| The egress ToR's next batch, and the host thread's | One timer for the ready time, one wake-up of the host |

What remains on an idle path is 0.4 to 0.5 ms for a round trip on every preset: 1.34 ms on `small` and 3.2 on `reference`. Both ends of
each direction need a wake-up that cannot overlap with the wires.

## What each part gains

**Forwarding at once**, with idle cores and the idle round trip in ms:

| | `small` | `medium` | `reference` |
|---|---|---|---|
| 0.1.0 | 1.95, 3.0 | 2.59, 11.2 | 3.40, 144 |
| At once; probes on a socket of their own wake a switch once in an interval | 2.16, 1.36 | 2.44, 1.44 | 3.81, 3.2 |
| Periodic probes without news wake no switch | 0.68, 1.41 | not run | 2.97, 3.3 |

The last step needed two corrections. The overload control took a probe's wait for a shortage of CPU time, and the link monitor
counted silence from the reading of the last probe, up to a period after its arrival (a campaign seed found that).

**Tier order.** One-packet flows beside training traffic, on 8 pods of the reference shape on 8 cores:

| | p50, p99 in ms | Step / bound | Cores |
|---|---|---|---|
| Without phases | 143, 248 | 1.147 | 5.1 |
| **With phases; ToR stages 1.5 times as long as the others** | 89, 141 | 1.081 | 4.3 |
| Equal stages, and 0.7 of one for the hosts | 90, 149 | 1.083 | 4.5 |
| 0.5 for the hosts | 96, 193 | 1.103 | 4.7 |
| With phases and twice the least budget | 119, 304 | 1.205 | 5.4 |

Other work shared the machine, and similar runs differed by up to 50 ms at p99. Delivering to hosts at both of a ToR's phases took
the simulated p99 from 139 to 122 ms: a packet's wire time often ends just after the first.

**The budget.** The guess was that idle cores should buy more batches at any load. They buy almost nothing: extra batches split
datagrams, and a late tier misses the next one's phase. Storage at 50% and 20 ms permutations on `small`:

| Budget | Storage p50, ms | Cores | Step / bound |
|---|---|---|---|
| None, and no phases (as 0.1.0, on exact wires) | 5.8 | 5.5 | 1.34 |
| None, with phases | 8.1 | 9.0 | 1.41 |
| 0.4 of one transfer each way for each port and interval, with phases | 4.7 | 8.4 | 1.26 |
| Up to half a core, with phases | 4.6 | 15.7 | 1.31 |
| **Up to half a core, shrinking with load to the third row** | 4.4 to 4.6 | 8.0 to 8.4 | 1.25 to 1.28 |

The host stole time during the first four rows, most in the second, so they do not show what phases gain by themselves at 500 µs.
An earlier sweep was discarded whole: the virtual machine waited for its cores for up to a third of the time.

A fixed budget cannot serve an idle fabric either. Back-to-back pings on `reference` need five times a ToR's share of the machine,
which is harmless for one ToR and impossible for all. The lateness of timer wake-ups tells the two cases apart, locally.

**Leaving the phases.** Two wake-ups in each interval cost 7% at a steady 95% load on the 8 pods: 44.5 CPU-seconds against 41.5, and
36.7 for 0.1.0. The swing of 4 million flows was `cpu_limited` with the first budget (mean late share 0.13, limit 0.1). It still was
when late switches fell back to one batch (0.15): that makes them punctual, and they return. Switches with nearly full ports now stay
out while the cores are busy. On the 8 pods that gave 40.2 and 41.7 CPU-seconds, `cpu_limited` in the second run only. The rest of the
difference has a flat profile; the schedule and the stamps are 2% of it in their own functions.

**Between machines** a link's datagrams stay as far apart as its excess one-way delay. That rule was [replaced](#batching-between-machines).

## What limits the remaining targets

- Simulated with an unlimited budget, storage still has a p50 of 3.15 ms and a p99 of 15.3, against 3.46 and 15.5 with it. Batching is no
  longer most of those figures. Real hosts add their own phase, and a wake-up takes as long as a 500 µs interval's stage.
- On `reference` a round trip takes two intervals, after a wait of up to one. A packet that meets queues misses its delivery
  phase, and each direction can lose an interval that way: 125 ms at least. Half the interval would halve that, but a
  core's 16 ToRs need about 3 ms for each stage, so the stages would no longer fit.

## Batching between machines

The first rule never held a link past its next phase, so it could not help when one datagram in each interval was already too many. Now a link's sends stay as far apart as its
round trip exceeds its minimum, and only the periodic probe is exempt. That bounds the wait by a period, and leaves the link monitor's timeouts as they are. The shaper's depth grows with the
spacing, or a link that sends once a period could use only two intervals of its rate.

A controller that integrates until the queue is gone was considered and not built. The proportional rule leaves a one-way queue of half the spacing that is needed, but has no gain to
tune and no state to unwind after a stall.

96 real machines of 4 cores with mesh traffic, one run each, in ms:

| Placement; probes, batches | Mbit/s | Held at most one interval: median, p99, longest | Held up to a period |
|---|---|---|---|
| Spread; 24, 4 | 5 | 262, 8,546, over 21,000 | **61, 139, 585** |
| Whole; 24, 12 | 5 | 42, 81, 275 | 42, 163, 462 |
| Whole; 24, 12 | 10 | 41, 202, 985 | 42, 301, 777 |
| Whole; 17, 5.8; routing news exempt too | 10 | 41, 389, 1,262 | 42, 1,090, 4,234 |

It rescues a fabric whose interval is too short, and shows no gain where the interval is right. In the second row the client itself stalled for 122 ms in one run and 254 in the other, so
a small cost there cannot be told from noise. Simulated with the fitted limits and 3 ms batches, the slowest flow is 0.07 s behind instead of 2.9 with a random placement, and 0.9 instead of 2.1 with halved pods.

**Failed: exempting routing news.** It seemed necessary for failover. But a queue makes links late, late links are news, and news is sent in every batch. In the simulated test with 6,000 datagrams a
second, a 200 ms mesh took 4.1 s with the exemption, 4.8 s with no spacing, and under 0.21 s without the exemption. News now waits for at most the link's excess round trip.

## A probe period that is too short

`ProbePacer` lengthened only the period and the dead interval. With 1 ms probes the batches stayed at 500 µs, so nearly every packet had its own datagram at every hop.

| 1 ms probes on 96 real machines, mesh at 5 Mbit/s | Median, p99, longest, ms | Links that went down |
|---|---|---|
| Batches and timers follow each switch's own period | Longest 44,000, and packets given up | 25 million |
| **Probes carry the period; switches inherit it, and batch only as their fastest neighbor allows** | 39, 94, 333 | 25,000 |
| That, with the longer period's own wait counted as delay, so that it never ends | 42, 145, 470 | 8,900 |
| The default period, on the same machines as the two rows above | 42, 163, 462 | 96 |

In the first row the aggregation switches fell back, and the ToRs, whose links are all local, did not. They then expected an echo within 5 ms from neighbors that ran every 8. An inherited
period shrinks by a sixteenth at each hop, because two tiers that copied each other's would never return.

Under the lighter load of training the longer period looked unnecessary, and the fabric kept returning to 1 ms: links went down 1.5 million times, and steps took 1.47 times as long as with the
default period in the median, and 2.5 times at worst. A second return now needs 16 windows of short delays in a row. On other machines that gave 0.33 million, 1.23 and 1.41.

**Open: periods between the two regimes.** Training with two kills, a cut and a pause, one run each:

| `probe_period` | Step / bound: median, worst | `failover`, slowest link |
|---|---|---|
| 24 ms | 1.16, 1.31 | Pass, 5.3 periods |
| 12 ms | 1.17, 1.33 | Pass, 6.0 |
| 8 ms | 1.19, 1.36 | Pass, 5.1 |
| 4 ms | **2.30, 2.90** | **Fail**, 20.6 |

At 4 ms the pods' machines are saturated, but most round trips stay under the 40 ms at which a switch falls back. A lower threshold was not tried: it would also take `failover` away from
busy single machines that now keep it.

### `balance` after a fallback

`balance` is judged in the configured period, so with 1 ms probes a window is 100 ms: eight batches of a fallback, and 42 packets at 5 Mbit/s. Simulated training on two pods of the reference shape and
34 machines broke it in hundreds of link-windows. The wires' loads and one ToR's shares showed two causes.

- **Values cached at the start.** The initial window stayed at 4 packets on a path that now held 40, and the flowlet gap at 1 ms between 12 ms batches. The violations were at the start of each step.
- **The first return.** Round trips were short only because of the fallback, so the period returned to 1 ms within a second and failed again. In that second fallback a ToR took seven of its eight hops for slow.

Violations among about 120,000 loaded link-windows, two seeds each, with each change alone:

| Change | Delays of 6 to 10 ms | 20,000 datagrams a second | Stalls of up to 126 ms |
|---|---|---|---|
| None | 297, 232 | 269, 108 | 4, 5 |
| The initial window follows the fallback | 2, 10 | 189, 81 | 10, 3 |
| The flowlet gap does | 255, 199 | 92, 117 | 6, 1 |
| The first return waits too, unless the delay outlasted the fallback | 297, 232 | 6, 123 | 4, 5 |
| The congestion estimator's horizon follows | 345, 307 | 191, 200 | 7, 4 |
| Window and return | 2, 10 | 1, 37 | 10, 3 |
| **Window, gap and return** | **0, 1** | **2, 2** | **3, 6** |
| All four | 1, 4 | 2, 7 | 7, 1 |

The estimator was the first suspect, and gained nothing, so it is unchanged. The window also took the first column's steps from 1.15 and 1.20 times the bound to 1.08 and 1.14.

**Open.** What remains are single windows at the start of a step, or behind a stall that is as long as the window. A fallback that begins under load also still fails the check: mesh traffic on the second network gave
57 violations with one seed, and none with the other. Seven real training runs on 96 machines had no violation that counts: two passed, and five were not exercised, with 1 to 8 excused ones.

### The traffic hosts' lead

Real training with 1 ms probes still took 1.51, 1.51 and 1.61 times its bound, against 1.09 to 1.10 with the default period. The flows' times followed the sender's machine and not the receiver's, and were spent before the last send.
The hosts of `suvi run` ran one *configured* batch of 500 µs ahead of their links, and their thread woke up to 8 ms late, so the links were idle meanwhile.

| On the same 96 machines | Step / bound: median, worst |
|---|---|
| A socket buffer for the fallback's batch (the first guess) | 1.60, 1.92 |
| **That, and a lead of one such batch** | **1.10, 1.16** |

Following each ToR's current interval would be exact, but needs a new field in the shared state. The longer lead only lets a host's small flow wait behind one batch of its elephant, and applies only on several machines
with a shortened period.
