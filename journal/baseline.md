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
