# A fault row for a removed switch ended the run without a result

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** Status 3, with a message that `apply` was unfinished.
- **Cause:** Rows were applied to the topology of the run's start.
- **Fix:** A row whose switch or link is gone is skipped with a warning, and is not logged.
- **Cost:** One `stat` for each row.
- **Test:** `test_faults_of_a_removed_switch_are_skipped`.
