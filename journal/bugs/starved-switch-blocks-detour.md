# A switch without a core keeps traffic off a longer path (open)

- **Found by:** a model's second reading of the changed promises.
- **Symptom:** The switch on the only shortest path is runnable, but runs one batch in 300 P. The longest delivery gap is 3.9 s, and flows of 1.5 s take 55 s. Without heartbeats the gap is 6 ms, on a path that is one link longer. With no batch at all, nothing arrives until the next one. No packet is lost, and `failover` is `not_exercised` (simulated, P = 1 ms).
- **Cause:** [Heartbeats](../heartbeat.md) keep a late switch's links up for any length of time. Its links are then only overdue, which prefers equally short hops and no longer path.
- **Test:** `KnownIssueTest.SwitchWithoutACoreIsLeftForALongerPath`.
