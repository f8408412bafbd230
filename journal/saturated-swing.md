# Why the reference swing is later than in 0.4.0

P is the probe period. All figures are from real processes, with one figure for each run.

## Problem

A packet cost as much as in 0.4.0 on average, but less of the swing arrived on schedule, and a step took a sixth longer. **The causes are found, and not removed.** The targets of 1.6 times less CPU time and 1.5 times the rate are missed.

## Where the difference is

32 pods on 32 Zen 3 cores at 5 Mbit/s, alternating. The hypervisor took at most 0.3 s of each run.

| | 0.4.0 | 415dadfc |
|---|---|---|
| A step, s | 2.38, 2.32 | 2.67, 2.65 |
| Its µs a packet | 21.8, 21.3 | 22.7, 22.7 |
| Of those: ToRs; transit; hosts; heartbeat threads | 10.0; 9.4; 2.2; none | 10.4; 9.1; 2.2; **1.1** |
| Its page faults | 142,000; 129,000 | 505,000; 528,000 |
| A 6 s swing on schedule, % | 87.1, 89.6 | 87.2, 86.4 |
| Its µs a packet; of those, heartbeat threads | 22.5, 21.3; none | 22.0, 22.1; 0.9 |

The windows of 0.4.0 began about 0.7 s before its traffic, so its µs are slightly too high.

- **It is CPU time.** In the middle of the step and at the swing's peak, no core was idle for over 2%. So neither windows nor uneven pinning hold the load back.
- **The ToRs take the lateness**, by their [weights](scheduler-weights.md). On 8 pods with P = 30 ms, its p99 was 93 to 131 ms in the ToRs, 12 to 23 in the aggregation switches, and 46 in the spines.
- **That starts the heartbeats**, in each ToR and then in all its neighbors. They take 4 to 7% of a run's CPU time, mostly at the peak, when it is short. 0.4.0 has no such feedback, and needs none this close to the capacity.
- **Page faults follow.** 44% are in copies of packets, and 22% in receive calls. At an estimated 3 µs each, the additional ones are 1.5% of a step.
- **A ToR's user time** is 13% above that of 0.4.0, in one profile of a step on 8 pods. Its largest entry, `SenderQueue::PopClassified`, has 4% of it.

A step's time follows its CPU time, so its link limit of 1.93 s needs about 18 µs a packet. The swing's peak needs 13.8 at 5 Mbit/s, and 9.2 at 7.5. Bare relays take 11 on these cores, so that rate needs fewer datagrams and host writes, and not only faster switches.

## Later heartbeats

| Heartbeats start | Step, s | Swing on schedule, % | Their µs in the swing | Healthy links |
|---|---|---|---|---|
| **2 P after the last probes, or when a late batch finds an echo older than 2.5 P** | 2.67, 2.65 | 87.2, 86.4 | 0.9, 0.9 | Stay up |
| After 3.5 P, or 3 P of silence on a link | 2.63, 2.56, 2.42 | 88.9, 85.4, 90.5 | 0.5, 0.5, 0.2 | Two cases of `LateBatchTest` fail. With 3 P for both they pass, but one of 32 `overload` seeds has 11 link failures |
| After 3 P, or an echo older than 4 P, but only beside neighbors that are on time | | | Half, on 8 pods | See below |

The last variant is the commit "Start heartbeats later beside neighbors that are on time". Its first form passed the existing unit tests and 2,096 campaign seeds, 96 of them `overload`. It failed only on real processes.
Link ends that went down, on 8 pods at about twice their capacity:

| | With `SCHED_FIFO` | Without `CAP_SYS_NICE` |
|---|---|---|
| **As it is** | 0 in six runs | 1, and 0 in five runs |
| Later | 1, 0 | 2, 4 |
| That, and an active agent reads in each period while an echo is old | 0, 0, 4, 1 | 12, 2, 7, 9 |

It would gain about 2%, and was removed. The handshake probably needs the whole dead interval, since an active thread reads only on its timer; that was not traced. An active thread that ignores the batches' timer saved nothing (1.0 and 1.2 µs, against 1.0 and 0.8).

## Longer intervals under saturation

A step on 8 pods at 8 Mbit/s took 10.3 to 11.6 µs a packet with 50 ms batches and P = 100 ms, against 13.7 to 14.5 with 25. So a saturated switch was made to sleep longer by eight times its mean wake-up delay beyond 2 ms, up to twice the interval. It probed early where needed, and read further ahead from its hosts.
These are a few lines in `BatchScheduler`, without a commit. All rows have the second variant of the heartbeats:

| 32 pods | Step, s | Its µs | Swing on schedule, % | Its µs |
|---|---|---|---|---|
| Without | 2.63, 2.56, 2.42 | 22.4, 21.6, 21.4 | 88.9, 85.4, 90.5 | 21.0, 22.7, 20.1 |
| The switches | 2.94, 2.47 | 21.1, 20.5 | 85.8, 86.5 | 20.7, 20.9 |
| The hosts too, with a longer lead, and slices of 1 ms | 2.84, 2.61 | 22.7, 21.8 | 85.0, 90.8 | 21.5, 20.4 |

It saves a tenth of a step's datagrams, and delivers nothing sooner. Lateness already stretches the ToRs' intervals, the aggregation switches are too punctual to react much, and each hop adds delay.

## Other options

| Option | Result |
|---|---|
| `SCHED_BATCH` with slices of 1 ms; the second variant of the heartbeats | Step 2.54 s, swing 89.6%: no gain |
| Spines that are not pinned; likewise | 2.57 s, 90.0%: no gain |
| Nice 3, 3, 0 or 3, 4, 0, so that the aggregation switches share the lateness (8 pods) | 77 to 86% against 87, and 7,000 to 28,000 packets resent against about 20 |
| No overload limits; no port limits; phases always; phases never (8 pods) | 88 to 97%, against 88 to 93: within the noise |

## Wrong guesses

- **That the overload limits leave cores idle.** None is.
- **That a run without stolen time is a quiet one.** On another machine, equal swings of 0.4.0 took 22 to 29 µs a packet with under 1.3 s stolen, and one collapsed at 4 Mbit/s. Other guests probably share the physical cores. One run of 96.6% with free spines did not repeat.
- **That the simulator would show a heartbeat that comes too late.** It did for the coarse variants only.
