# Explaining a slow run from its result files

## Problem
Asked why a run was slow, the page named no flow. Faults were hover text, colored by their action's name, so a restart of a running switch looked like
a repair. A heat-map row was the maximum of up to 96 links, so a cut link on `medium` appeared 54% busy. Load came in bins of 10 periods, so a 20 ms
step had no curve, and its offered load was divided by 50 ms.

## A cause for each flow
| Option | Why not, or why |
|---|---|
| Record each packet's waits in the switches | Exact, but it costs the packet path, and a switch's opinion of itself is no evidence |
| The sampled headers | One packet in 64: most storage flows have none |
| Infer it from the faults, the links' load and the other rows of `flows.csv` (chosen) | No cost in the run, and it works on stored results |

The causes of the 20 longest flows on `small`, simulated, for workloads whose bottleneck is known:

| Workload | `ecmp` | `suvi` |
|---|---|---|
| Permutation, 0.5 s | 20 fabric link | 20 their size |
| Incast | 20 destination's link | 20 destination's link |
| Storage at 70% | 12 fabric link, 7 source's link, 1 destination's link | 20 source's link |
| Permutation, 20 ms | 20 fabric link | 20 unknown: collisions early in the step, which a mean over the flow's life hides |

The first order of the rules was wrong. It tried `cpu_limited` before a host's other flows, and in a real run that was barely `cpu_limited` it blamed the
machine for 18 of 20 flows, among them three replicas of one write that shared a host link. Bytes that explain half of a delay now come first.

A fabric link is only a candidate: under `ecmp` the busiest link of a flow's paths need not be the one that it used.

## The heat map
Every link now has its own row, and the page's size is bounded through the columns: at most a million cells, which leaves `reference` 48 columns. Its page
is 1.3 MB for a 0.3 s step, and Chromium starts and draws it in 1 s. Named rows of 15 px would make `small` 4,800 px tall, so a tier starts with its mean and 8 rows.

## Load of short runs
Finer fixed bins would multiply the evidence of long runs. Each host's series instead starts with bins of 125 µs and halves its resolution whenever it
exceeds 256 bins. Offered load keeps its bins, but the end of the last offer is computed exactly, and that is the divisor. Drawn at full resolution, received load
aliased with the 500 µs batches and showed twice the hosts' total rate, so a step of the curve spans four batch intervals.
