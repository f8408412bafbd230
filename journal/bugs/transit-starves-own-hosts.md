# A ToR that forwarded over a full link sent nothing of its own

- **Found by:** a model's independent test that recorded hosts' packets on rings, grids and random graphs.
- **Symptom:** While other racks' traffic filled a ToR's link, a 10 KB flow of its own host took 39 s instead of 0.04 s. Nothing was lost.
- **Cause:** A ToR queued its own packet only if the link could send it in that batch. Transit records enter the queue unconditionally, and their senders' windows keep it standing.
- **Fix:** Queued transit data does not count against that limit, and each local host may queue as much again. Local channels then see the same queue as the others, and the windows share the link. Without transit data, nothing changes. [Fair queuing](../link-scheduler.md) has since replaced that allowance.
- **Failed attempts:** The first allowance had no other limit, and transit bytes grow with the queue's delay. A model's independent test of routing let 120 hosts start together: they queued their whole windows, small flows waited 1.4 to 2.8 s, and 3,000 copies were discarded. The hosts together now exceed the transit bytes only up to 6 `queue_target` of link time. A small transit flow then waits 0.06 to 0.2 s, a local one up to 0.43 s, and no copy is discarded.
- **Cost:** Where local hosts far outnumber the transit senders, they get less than equal shares, but may always queue as much as those. After a rack's return, a small transit flow waits 0.07 s instead of 0.01 s, and [a local one](uplink-turns-delay-other-racks.md) 0.28 to 0.39 s instead of 0.21 to 0.29 s.
- **Test:** `TransitTorTest`.
