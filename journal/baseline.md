# The baseline

Commit 2484a3b, *the baseline*, is the first version that ran the main job on real processes: the
starting share rule, DCTCP windows, and a batch interval of 250 µs on `small`. Its benchmark command,
which later commits keep, is `bench/tail_latency.py`.

Real processes, `small`, three seeds, on an otherwise idle 32-vCPU AMD EPYC virtual machine:

| Figure | Min | Median | Max |
|---|---|---|---|
| Permutation, step over bound (two sets of runs) | 1.08; 1.07 | 1.11; 1.21 | 1.13; 1.31 |
| Ring all-reduce | 1.12 | 1.17 | 1.19 |
| All-to-all | 1.08 | 1.16 | 1.17 |
| Asymmetric permutation | 1.37 | 1.58 | 1.58 |
| Permutation, speed-up over `ecmp` | 2.56 | 2.89 | 3.12 |
| Permutation, speed-up over `hula` | 2.37 | 2.37 | 2.55 |
| Small flows beside elephants, p99 in ms | 15.0 | 16.9 | 20.3 |

It can lose packets when the machine is overloaded; see `edge-ordering.md`.

## On a contended host

During `bench/tail_latency.py` on commit 37fb525 the vCPUs waited for the host 1,434 s, 24 runs were `cpu_limited`, and 18
targets were missed in at least one seed. The worst seeds: permutation **2.06**, all-reduce **1.31**,
asymmetric **1.57**, speedup **2.0** over `ecmp` and **1.19** over `hula`, storage **2.1** times a
baseline, and **1.4%** of the bytes retransmitted. One burst case on `small` and one on `medium` settled at **11.5%** and **11.4%**.
The first alternating pair took **2.1 to 2.5** times the bound, against **2.6 to 7.4** for the baseline. In the two later
pairs, on a quieter host, that commit met the targets for step / bound.

On 24 cores of a busy host, the slowest kernel TCP flow of an earlier commit took 1.4 to 1.5 times the ideal. On the reference
fabric at 5 Mbit/s, two of six runs on commits 702cbde and 58d9e10 were `cpu_limited`, with waits of only 5 and 31 s.

## Forwarding against the previous release

`switch-bench --duration 1s forwarding`, alternately, three runs each, in million packets/s.

| Role | Underlay MTU | 64 bytes: 2e779f6 | 91cac50 | 1,400 bytes: 2e779f6 | 91cac50 |
|---|---|---|---|---|---|
| Transit | 65,535 | 5.04, 5.69, 5.41 | 4.68, 4.66, 5.02 | 1.10, 1.25, 1.25 | 1.26, 1.14, 1.31 |
| Ingress | 65,535 | 1.81, 1.73, 1.99 | 1.92, 1.65, 1.78 | 0.70, 0.66, 0.70 | 0.65, 0.59, 0.75 |
| Egress | 65,535 | 3.31, 2.80, 2.89 | 3.56, 3.47, 3.58 | 1.12, 1.14, 1.14 | 1.27, 1.14, 1.10 |
| Transit | 1,500 | 5.13, 4.24, 4.44 | 4.18, 4.14, 3.80 | 0.98, 0.88, 0.97 | 1.04, 0.91, 0.89 |
| Ingress | 1,500 | 1.57, 1.42, 1.44 | 1.44, 1.37, 1.42 | 0.52, 0.56, 0.54 | 0.51, 0.56, 0.52 |
| Egress | 1,500 | 3.27, 2.62, 2.85 | 2.94, 2.97, 3.05 | 1.05, 1.00, 1.04 | 1.23, 1.02, 1.04 |

With 64 bytes, the median in transit is 13% and 7% lower, and that of the egress on the large underlay 23% higher. The cause
is unknown. In all other cases the two commits' ranges overlap.

Ten more alternating pairs of the transit row with 64 bytes, on a contended host, did not show the slowdown: medians of 3.11 million packets/s
for 2e779f6 and 3.09 after it, with ranges of 2.1 to 3.9. A profile of the new code is flat: no function of the switch takes much over 6%.

## The reference permutation against the previous release

The `suvi` half of `bench/reference_fabric.py --measure permutation --step-s 6`, alternately, with seeds 1 to 6. The vCPUs waited at most
2.2 s in a run. The medians are equal. The two commits were not compared on a contended host.

| Commit | Step / bound | Median | `cpu_limited` | Switches' CPU (s) |
|---|---|---|---|---|
| 2e779f6 | 1.231, 1.095, 1.115, 1.098, 1.109, 1.097 | 1.103 | 6 of 6 | 173 to 179 |
| 91cac50 | 1.085, 1.113, 1.133, 1.108, 1.097, 1.077 | 1.103 | 4 of 6 | 169 to 180 |

## Asymmetric seeds

On an earlier commit, 6 of 100 simulated asymmetric seeds exceeded 1.20, and the best possible routing already took 1.14 to 1.23 on those.
