# Where the main job's time goes

`bench/time_breakdown.py --seeds 7 --steps 1` runs `reference` at full size (832 switch processes, 4,096 hosts) on one machine of 32 EPYC cores. The *step* is an all-reduce in groups of 128;
*storage* is replicated writes at 80% on uneven racks. A rack with its ToR is the unit that finishes. Each cell has three runs of 0.4.0 and two of fc153c5b, which has neither classes nor a new packet path; they alternated.
A third run of fc153c5b printed nothing, not even the line of the relay model that runs first.

**The limit** is the larger of two bounds. The link bound is serialization and delay. The CPU bound is the job's packets at 11 µs each on 32 cores, which bare relay processes took for six socket hops in the same runs (10.6 to 11.8).

**The hypervisor withheld 121 to 354 core-seconds in each run**, up to 38% of a phase, so the times vary by a factor of 2. The shares are more reliable than the times.

| | | Step, 5 Mbit/s | Step, 20 Mbit/s | Storage, 5 Mbit/s | Storage, 20 Mbit/s |
|---|---|---|---|---|---|
| Limit, s | | 1.93 (links) | 2.4 (CPU) | 5.36 (links) | 2.27 (links) |
| Time, s | 0.4.0 | 6.58, 5.71, 2.85 | 17.0, 11.7, 13.8 | 5.42, 5.45, 5.41 | 2.82, 2.75, 2.77 |
| | fc153c5b | 5.63, 4.66 | 8.5, 9.8 | 5.76, 5.46 | 2.77, 3.08 |
| Racks done: 50%, 90%, all; s | fc153c5b | 3.3, 4.2, 5.6; 2.9, 3.5, 4.7 | 7.8, 8.0, 8.5; 9.1, 9.3, 9.8 | 3.2, 3.8, 5.8; 2.9, 3.7, 5.5 | 1.5, 2.2, 2.8; 1.9, 2.5, 3.1 |
| Long tail, s | 0.4.0 | 0.8, 0.7, 0.4 | 0.5, 0.2, 0.7 | 1.8 | 0.6 |
| | fc153c5b | **1.5, 1.1** | 0.5, 0.5 | 2.0, 1.8 | 0.6 |
| A flow's time, p50 and p99, s | fc153c5b | 3.0, 4.3; 2.6, 3.7 | 7.4, 8.0; 8.6, 9.4 | 0.34, 2.3; 0.14, 2.0 | 0.07, 1.2; 0.40, 1.5 |
| Cores until the 90%: user, kernel, disk, idle, stolen; % | fc153c5b | 33, 41, 0, 19, 8; 35, 45, 0, 20, 1 | 9, 16, 0, 46, 29; 37, 39, 0, 3, 20 | 23, 23, 0, 17, 38; 12, 19, 0, 45, 24 | 22, 32, 0, 37, 10; 33, 31, 0, 10, 26 |
| A switch: running, waiting for a core, asleep; % | fc153c5b | 2.4, 37, 61; 2.5, 36, 62 | 1.1, 11, 88; 2.5, 64, 33 | 1.7, 33, 65; 1.3, 9, 90 | 2.0, 13, 85; 2.3, 37, 61 |
| The last tenth of the racks, over the others: bytes; ToR's wait for a core | fc153c5b | 1.0; 1.0 to 1.2 | 1.0; 1.0 to 1.1 | **3.4**; 1.1 | **3.1**; 1.1 to 1.2 |

Kernel time is nearly all socket calls and wake-ups, so it stands for sending. A switch sleeps until its next batch or datagram.

## What it shows

- **Storage is at its limit** (1.0 to 1.4 times). Its last racks are last because they have three times the bytes, and one large flow sets the bound.
- **A step is limited by CPU time**, at 2.4 to 4 times its limit. A packet costs 27 to 33 µs where the relays take 11, and over half of that is in the kernel. So each switch must do less for each packet and each wake-up.
- **The step's long tail is a quarter of its time**, about twice that of 0.4.0 in these few runs. The last racks have no more work and hardly a slower core, and a fifth of the cores' time is idle, so they wait for the protocol: windows and timers that follow the probe period.
- One step at 20 Mbit/s left the cores half idle. It was not traced.

## After classes, round-trip control and the receive arena

The step at 5 Mbit/s again, alternating with 0.4.0. The hypervisor withheld at most 3% of a step, except 12% in the run with a star.

| | 0.4.0, six runs | 1d73b25e | d044a2b9, with [fair overload limits](overload-stragglers.md) |
|---|---|---|---|
| Time, s; the limit is 1.93 | 2.56 to 3.38 | 4.09, 3.10, 4.35 | 3.38, 4.47\*, 3.59 |
| Racks done, 50%; s | 2.26 to 3.01 | 2.87, 2.67, 2.89 | 2.94, 3.73\*, 2.89 |
| Racks done, 90%; s | 2.38 to 3.19 | 3.11, 2.84, 3.16 | 3.10, 4.08\*, 3.19 |
| Long tail, s | 0.12 to 0.28 | **0.98, 0.26, 1.19** | 0.28, 0.39, 0.40 |
| Cores: user, kernel, idle; % | 38 to 42, 47 to 51, 7 to 14 | 40 to 41, 45 to 47, 11 to 15 | 35 to 41, 40 to 50, 9 to 12 |
| A switch waits for a core, % | 27 to 35 | 38 to 45 | 44 to 48 |
| Why the last were last | Their ToRs waited a fifth to a third longer for a core | Single flows, which the overload limits had starved | Their ToRs waited up to a fifth longer for a core |

