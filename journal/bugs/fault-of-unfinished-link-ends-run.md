# A fault of a link that `apply` was adding ended the run

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** `suvi run` exited with 3 and no result.
- **Cause:** the stored topology had the link before its switches did, so the fault was not skipped.
- **Fix:** a link fault is skipped unless the local switches have the link.
- **Cost:** none.
- **Test:** `test_fault_of_a_link_that_apply_has_yet_to_restore_is_skipped`.
