# A ToR that forwarded over a full link sent nothing of its own

- **Found by:** a model's independent test that recorded hosts' packets on rings, grids and random graphs.
- **Symptom:** While other racks' traffic filled a ToR's link, a 10 KB flow of its own host took 39 s instead of 0.04 s. Nothing was lost.
- **Cause:** A ToR queued its own packet only if the link could send it in that batch. Transit records enter the queue unconditionally, and their senders' windows keep it standing.
- **Fix:** Queued transit data does not count against that limit, and each local host may queue as much again. Local channels then see the same queue as the others, and the windows share the link. Without transit data, nothing changes.
- **Test:** `TransitTorTest`.
