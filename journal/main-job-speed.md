# The main job against 0.4.0 and 0.5.0

Real processes on virtual machines with 32 Zen 3 cores, one machine for each series. The versions alternated, with new seeds. `bench/main_job.py` gives the rows of `reference`. *Now* is bef5bcd7. P is the probe period and I the batch interval.

## Result

| | 0.4.0 | 0.5.0 | Now | Target |
|---|---|---|---|---|
| Step / bound | 1.30, 1.25, 1.41, 1.45, 1.36, 1.39 | 1.41, 1.82, 1.49 | 1.24, 1.19, 1.59, 1.45, 1.31, 1.50 | **1.19: missed** |
| 30 s swing at 5 Mbit/s: on schedule, % | 100, 98.8, 100 | 98.3, 95.5, 87.2 | 99.9, 99.7, 99.8 | 99 |
| ... resent, % | 0, 0.011, 0.001 | 0.23, 0.34, 1.75 | 0.001, 0, 0.012 | 0.02 |
| ... µs a packet | 19.9, 20.2, 19.7 | 20.9, 22.0, 24.5 | 18.2, 19.2, 19.2 | **17: missed** |
| ... healthy link ends down | 31, 375, 120 | 21, 74, 41 | 0, 0, 2 | |
| 6 s swing at 6.5 Mbit/s: on schedule, % | 96.7, 87.6 | | 98.0, 93.0 | **99: missed** |
| 6 s swing on uneven racks: µs a packet; all on schedule | No result | 28.2, 31.6, 30.3 | 25.4, 27.4, 27.9 | |
| `uniform` with P = 25 ms: µs a packet | 37.4\*, 37.6\*, 38.0\* | 63.2\*, 39.5\*, 38.7\* | 26.8, 26.1, 27.4 | No star |
| ... on schedule, %; link ends down | 98.8 to 99.4; 586 to 3,266 | 49 to 98.6; 0 to 451 | 98.9 to 99.2; 0 | |
| Storage on `small`, P = 1 ms, 700 Mbit/s: µs a packet | 17.9, 16.6, 16.5 | 20.8, 22.0\*, 19.3\* | 18.1, 15.9, 16.6 | |
| At 1 Gbit/s: on schedule, % | 99.9\*, 99.9\*, 99.8\* | 99.4\*, 97.0\*, 97.0\* | 99.9\*, 99.9, 99.4\* | **No star: once** |
| Storage on `small`: p99 of flows up to 32 KB, ms | 19.4, 23.3, 18.5 | 19.2, 23.1, 18.6 | 19.6, 23.5, 18.5 | +2% |
| Kernel TCP on 4 cores, Gbit/s | | 9.17, 8.27, 8.38 | 8.93, 8.31, 8.71 | -2% |
| Training beside storage / alone, medians of nine: median step; worst step; RPC p99 | | 1.07; 1.11; 1.21 | 1.07; 1.13; 1.29 | **+2%: not the RPCs** |

A star marks `cpu_limited`; the 30 s swings of all versions were. No verdict failed. One more swing of 0.4.0, the first on its machine, had not ended after 300 s, so the third column of the swings is from another machine. The vCPUs waited 82 s in that run, 20 s in the last swing of now,
and 0.5 to 13 s in each other round. The RPCs' p99 was 1.35 before this work and 1.32 without the [single write](edge-work.md), in six noisy runs each; its cause was not traced.

## Where the time goes

`bench/time_breakdown.py --steps 1 --floor-us 11`, one run each. *Before* is 18f0dec4. The limit is that of the links; bare relays would need 1.18 s of all cores for the step. Before, a late marker may have shifted the shares' interval.

