# Recognizing an elephant

All figures here are **simulated**, on `small`.

## Problem
A flow stayed on one path for its first 32 KB. A step of 20 ms is 240 KB, so an eighth of it was hashed in effect, and
the collisions of that eighth set the step's time. A lower threshold for everyone cuts ordinary storage writes too.

## Options
The step is a permutation of 20 ms with batches of 50 µs, over its bound: the range over four to six seeds. The small flows are the storage
writes under 32 KB that leave their rack, at 50% load, and count as whole if they never reach the threshold.

| Threshold | Step | Small flows whole |
|---|---|---|
| 32 KB (before) | 1.29 to 1.44 | 99.6% |
| 16 KB | 1.18 to 1.24 | 89% |
| 8 KB | 1.14 to 1.15 | 76% |
| 3 KB | 1.13 to 1.14 | |
| 0 | 1.12 to 1.14 | 0% |
| **Learned at each ToR, from 8 KB** | 1.15 to 1.17 for the first step | 89% |

No fixed value meets both goals, 1.20 and 80%, with any margin, and 16 KB comes close only for this one size distribution.

Two other signals were rejected without a run:

- **The flow's backlog.** A host link is no faster than an uplink, so an elephant's backlog is in its host. A write of
  30 KB and one of 3 MB look the same until the first ends.
- **The queue on the flowlet's hop.** A ToR's four hosts already take four different uplinks. The collisions are on the links
  down to the destination, which the ingress ToR hears of a round trip or a probe period later, when the 32 KB have gone.

What is left is the ToR's earlier flowlets. It tracks the threshold at which one flowlet in ten is cut and then ends early.
That costs one multiplication for each flowlet and no state for each flow. The storage flows' p50 and p99 did not move (5.1 and 17.2 ms).

## Failures
- Counting every flowlet would let completion notices and TCP acknowledgments, half of all, double the share of real writes that are cut.
  Only flowlets of more than one full packet count.
- At first 16 more packets confirmed a cut. Flows of 29 KB then confirmed their own cuts at 3 KB, and the threshold stayed there.
  Confirmation now takes a further 32 KB.
