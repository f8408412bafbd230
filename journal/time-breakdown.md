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
