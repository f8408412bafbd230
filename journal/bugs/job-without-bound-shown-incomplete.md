# A completed job without a lower bound was shown as incomplete

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** After `apply` raised a rate, the summary printed "Longest job  1 incomplete".
- **Cause:** The table counted each job without a ratio of time to bound as incomplete.
- **Fix:** Only a job without a duration is incomplete. A missing bound leaves only the ratio empty.
- **Cost:** None.
- **Test:** `SummaryTest.OnlyAJobWithoutADurationIsIncomplete`, `test_bounds_hold_after_apply_raises_link_rates`.