| | Step: 0.4.0 | Before | Now | Storage: before | Now |
|---|---|---|---|---|---|
| Time; limit, s | 3.10; 1.93 | 3.88; 1.93 | 2.35; 1.93 | 7.22; 6.71 | 7.15; 6.70 |
| Racks done: 50%, 90%, all; s | 2.65, 2.87, 3.10 | 3.06, 3.44, 3.88 | 2.23, 2.28, 2.35 | 3.90, 5.00, 7.22 | 3.84, 4.87, 7.15 |
| Cores: user, kernel, disk, idle; % | 39, 47, 0, 11 | 36, 49, 0, 16 | 35, 47, 0, 18 | 22, 35, 0, 43 | 22, 35, 0, 43 |
| A switch waits for a core, % | 34 | 37 | 11 | 9 | 9 |
| The last tenth over the others: bytes; ToR's wait for a core | 1.0; 1.2 | 1.0; 1.3 | 1.0; 1.4 | 3.2; 1.3 | 3.2; 1.3 |

Each change's own gain is in [overload-feedback.md](overload-feedback.md), [control-budget.md](control-budget.md), [wake-up-cost.md](wake-up-cost.md), [hop-work.md](hop-work.md), [edge-work.md](edge-work.md) and [host-port-cost.md](host-port-cost.md), and below.

## Two more changes

**The receive arena on huge pages.** One more huge page for each switch took a step's page faults from 275,000–463,000 to 72,000–189,000, and shortened five of six steps, by 4% on average. Within one fabric it saved 0 to 3% of the CPU time. Huge pages on demand saved as much within one fabric,
but lengthened all three steps, probably because their faults come at a step's start. The cost is 2 MB for each switch, and [a start under a memory limit](bugs/heaps-exceed-memory-limit.md).

**Leaving the long cycle when traffic falls.** Even a punctual long cycle ended its median flow 0.31 s after the last send, against 0.22 in 0.4.0. Six steps each:

| A switch leaves below this part of its recent rate | Never | 50% | **75%** | 90% | 60%, even if late |
|---|---|---|---|---|---|
| Mean step / bound | 1.47 | 1.37 | 1.44 | 1.35 | 1.41 |
| Mean of the median flows, s | 2.08 | 1.97 | 1.99 | 1.96 | 2.00 |

The thresholds do not differ beyond the noise, and later runs of a round were faster, so it takes the fraction that already ends a shortage.

## What gained nothing

Step / bound in three to six runs, beside 1.27 to 1.71 for the long cycle as it then was:

| Variant | Result |
|---|---|
| No long cycle | 1.60 to 1.94, at 24 to 29 µs: still a tenth dearer than 0.4.0, which was not traced |
| The long cycle from the start | 1.30 to 1.75; about 0.1 less than with the trigger |
| A trigger by one late wake-up; by twice the delay | No change |
| The short cycle's phases at twice the interval | 1.38 to 1.56, against 1.27 to 1.43 |
| Traffic hosts that follow the cycle; nice 2 for the aggregation switches | Within the noise |
| Three times the port limit, with deeper host sockets | Hosts finish sending sooner, and flows no sooner |

## What stands in the way

- **The links.** Without any batching the step takes 1.10 times its bound (simulated): headers, acknowledgments and probes share uplinks that are exactly full. An idle machine gives 1.13 to 1.19.
- **CPU time.** At the line rate, 32 cores have 18 µs for a packet. Steps at 16.4 to 16.9 µs took 1.19 to 1.24, and those at 20 to 23 took 1.45 to 1.59; the same program varies that much on one machine. Half of it is in the kernel.
- **Slow cores.** The last ToRs wait 1.4 times as long for their core, to which they are pinned.

## Wrong guesses

- **That a third of the cores idled in a slow step.** The benchmark's marker was late, and shifted its interval.
- **That gains on a newer processor carry over.** Zen 5 takes 15 µs, and does not saturate at 5 Mbit/s. `--slowdown` reproduces the batches, but not the shared memory bandwidth.
- **That P = 100 ms with I = 50 ms was the long cycle's target.** It gave 1.24 before, and 1.38 or more on later code; why was not traced.
