# Repeating control records on a lossy link

## Problem

With 80% loss on a rack's only uplink, flows stalled in custody and `order` failed. A copy is resent only after a request and its answer have both crossed the link, which is 4% of the attempts.
A proof of liveness has the same odds. The two session resets in these runs looked like the cause, but a cut link explains them.

## Options

**Simulated:** 10 Mbit/s links, 10 ms probes, and 500 KB in each direction at 1 Mbit/s. One uplink loses 80%, and the other is cut after 1.5 s.

| Sent five times on a lossy link | Seeds that fail `order` | Completion, s | Longest gap, s |
|---|---|---|---|
| Nothing | 6 of 6 | Never | 16 to 37 |
| Probes | 0 of 12 | 281 to 353 | 10 to 19 |
| **Probes, acknowledgments and requests** | 0 of 12 | 10 to 15 | 1.0 to 1.8 |

In 40 seeds each at 40, 60, 70 and 80%, none fails `order`, and failover takes at most 5.7 periods. **At 90%, all 40 fail `order`**, and two fail `failover`.
Each repetition has its own datagram sequence, so the measured loss stays the link's own.

The cost is up to five times the probes' share of a link that loses over 30%. Such a link carries no data while any better path exists.
