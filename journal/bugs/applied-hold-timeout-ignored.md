# A run was judged by the `hold_timeout` of its start

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** After `apply` had lowered it, a loss in a long outage failed the run. After a raise, a short outage excused one.
- **Cause:** The evidence had one value.
- **Fix:** The switches' snapshots carry the value, and both values while `apply` is unfinished. An outage is compared with the least one of its time.
- **Cost:** None.
- **Test:** `ExpiredExcuseTest.*HoldTimeout*`, `test_partition_after_apply_excuses_losses_by_the_new_hold_timeout`.
