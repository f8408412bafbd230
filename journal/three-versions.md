# The first working version, 0.4.0 and 0.5.0 on the main job

Real processes on one virtual machine with 32 EPYC cores. [The first version](baseline.md) is 2484a3b2, 0.4.0 is 8121111a, and 0.5.0 is 9787686e, a few fixes before the release. They alternated in that order, in three rounds with the seeds 5101, 5102 and 5103, on which nothing was tuned.
Each cell has all three runs in that order; none was discarded. Every flow completed, and no verdict failed.

All versions ran the same flow files, from the generator of 0.5.0, with their own traffic hosts and default intervals. The cases on `small` are those of `bench/tail_latency.py` and `bench/training_beside_storage.py`; those on `reference` use
`bench/time_breakdown.py --steps 1` and `suvi workload swing --duration 12s --open-flows 1600000`.

| | First version | 0.4.0 | 0.5.0 |
|---|---|---|---|
| **`small`**: 40 switches, 100 Mbit/s, 5 ms probes | | | |
| Permutation of 20 ms / bound | 1.50, 1.54, 1.46 | 1.34, 1.31, 1.33 | 1.40, 1.43, 1.38 |
| Permutation of 750 ms / bound | 1.093, 1.076, 1.074 | 1.036, 1.040, 1.037 | 1.042, 1.067, 1.042 |
| All-reduce, the worse of two steps of 750 ms / bound | 1.098, 1.079, 1.075 | 1.049, 1.037, 1.047 | 1.058, 1.068, 1.058 |
| All-reduce in 126 steps of 8 ms / bound | 2.64, 2.68, 2.69 | 1.57, 1.58, 1.61 | 1.63, 1.78, 1.65 |
| Permutation without half a plane, and with slow spine links / bound | 1.34, 1.38, 1.35 | 1.11, 1.10, 1.07 | 1.11, 1.12, 1.08 |
| Storage at 80%: p99, ms | 372, 467, 366 | 374, 476, 367 | 375, 475, 367 |
| ... of flows up to 32 KB | 19.6, 21.4, 17.4 | 20.7, 22.2, 17.8 | 20.6, 22.4, 17.9 |
| Permutation at 80% with a killed spine / bound | 1.005, 1.005, 1.005 | 1.005, 1.006, 1.005 | 1.006, 1.006, 1.006 |
| ... its longest delivery gap, ms | 26.8, 26.9, 26.4 | 11.5, 11.1, 11.5 | 7.0, 7.0, 7.5 |
| Training alone: median step, s | 0.64, 0.64, 0.63 | 0.69, 0.69, 0.69 | 0.70, 0.71, 0.70 |
| Beside a checkpoint and a rebuild: median step, s | 3.34, 3.30, 2.93 | 6.06, 3.40, 3.19 | 0.72, 0.73, 0.73 |
| ... worst step, s | 6.00, 5.96, 5.16 | 6.06, 6.07, 5.53 | 0.74, 0.75, 0.74 |
| ... the RPCs' p99, ms; alone it is 8 to 10 | 723, 142, 80 | 131, 121, 113 | 9.5, 9.2, 9.9 |
| ... end of all work, s | 7.9, 7.9, 7.1 | 8.1, 8.2, 7.7 | 6.9, 6.9, 6.7 |
| **`reference`**: 832 switches, 5 Mbit/s | | | |
| All-reduce, s; its bound is 1.93 | 3.71, 3.28, 4.02 | 2.25, 2.38, 2.50 | 2.58, 2.67, 2.81 |
| Swing: CPU µs for each packet, hosts included | 20.6, 20.6, 21.2 | 21.7, 20.8, 22.2 | 21.7, 22.7, 23.1 |
| ... on schedule, % | 90.5, 90.2, 89.1 | 87.7, 92.8, 87.9 | 83.5, 77.8, 82.1 |
| ... packets resent, of 16.2 million | 486, 137, 78 | 8,455, 11, 169 | 15,810, 119,426, 160,366 |
| Stolen core-seconds: on `small`; on `reference` | 0, 0, 1; 0, 1, 3 | 1, 1, 7; 1, 2, 3 | 1, 12, 3; 1, 2, 2 |

The host's own count of the vCPUs' wait was 2.7, 4.0 and 13.8 s for the two old versions together, and 1.9, 13.6 and 5.9 s for 0.5.0. The swings of 0.4.0 and 0.5.0 were `cpu_limited`.

