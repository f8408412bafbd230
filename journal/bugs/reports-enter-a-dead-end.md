# Open: every report enters a dead end among slow switches

- **Found by:** the simulated campaign, `slow-checks` seed 7005545. 0.4.0 fails it too.
- **Symptom:** One packet stays in custody, unsent, while the switches keep their phases: still after 18,000 P. Nothing is lost. Shown only in simulation, with all 16 switches slow and exact periods.
- **Cause:** `tor-0-1` needs an answer from `tor-0-0` before a first transmission. Its requests arrive, and a trace shows each report on the same path:
  1. `agg-0-0` has no usable direct hop when the report arrives, and plans a detour through other pods.
  2. `agg-1-0` does not follow that plan. The last step of `Forwarder::ChooseHop` drops it, and takes a shortest hop to `spine-0-1`.
  3. That switch's only shortest hop is `agg-0-0`, which the report has visited. The report stays unrouted.
- **Not tried:** No fix was built. [Data already waits](slow-switches-never-send.md) for a silent hop instead of entering a dead end. A candidate is to keep the plan, and wait, when the map shows that each shortest path from here leads through a visited switch. Another is to let a report wait for its direct hop on some retries, so that fixed phases cannot send all the same way.
- **Test:** `KnownIssueTest.ReportsPassSlowSwitchesWithFixedPhases`.
