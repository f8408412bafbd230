# A run that was stopped across `apply` misread the switches

- **Found by:** a model's review of the checker, then on real processes.
- **Symptom:** `accounting` failed for a malformed header, the result listed a cut and a heal that never happened, and `max_probe_share` was 7 × 10^12.
- **Cause:** The collector read ports and samples by the old topology, once more even after the change was noticed. Only its speed kept that harmless.
- **Fix:** It checks for a change before each poll, and again before it interprets a later sample. Sends are then judged until the last complete reading.
- **Regression:** A model's independent test stopped `run` across a cut and an `apply`. The cut was never logged, so its losses failed `order` and `accounting`.
  The collector now reads the controls a last time, and finds each link by its neighbor's label. It logs cuts, loss and drains, but no rate or delay,
  which `apply` sets too. The controls have no time, so such a fault is dated by the whole stop.
- **Cost:** The last 10 periods before an `apply` can stay unjudged, as does the time for which the run was stopped. One `stat` or more in each poll.
- **Test:** `TopologyChangeTest`, `test_run_that_is_stopped_across_apply_reads_no_renumbered_port`,
  `test_run_that_is_stopped_across_a_cut_and_apply_logs_the_cut`.
- **Since 0.5.0:** The change and the faults come from [the action log](../action-log.md), with their own times.
