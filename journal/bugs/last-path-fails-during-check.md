# A last path that failed during the check was drained

- **Found by:** a model's independent test of operator commands.
- **Symptom:** with one uplink down, `drain` or `apply` took the other and exited with 0, if that one was down for 5 P within the second before the refusal. The rack stayed cut off.
- **Cause:** the check waits for another path to return, and took "no path gets worse" for that. It also holds once the path under test has failed.
- **Fix:** racks that have once depended on the withdrawn part need another path of the same condition.
- **Cost:** none.
- **Test:** `test_last_path_is_kept_if_it_fails_during_the_check`.
