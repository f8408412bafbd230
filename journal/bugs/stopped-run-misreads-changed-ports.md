# A run that was stopped across `apply` misread the switches

- **Found by:** a model's review of the checker, then on real processes.
- **Symptom:** `accounting` failed for a malformed header, the result listed a cut and a heal that never happened, and `max_probe_share` was 7 × 10^12.
- **Cause:** The collector read ports and samples by the old topology, once more even after the change was noticed. Only its speed kept that harmless.
- **Fix:** It checks for a change before each poll, and again before it interprets a later sample. Sends are then judged until the last complete reading.
- **Cost:** The last 10 periods before an `apply` can stay unjudged, as does the time for which the run was stopped. One `stat` or more in each poll.
- **Test:** `TopologyChangeTest`, `test_run_that_is_stopped_across_apply_reads_no_renumbered_port`.
