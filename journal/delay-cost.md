# A lasting delay as a cost

## Problem

A link with 15 ms of delay kept half of its switch's traffic, and one packet on it delays a whole step. `balance` still needs the link once the others pass 90%.

Figures are **simulated**: seconds for an all-reduce on `small` with `set-delay agg-0-1:spine-1-0`, the detection included.

## Which hop is slow

A fixed threshold at each link cannot tell 15 ms among links of 2 ms. So the vector has a delay level for each rack: the highest of the links on the fastest path, in half octaves. A sum would add up the rounding of four links.

| 3 ms of delay | Link cut | A flag above 5 periods | **Levels** |
|---|---|---|---|
| 400 steps of 20 KB | 3.00 | 3.74 | 3.02 |
| 80 steps of 125 KB at half load | 1.89 | 2.28 | 1.91 |

## What it gets

At full load the other links average 86 to 90% even with the link cut, so this is the hard case.

| 15 ms of delay | 80 steps of 250 KB | 200 steps in 5 s |
|---|---|---|
| Link cut | 2.02 | 5.74 |
| An equal share once the others pass 78% | 3.20 | 9.93 |
| It counts as at least 81% busy | 2.65 | |
| That, and it starts without a share | 2.52 | 6.85 |
| That, and it counts the others' queues too | 2.52 | 6.85 |
| **A weight that integrates the load above 84% in every period** | 2.28 | 6.31 |

The shares are updated only while a rack's packets flow. Completion notices arrive at the end of each burst, saw a full link every time, and took the slow one: 43 packets cost a quarter of the time.

Real processes on a busy machine took 12.7 to 13.2 s for the 200 steps, against 12.3 to 13.4 s with the link cut, and 13.9 to 14.6 s with equal shares. With less contention the cut took 6.7 to 7.0 s, so these figures resolve little.
Three later alternating runs, beside simulations at idle priority:

| Real processes | Link cut | 15 ms of delay | Ratio |
|---|---|---|---|
| 0.2.0 | 7.79, 8.20, 7.10 | 11.54, 10.78, 11.02 | 1.48, 1.31, 1.55 |
| With the weight | 8.64, 7.78, 7.01 | 8.39, 8.69, 7.07 | 0.97, 1.12, 1.01 |

Beside other load of 20 to 40 cores, real processes resolved nothing at full speed: the run with the cut took 12 to 31 s. At a quarter of the speed, the ratio was 1.03 to 1.07 in three seeds. OpenMPI's all-reduce on 16 hosts
took 2.2 to 6.2 times its ideal time with the cut in six pairs of runs, and 0.54 to 1.27 times that with the delay.

Round trips through the slow hop must not count as a queue, or the fast link settles at 91%. Without hysteresis, a delay at the boundary of a level reset the weight, and 1 of 285 sweep seeds with delays failed `balance`; then 0 of 255.
Giving lossy links the floor of 81% and no initial share failed 2 of 300 seeds, so they keep their floor of 70%.

## The first judged window

Of 10,000 sweep seeds from 100,000, three with a delay failed `balance` at 90% (101583, 106084, 107874). The weight rose too slowly, and a margin of one whole load level let it rest while the fast links had up to 90.6%.
These were compared under a limit of 88.5%, which 3 of the 322 seeds with a delay and elephants or a lone flow exceeded:

| Change | Of those three, still above 88.5% | 200 steps over the cut link's time, three seeds |
|---|---|---|
| None | 3 | 1.07 to 1.10 |
| The highest load of the fast hops, for their mean | 2 | |
| A first weight of 0.25 to 0.6 | 2 | 1.07 to 1.10 |
| Twice the gain for small errors | 2 | 1.08 to 1.11 |
| Twice the gain upward | 0 | 1.09 to 1.15 |
| A margin of half a level | 3 | 1.07 to 1.11 |
| That margin, and twice the gain | 1 | 1.08 to 1.14 |
| That margin, and 1.5 times the gain | 2 | 1.07 to 1.12 |
| **That, with the highest load** | 1, at 89% | 1.07 to 1.12 |

The last row but one looked sufficient, because only each seed's first violation was read. Both seeds reached 90% later, in the steady state, and so did the fresh seed 2008001: a mean of 84% hid one link at 91%. That seed still fails, at 90%.
The highest gain would leave real processes no room under the target of 1.15.
