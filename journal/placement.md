# Placing switches on machines

## Problem
Placement cut the list of switches into runs with equal port counts. On 96 machines that put five or six spines of one
plane on each of 12 machines. A spine's links are twice as fast as a ToR's and all leave the machine, so those
machines sent 2.4 times the mean, and a training step took 1.8 times its bound. Losing one took most of a plane.

## Options
- **A formula for Clos fabrics** (a third of a pod and at most one spine). It covers one ratio of machines to pods, and no listed topology.
- **A graph partitioner** minimizes the total cut, but the busiest machine sets the pace, and it knows nothing of planes.
- **Local search from the old placement**, on the sum over machines of the fourth powers of three loads, each
  relative to its mean, plus one for each pair of interchangeable switches on a machine. Chosen. It uses only sums and products,
  so every machine computes the same result.

Computed for `reference`: the busiest machine's load before and after, in ToR link rates, and in links for the datagrams.

| Machines | Forwarded | Underlay bytes | Remote links | Spines of one plane | Search time |
|---|---|---|---|---|---|
| 8 | 3,072, 3,072 | 896, 896 | 448, 448 | 1, 1 | 0.3 s |
| 24 | 1,280, **1,344** | 368, 368 | 184, 184 | 1, 1 | 0.3 s |
| 48 | 640, **704** | 256, 192 | 128, 96 | 1, 1 | 0.3 s |
| 96 | 384, 296 | 384, 160 | 192, 98 | 5, 1 | 0.6 s |
| 200 | 192, 136 | 192, 80 | 96, 60 | 3, 1 | 0.4 s |

## Stored files
A stored list of machines decides where each host's port is, so running the search when a file is read would have
moved users' hosts, and cost every command half a second. `suvi generate` runs it once and writes the result into the file.
