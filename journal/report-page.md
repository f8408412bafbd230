# Explaining a slow run from its result files

## Problem
Asked why a run was slow, the page named no flow. Faults were hover text, colored by their action's name, so a restart of a running switch looked like
a repair. A heat-map row was the maximum of up to 96 links, so a cut link on `medium` appeared 54% busy. Load came in bins of 10 periods, so a 20 ms
step had no curve, and its offered load was divided by 50 ms.

## A cause for each flow
This section and the next describe releases 0.2.0 to 0.4.0. [Wait samples](wait-samples.md) have replaced the inference.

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

## A cause must be able to explain the delay
Release 0.2.0 named the fault that overlapped most of a flow's life, so a slowed link got the blame for a ToR's pause. Each candidate now has the most that it can have cost, and needs half of the delay.

The reference is a simulation without the fault: a listed flow counts if the fault made half of its delay. `small` at 20 Mbit/s, two seeds of storage at 40% and one permutation, simulated. The rules were written
on three other seeds. Each cell has the flows with the right cause, with none, and with a wrong one:

| Fault | 0.2.0 | Now |
|---|---|---|
| A ToR paused for 1 s | 53, 0, 5 | 58, 0, 0 |
| The same, and a spine link slowed just before | 42, 0, 16 | 58, 0, 0 |
| A rack cut off for 1 s | 48, 0, 6 | 54, 0, 0 |
| Three of a rack's four uplinks cut | 21, 2, 12 | 27, 5, 3 |
| An uplink delayed by 15 ms | 15, 0, 1 | 16, 0, 0 |
| An uplink that loses 20% | 9, 0, 0 | 8, 1, 0 |
| A spine killed; an aggregation switch paused | 29, 0, 0 | 29, 0, 0 |
| Aggregation switches run for 1 ms in 20 | 0, 98, 2 | 100, 0, 0 |
| `ecmp` in place of `suvi` | 43, 7, 10 | 47, 12, 1 |

The first version allowed a transit fault only one failover, and named the paused aggregation switch for 1 of 21 flows: at full load the cost is the lost capacity. What stays wrong is mostly indirect, such as a healthy link in another
pod that the displaced traffic fills. On the first three seeds, one flow is blamed on a pause that did not change its time.

Jobs were first ranked by their time over the bound. That put a step that a pause had stretched from 140 to 536 ms last, since the bound includes the pause. They are ranked by time.

## The heat map
Every link now has its own row, and the page's size is bounded through the columns: at most a million cells, which leaves `reference` 48 columns. Its page
is 1.3 MB for a 0.3 s step, and Chromium starts and draws it in 1 s. Named rows of 15 px would make `small` 4,800 px tall, so a tier starts with its mean and 8 rows.

## Load of short runs
Finer fixed bins would multiply the evidence of long runs. Each host's series instead starts with bins of 125 µs and halves its resolution whenever it
exceeds 256 bins. Offered load keeps its bins, but the end of the last offer is computed exactly, and that is the divisor. Drawn at full resolution, received load
aliased with the 500 µs batches and showed twice the hosts' total rate, so a step of the curve spans four batch intervals.