## What is not like for like

- The old versions have no classes, so their flow files had no `dscp` column. Unmarked, 0.5.0's median step beside storage is 4.5 to 8.6 times that alone, like theirs.
- Their emulation flattered short steps by about 3%: resequenced packets got [link time that they did not have](exact-wires.md).
- The first version's batch interval on `small` is 0.25 ms, and the others' 0.5. It can lose packets under overload, and its verdicts check less.

## What it shows

- **0.5.0 wins where traffic is mixed or a switch dies.** The worst step beside storage is 7 to 8 times shorter, and the gap after a spine's death is 1.6 times shorter than in 0.4.0 and 3.8 times shorter than at first.
- **A job alone gained nothing since 0.4.0.** Short steps take 2 to 5% longer in the two quiet rounds, most of which is the emulation, and long ones up to 1%. The gains on permutations and all-reduces were made before 0.4.0.
- **Training alone is a tenth slower than in the first version.** Its exchanges are short and dependent, so the longer batch interval is the likely cause. That was not tested.
- **A packet is no cheaper than in the first version,** after all the work on the packet path, but with custody, classes and heartbeats added. At the edge of the CPU's capacity 0.5.0 is the latest of the three, and resends up to 1%.
  [saturated-swing.md](saturated-swing.md) has the causes of the lateness; the resent packets were not traced.

## Capacity, on the final code

A second machine of the same kind, with 33200c5c as 0.5.0 and the same seeds and order. The vCPUs waited 6.5, 3.7 and 4.2 s for the old versions, and 3.0, 5.1 and 12.9 s for 0.5.0. A star marks `cpu_limited`. No verdict failed, and no packet was missing.

| | First version | 0.4.0 | 0.5.0 |
|---|---|---|---|
| The swing at 4 Mbit/s: on schedule, % | 89.1, 88.9, 89.9 | 91.1\*, 95.7\*, 97.5 | 85.9\*, 85.0\*, 86.5\* |
| ... µs for each packet | 23.4, 23.9, 23.1 | 23.5, 23.0, 21.8 | 25.1, 25.2, 23.2 |
| At 3.5 Mbit/s: on schedule, % | | 98.2, 97.7, 98.5 | 95.6, 92.6\*, 98.3 |
| `uniform` at 50% on `reference`, late share with 36 ms probes | | 0.002 in each | 0.002 in each |
| With 25 ms | | 0.04, 0.12\*, 0.02 | 0.46\*, 0.35\*, 0.53\* |
| ... healthy link ends down | | 173, 555, 419 | 0, 0, 0 |
| `tcp_throughput.py` on 4 cores, Gbit/s | | 6.3, 6.3, 5.9 | 8.6, 8.3, 8.4 |
| On 10 cores | | 9.9, 10.6, 9.4 | 14.1, 13.6, 14.3 |
| Saturated `small`, Gbit/s; bare relays carry 32.6, 31.5, 31.7 | | 24.9, 25.2, 25.3 | 26.8, 27.1, 28.4 |
| Storage on `small` with 1 ms probes, on schedule at 450 Mbit/s, % | | 100, 100, 100 | 100, 100, 99.9 |
| At 700 Mbit/s | | 100, 100, 100 | 99.6, 98.7\*, 99.9 |
| ... p99 of flows up to 32 KB, ms | | 13.0, 11.9, 10.6 | 17.3, 35.5, 21.0 |
| ... the switches' µs for each packet | | 15.6, 15.0, 16.5 | 18.7, 18.6, 19.2 |

A third machine ran these, with the same code and at most 1.4 s of wait:

| | 0.4.0 | 0.5.0 |
|---|---|---|
| The swing at 3 Mbit/s: on schedule, % | 98.2, 98.4, 98.5 | 98.0, 98.1, 95.2 |
| At 2.5 Mbit/s | | 98.0, 97.9, 97.9 |
| Storage with 1 ms probes at 700 Mbit/s | 99.9, 100, 100 | 99.6\*, 99.9\*, 99.8\* |
| At 1 Gbit/s | 98.4\*, 98.3\*, 97.7\* | 97.6\*, 95.4\*, 98.7\* |

No rate gave 99% in a swing of 12 s, probably because its last round trip is too large a part; the longer swing that the definition of *holds* needs was not run. 0.4.0 keeps its 98% up to 3.5 Mbit/s, and 0.5.0 up to 3 in two of three runs.

