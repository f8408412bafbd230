# Fresh loads within 2% of a link

## Problem

At 5 Mbit/s and 11 ms, 2% is 137 bytes a period. A probe's header takes 21, and the loads of 512 racks 288. Behind delay spikes, changes of liveness took 93% of the vector's budget, and loads arrived 2.5 s old.

Figures are **simulated**, from `bench/underlay_delay.py`. A load's *age* counts from its measurement at the far aggregation switch, over three hops, with the mesh at 70% (`--load-age`). Rows have different seeds and placements. The *proxy* is 8 pods with a quarter of the budget.

| Each change, on top of those before it | Age at p99, periods | Probes' share; with faults |
|---|---|---|
| Flags may take half of a budget of 1% | 40; proxy 31 | 1.97%; 2.48% |
| For comparison, no budget | Proxy 5 | |
| Loads travel without repeating the flags; one bit for each rack; a third for flags; a budget of 0.8% | Proxy 20 | 1.31%; 1.71% |
| The vector gets what the rest leaves of 1.8%, and at least 0.6% | 40 | 1.38%; 1.60% |
| A capacity that the link itself limits is not sent | 25 | 1.53%; 1.69% |
| **At least 1%** | 13, and 9 after the first 40 periods | 1.53 to 1.55%; 1.86 to 1.95% |

The proxy misled once: it lacks the start of a large fabric. There the map's debt held the budget at its minimum, and 64 blocks of capacities kept the 16 of loads waiting for 50 periods. A failure that changes every capacity still slows
the loads once in that way.

With 128 racks at 1 Mbit/s behind delays of up to 120 ms, the slowest flow lags by 0.22 s, against 4.3 s with the distance vector.
