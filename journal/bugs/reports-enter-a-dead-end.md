# Every report entered a dead end among slow switches

- **Found by:** the simulated campaign, `slow-checks` seed 7005545. 0.4.0 fails it too.
- **Symptom:** One packet stays in custody, unsent, while the switches keep their phases: still after 18,000 P. Nothing is lost. Shown only in simulation, with all 16 switches slow and exact periods.
- **Cause:** `tor-0-1` needs an answer from `tor-0-0` before a first transmission. Its requests arrive, and a trace shows each report on the same path:
  1. `agg-0-0` has no usable direct hop when the report arrives, and plans a detour through other pods.
  2. `agg-1-0` does not follow that plan. The last step of `Forwarder::ChooseHop` drops it, and takes a shortest hop to `spine-0-1`.
  3. That switch's only shortest hop is `agg-0-0`, which the report has visited. The report stays unrouted.
- **Fix:** A report or a request whose plan is longer than the shortest path keeps that plan, and takes its next link as a last resort. Data does not, since it must not take a link that may be cut.
- **Cost:** If that link is cut and no other detour avoids the visited switches, the record is lost, where a shortest hop might have carried it. It is repeated like any lost report.
- **Not tried:** Asking the map whether each shortest path leads through a visited switch, which is exact but needs a search for each record. Data can still drop its plan in the same way; no seed has shown a stall of it.
- **Test:** `CampaignSeedTest.ReportsPassSlowSwitchesWithFixedPhases`.
