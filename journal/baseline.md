# The baseline

The tag `baseline` (commit 2484a3b) is the first version that ran the main job on real processes: the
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
The first alternating pair took **2.1 to 2.5** times the bound, against **2.6 to 7.4** for `baseline`. In the two later
pairs, on a quieter host, that commit met the targets for step / bound.
