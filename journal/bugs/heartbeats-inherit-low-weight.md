# Heartbeats inherited a ToR's low weight

- **Found by:** an independent tester, a model, before any release.
- **Symptom:** With 48 racks in a pod, no privileges, and busy programs in the fabric's session, over 1,000 healthy link ends went down, and failover took 24 probe periods.
- **Cause:** [Weights by work](many-racks-starve-aggs.md) gave the ToRs nice 13. Their heartbeat threads inherited it, and could not lower it.
- **Fix:** [Only the main thread gets more than 3](../control-budget.md#beside-programs-in-the-same-session), after it has created the heartbeat thread.
- **Test:** `test_low_weight_of_a_packed_tor_spares_its_heartbeats`.
- **Cost:** The full weights apply only from a switch's first data, or 2 s after its start. Without privileges, 504 overloaded racks deliver about a quarter less than with them.