The guess above about the long tail was wrong: the overload limits made it.

**What stands in the way** is CPU time for each packet. The cores are 86 to 91% busy where little is stolen. A packet of the reference swing takes 25.8, 30.6\* and 26.2 µs at d044a2b9, against 22.4, 24.4 and 22.0 for 0.4.0 and 11 for bare relays, so the new features have cost more than the
arena saved. The ToRs take half of that: 7 µs in user space and 5 in the kernel. They wake a third more often than in 0.4.0, and the fabric sends a tenth more datagrams; neither has been traced.

## After the ToR's pipelines, the outage filter and packet runs

bc27540b, alternating with 0.4.0. It still had the [shorter loss timers](overload-stragglers.md#losses-make-the-remaining-stragglers), which resent up to 13% whenever the hypervisor took time. Each column is one pair of runs.

| | 0.4.0 | bc27540b |
|---|---|---|
| The vCPUs' wait in all of that run's benchmarks, s | 15, 0.3, 132 | 66, 2, 109 |
| The step, s; the limit is 1.93 | 2.55, 2.35, 3.43 | 2.92, 2.75, 4.00 |
| Racks done, 50%; 90%; s | 2.28, 2.19, 2.95; 2.37, 2.26, 3.16 | 2.56, 2.44, 3.45; 2.71, 2.59, 3.65 |
| Long tail, s | 0.18, 0.09, 0.27 | 0.21, 0.16, 0.35 |
| Cores: user, kernel, idle; % | 37 to 41, 42 to 50, 9 to 14 | 35 to 37, 49, 14 to 15 |
| A switch waits for a core, % | 27, 23, 38 | 47, 35, 53 |
| That wait for the last tenth of the ToRs, over the others' | 1.2, 1.2, 1.2 | 1.1, 1.7, 1.1 |
| The swing at 5 Mbit/s, µs a packet | 22.3, 20.5, 23.0 | 30.9, 20.4, 27.1 |
| Stolen in that swing, s | 0.1, 0.1, 9 | 60, 0.1, 22 |
| The quiet pair's µs, user + kernel: ToRs; transit; hosts | 5.8 + 4.2; 3.8 + 4.6; 0.7 + 1.4 | 5.9 + 4.3; 3.6 + 4.7; 0.8 + 1.3 |
| Its share on schedule, %; page faults | 94; 276,000 | 90; 692,000 |

On a quiet machine a packet now costs what it did in 0.4.0, with all the features since. That is not the 14 µs that were the aim. The step is still a sixth slower, with longer waits for a core. The guess that the cores are unevenly loaded was wrong: all are busy, and [heartbeats and page faults](saturated-swing.md) take the extra time.
[The kernel's half](kernel-time.md) and [the ToR's](edge-pipeline.md) have the profiles.

## Release 0.5.0

The runs of [three-versions.md](three-versions.md), at 5 Mbit/s, with at most 1% stolen. The CPU bound of the step is 1.18 s, at 11 µs a packet.

| | First version | 0.4.0 | 0.5.0 | 0.5.0, storage |
|---|---|---|---|---|
| Limit, s (links) | 1.93 | 1.93 | 1.93 | 6.60, 6.76, 6.86 |
| Time, s | 3.71, 3.28, 4.02 | 2.25, 2.38, 2.50 | 2.58, 2.67, 2.81 | 7.18, 7.16, 7.11 |
| Racks done, 50%; s | 2.82, 2.45, 2.80 | 2.18, 2.18, 2.27 | 2.37, 2.45, 2.54 | 3.80, 3.84, 3.90 |
| Racks done, 90%; s | 3.12, 2.66, 3.32 | 2.21, 2.24, 2.35 | 2.46, 2.57, 2.69 | 4.85, 5.38, 4.99 |
| Long tail, s | 0.59, 0.62, 0.70 | 0.04, 0.14, 0.15 | 0.12, 0.10, 0.12 | 2.3, 1.8, 2.1 |
| Cores: user, kernel, idle; % | 30 to 35, 45 to 49, 17 to 22 | 39 to 40, 49 to 50, 10 to 12 | 38 to 40, 49 to 52, 9 to 13 | 20 to 22, 34 to 36, 41 to 46 |
| A switch waits for a core, % | 9, 9, 9 | 21, 23, 29 | 40, 44, 37 | 8, 8, 10 |
| The last tenth of the racks, over the others: bytes; ToR's wait for a core | 1.0; 0.8 to 1.1 | 1.0; 1.2 to 1.3 | 1.0; 1.1 to 1.3 | 2.9 to 3.5; 1.3 to 1.4 |

Storage is within 1.09 times its limit, and its last racks have three times the bytes. The step is at 1.34 to 1.46 times its limit, and 12 to 15% slower than in 0.4.0. Its tail is short, so all racks are late together, for lack of CPU time.
The first version was slow for another reason: a fifth of its cores' time was idle, and its last racks waited no longer for a core than the others.
