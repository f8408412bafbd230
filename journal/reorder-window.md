# What may widen the reorder window

Figures are **simulated** unless stated. P is the probe period.

## Problem
With transit faults, the reference swing had a delivery gap of 57 P on real processes. Four pods showed 33 P, and a trace of each slow packet divided that:

| Part | Periods |
|---|---|
| The ToR's one reorder window, doubled by each earlier pause and queue | 18 to 25 |
| The request and its answer | 3 to 4 |
| Each request, answer or retransmission that the same failure took | 6 to 7 |

Later packets waited as long for the channel's grant.

## Pauses and delay spikes
A spike needs a wide window, and a pause must not leave one. Among 300 faults, the pauses have the same lengths and frequency as the spikes between 96 machines, so no statistic separates them. A ToR's own links
cannot either, since they are often on one machine. The switch that stalled knows, and marks the record. The egress ToR measures the lag of the others, which replaced two signals at the ingress.

Resent behind the delays of 96 machines, on four pods:

| Window | Permutation | 200 flows for each host |
|---|---|---|
| One for the ToR, doubling | 0.18% | 0.03% |
| For each rack, doubling | 0.44% | |
| For each rack, twice the lag | 0.31% | 0.96% |
| Three times the lag, and the second widest applies to all | 0.12% | 0.09% |
| Four times, and that common width at most 9.5 P | 0.04% | 0.51% |

The fourth row failed on 96 real machines: one bad pod is 16 racks, and healthy pods then waited 1.7 s after a spine's pause. **The bound is kept, with three times the lag** (0.07 to 0.09% of the permutation), at the cost of sparse traffic under spikes.

Sparse traffic (200 flows for each host) therefore misses the target of 0.3%. Each remedy widens the window that a loss waits for, so none was kept; the setting `reorder_window` makes the same trade:

| The common width's bound | Sparse traffic, resent in 4 s | Permutation |
|---|---|---|
| **9.5 P** | 0.66 to 0.68% | 0.09 to 0.12% |
| 17.5 P | 0.32% | |
| 31.5 P | 0.10% | |
| It grows by 1 P for each lag beyond the window, and shrinks by that in 333 packets | 0.54% | 0.10% |
| By 3 P, and in 1,000 packets. It settles near 18 P | 0.41%; 0.27% in 12 s | 0.14% |

Leaving all time in link queues out of the lag resent 0.7% of a healthy mesh at 5 Mbit/s and 24 ms. Counting up to 2 P resent 0.03%.
That no longer reproduces: with 0, 1 or 2 P, a mesh on 32 pods resends under 0.001%. The swing's queues, however, kept the window at 8 to 11 P.

| Four pods, 25 ms batches | Swing's longest gap in two seeds, s | Resent behind the delays of 96 machines |
|---|---|---|
| Up to 2 P of a queue counts | 0.55, 0.57 | 0.09%; 0.08 to 0.13% on 32 pods |
| **Up to 1 P** | 0.42, 0.49 | 0.14%; 0.10 to 0.16% on 32 pods |
| Up to 0.5 P | 0.42 | |
| 2 P, but a flooded link failure gives all earlier copies the minimum window | 0.42 | 2.0% |

The last design takes every long spike for a failure: a ToR heard of one in 4 of 10 periods. Its own links showed no jitter, so that could not turn the rule off.

## The rest of the gap
| Change, each on top of the last | Swing's longest gap, s |
|---|---|
| Release 0.2.0 | 1.65 |
| The measured lag, for each rack | 1.05 |
| A probe timeout without the acknowledgment delay, which the round trip includes | 0.92 |
| A second request after a quarter of that timeout | 0.65 |
| After a sixteenth (not kept) | 0.63 |

Later versions gave 0.6 to 0.88 s. The last few packets were lost twice, so a retransmission now avoids its previous uplink. The 300 faults on `medium` gave 0.25 s.

A second trace found two kinds of slow packets. One that two overlapping faults take waits 6 P for each. A channel's last copy waits 5 P for the request, 3 P for the answer, 1.6 P for each of those that is lost,
and 2.6 P more if a report of earlier copies has restarted the probe timer. Without that restart, three seeds went from 0.59, 0.62 and 0.69 s to 0.51, 0.56 and 0.60.
A ToR that is late but not overloaded also added up to 5 P to the timer, and no longer does.

## Short of CPU time
Real processes, `medium` on one core of a busy machine, uniform traffic:

| A copy also waits | Resent |
|---|---|
| Release 0.2.0 | 0 to 0.12% |
| No longer | 0.7 to 3.1% |
| As long again as its overtaker was late | 0 to 1.2% |
| **And up to 5 P while its own ToR is late** | 0.04 to 0.39% |

The incast there resent 0 to 1.6% in five runs, and 0 to 1.4% with the release. A request costs as much CPU time as a packet, so an overloaded ToR doubles its waits.
Three later runs of each workload, on a quieter machine, resent at most 0.05%.
