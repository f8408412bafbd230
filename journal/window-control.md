# The channels' window law

## Problem
With a tenth of the spine links at quarter rate and half a plane missing, a permutation on `small` took
1.25 to 1.63 times the bound under DCTCP's law (simulated, four seeds). A linear program over all
shortest paths gave optima of 1.00 to 1.07, so the bound was not the excuse. Slow links were full while
healthy planes idled at 80%, and within one pair of pods equal flows took 578 to 858 ms. Marks penalize
a flow for every busy link that it crosses, but a step needs its *slowest* flow to be fast: max-min
fairness.

## Options
Step time over the bound in that scenario, simulated; min, median and max of four seeds.

| Law | Result |
|---|---|
| DCTCP, marks above one round trip | 1.23, 1.31, 1.59 |
| The same with marks above 5 ms; 10 ms; 40 ms | 1.29, 1.33, 1.56; 1.24, 1.33, 1.55; 1.55, 1.58, 1.87 |
| Rate as a function of the longest queue delay, target one round trip (this change alone) | 1.16, 1.23, 1.39 |
| With four times the share gain | 1.18, 1.23, 1.35 |
| And a target of half a round trip | 1.12, 1.17, 1.30 |
| And a quarter, with a longer queue horizon | 1.07, 1.17, 1.25 |

Raising the mark threshold was the first guess: let the balancer act before the windows do. It did not help.

On real processes (three seeds each):

| Target | Permutation | All-to-all | Asymmetric |
|---|---|---|---|
| A quarter round trip, window gain 0.5 | 1.04 to 1.09 | 1.02 to 1.23 | 1.15 to 1.26 |
| Half, gain 0.5 | 1.04 to 1.13 | 1.03 to 1.20 | 1.16 to 1.26 |
| One, gain 0.5 | 1.05 | 1.02 to 1.05 | 1.20 to 1.32 |
| **Half, gain 0.25** | 1.04 to 1.05 | 1.02 | 1.16 to 1.27 |

The machine's steal time differed between these rows, so they show a direction only.

A purely exponential law needs a queue of ten round trips to fit 48 channels. A quadratic term in the
exponent brought an oversubscribed all-to-all from 1.07 to 1.11 down to 1.05 to 1.07 (simulated).

## Failure
A window of line rate times round trip is nearly zero within a rack, where the round trip is. Ring
all-reduce, which has such flows, took 2.1 times the bound. Those channels now keep their initial window.

## Batch interval
At 250 µs, 40 switches were late often enough that the permutation took 1.08 to 1.13 times the bound and
all-reduce 1.12 to 1.19. At 500 µs, and nothing else changed, they took 1.07 to 1.08 and 1.06 to 1.08
(real processes, DCTCP). Less CPU mattered more than less latency.

## Choice
The delay law, with a target of half a round trip. DCTCP stays as `congestion_control=dctcp`: its queue
does not grow with the number of channels. `flowlet-assignment.md` compares the two on the final code.

Still missed: in the worst seed, a rack whose four flows all leave the pod needs the whole of a slow
link that racks with alternatives also use. Every link involved is full, so their loads barely differ,
and the shares take longer than the step to move. `round-trip-balancing.md` solves that, and changes
the shape of this law.
