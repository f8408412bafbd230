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

# Whole pods or spread ones

## Problem
The search above halved pods to even out three loads of each machine. On 96 machines that joined two of them by up to 56 links, more than one pair carried, and gave
each ToR fast local uplinks beside slow remote ones. With 70% mesh traffic and no fault, packets fell 8 to 13 s behind.

## Options
- **Add a pair term and a failure term to the search.** Not built. Its moves are single switches, so it ends in partial pods, and every partial pod has both faults.
- **Two constructions, and the one whose busiest machine costs less.** Chosen. Pods are units in one, and single switches in the other. Greedy list scheduling
  places the units, with the members of a plane or of a split pod on different machines. It takes 0.1 s at most, against 0.6.

Computed for `reference` on 4 cores: the busiest machine before and after, in ToR link rates, and in links for the datagrams.

| Machines | Pods | Forwarded | Underlay bytes | Remote links | Busiest pair |
|---|---|---|---|---|---|
| 3 | Whole | 11,776, 8,384 | 2,048, 1,828 | 1,024, 914 | 1,216, 924 |
| 8, 24, 32, 48 | Whole | Equal | Equal | Equal | Equal |
| 64 | Whole | 464, **640** | 224, 128 | 136, 64 | 56, 4 |
| 96 | Whole | 296, **640** | 160, 128 | 98, 64 | 56, 2 |
| 128 | Spread | 216, 216 | 136, 132 | 90, **96** | 30, 6 |
| 200 | Spread | 136, **152** | 80, **88** | 60, **64** | 12, 3 |

## On real machines
96 virtual machines, `bench/many_machines.py mesh`, one run each. Rows with equal cores ran on the same machines. Delays are in ms.

| Cores | Placement | Probes, batches | Mbit/s | Median | p99 | Longest | Longest bare round trip |
|---|---|---|---|---|---|---|---|
| 4 | Release 0.2.0 | Its own for 4 cores | 5 | 48 | 2,359 | 12,963 | 578 |
| 4 | Whole | 24, 12 | 5 | **40** | 121 | 1,510 | 149 |
| 4 | Spread | 24, 12 | 5 | 47 | 119 | **738** | 174 |
| 4 | Whole | 24, 12 | 10 | **35** | **105** | **948** | 207 |
| 4 | Spread | 24, 12 | 10 | 53 | 430 | 1,645 | 475 |
| 2 | Whole | 48, 24 | 5 | **72** | 2,406 | 6,476 | 631 |
| 2 | Spread | 48, 24 | 5 | 88 | 748 | 3,596 | 681 |
| 2 | Spread | 58, 29 (automatic) | 5 | 97 | **374** | **1,166** | 425 |
| 2 | Whole | 24, 12 (automatic for 4 cores) | 5 | 163 | 7,294 | over 10,000 | 336 |

Spreading saves less CPU time than it seems to. At 10 Mbit/s a pod's machine had 1.53 idle cores, and a spread machine 1.64: the tunnels and the kernel take what the switches
save. Spreading also crosses the network four times instead of twice, and gives hosts to every slow machine, whereas a slow spine is merely avoided. The 1,510 ms came
from one stall of 130 ms at one receiving pod, after which its senders took 2.5 s to recover.

With 2 cores a whole pod saturates the slower machines. `kCoresPerUnderlayRate` is therefore set so that 96 machines change over between 2 and 4 cores. The first guess of 1.2 chose
spread pods on 4 cores. The change-over by machine count, between 110 and 128 machines of 4 cores, is computed and not measured.

## Limits in the simulator
`--underlay-limits 1500Mbit,60000,300Mbit` was fitted to nine runs of release 0.2.0 on 96 machines. Those sent for 10 s. The simulated ones send for 2 s, and give how far the
slowest flow ends behind its schedule, so only the order is comparable.

| Placement | Probes, batches, ms | Mbit/s | Real longest delay, s | Simulated, s |
|---|---|---|---|---|
| Random | 50, 20 | 5 | 0.21 | 0.08 |
| Halved pods | 50, 20 | 5 | 0.57 | 0.09 |
| Whole pods | 50, 20 | 10 | 0.80 | 0.09 |
| Random | 50, 20 | 10 | 1.3 | 1.0 |
| Random | 12, 3 | 5 | 8.5 | 2.9 |
| Halved pods | 12, 3 | 5 | 8.5 to 11.3 | 2.1 |
| Halved pods | 50, 20 | 10 | 9.4, 10.2 | 2.7 |
| Random | 50, 20 | 15 | 10.6 | 4.7 |
| Whole pods | 50, 20 | 15 | 11.5 | **0.09** |

It separates the runs that kept up from those that did not, but for the last. That one probably ran out of CPU time on the pods' machines, which the simulator does not model, so
the simulator cannot choose between whole and spread pods. Two fits failed. A pair that is charged only for bytes (200 Mbit/s) passed the sixth row with 0.08 s. A machine rate of
1,400 Mbit/s still passed the last row, and failed the fourth with 2.3 s.