Kernel TCP gained 1.3 to 1.5 times, and saturated `small` 1.1. **The other three capacities are below those of 0.4.0**: the swing's rate, the probe period, and storage with short probes. In return, no healthy link went down in the probe period's runs.

The rows of `small` were repeated on that commit, and no step changed by more than 4%, apart from the 126 steps of the disturbed round. It alone also ran these, three times:

| | Result |
|---|---|
| `examples/mpi_rails.sh`: the median step on one rail; on four, s | 4.61, 4.60, 4.61; 1.135, 1.134, 1.136. That is 4.06 times |
| ... worst step / median beside a dead rail | 1.01, 1.00, 1.01 |
| The swing at 10 Mbit/s with faults: seconds until every flow is complete | 34.3, 35.9, 32.8, for 16 s of offers. `fallback` is not exercised, and the other four verdicts pass |
| ... resent, %; longest delivery gap, s; memory, GB | 3.0, 3.0, 3.5; 12.6, 12.7, 12.9; 22.9, 22.0, 21.8 |
| Busy loops on one of 8 cores: seconds until the delay is normal | **10.6, 9.5, 8.3**; the backlog needs 2.4 at the spare capacity of all cores |
| ... resent, %; link ends down | 1.5, 1.9, 1.8; 0, 1, 0 |
| On all 8 | 18.6, 12.3, 10.7; it needs 10.0 |
| ... resent, %; link ends down | 1.5, 0.03, 0.01; 26, 0, 0 |

The backlog of one core's switches can probably use only that core's spare time, since they are pinned; that was not traced. On 9787686e, a machine with two spines that runs for 60 ms in each 300 delayed packets by at most 25, 21 and 22 ms, with 10 ms probes.

## The policies

`bench/tail_latency.py --rows step-lengths --policies suvi,spray,hula,ecmp` on 0.5.0 in the same rounds, with under 1 s stolen; step / bound. The README's picture is the long step of seed 5101, in steps of 5 ms.

| | 20 ms | 750 ms |
|---|---|---|
| `suvi` | 1.387, 1.384, 1.404 | 1.040, 1.059, 1.040 |
| `spray` | 1.502, 1.526, 1.502 | 1.082, 1.083, 1.089 |
| `hula` at the best of six gaps | 1.967, 1.983, 1.910 | 1.317, 1.330, 1.343 |
| That gap, ms | 0.1, 0, 0.25 | 0.1, 0.5, 0.1 |
| `hula` | 3.222, 3.227, 4.273 | 3.074, 3.068, 3.081 |
| `ecmp` | 3.315, 3.224, 4.209 | 3.086, 4.087, 3.082 |

## The Ultra Ethernet simulator

**Simulated**, with the [cases and differences](path-control.md) of the earlier comparison. Cells are the time over the bound: Suvi's mean and worst of the same three seeds, and the mean of the peer's best configuration for that row, which was recorded earlier on other seeds.

| Case | 128 hosts: Suvi | Peer | 1,024 hosts: Suvi | Peer |
|---|---|---|---|---|
| Permutation, 0.25 BDP | 1.162; 1.171 | 1.234 | 1.229; 1.253 | 1.308 |
| 1 BDP | 1.141; 1.164 | 1.228 | 1.208; 1.221 | 1.385 |
| 4 BDP | 1.076; 1.084 | 1.181 | 1.115; 1.119 | 1.246 |
| 16 BDP | 1.046; 1.047 | 1.128 | 1.059; 1.062 | 1.140 |
| Incast of 32 | 1.012; 1.012 | 1.027 | 1.012; 1.012 | 1.026 |
| All-to-all | 1.078; 1.087 | 1.295 | 1.091; 1.095 | 1.311 |
| Storage at 80%, p99 under 32 KB | 3.94; 4.57 | 5.22 | | |
| Larger flows | 8.35; 9.07 | 10.62 | | |
| Oversubscribed 4:1 | 1.036; 1.040 | 1.130 | 1.035; 1.037 | 1.132 |
| 1/16 of the spine links at 25% | 1.122; 1.162 | 1.214 | 1.135; 1.157 | 1.189 |
| A link is cut | 1.146; 1.165 | 1.329 | 1.165; 1.166 | 1.488 |
| Geometric mean of the excess over the bound, relative to the peer's | 0.48 | | 0.45 | |
