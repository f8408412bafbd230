# A stopped run misses a cut that has ended

- **Found by:** a model's variation of the test for [a run that is stopped across `apply`](stopped-run-misreads-changed-ports.md), on real processes.
- **Symptom:** `run` is stopped, a rack's only uplink is cut for over `hold_timeout` and healed, and `run` continues. The result lists no fault, and
  `order` and `accounting` fail for the packets that the ToR gave up. By the code, the same follows if `apply` removes the cut link instead.
- **Cause:** The collector polls each link's control, which holds only the present state.
- **Fix:** The collector reads [the action log](../action-log.md). The link's silence is no substitute: a switch that wrongly stops sending leaves the same gap, and its losses would pass.
- **Test:** `ActionLogTest.CutThatBeginsAndEndsWhileTheRunIsStoppedExplainsALoss`.
