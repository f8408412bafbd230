# A run abandoned flows by the `hold_timeout` of its start

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** after `apply` had raised `hold_timeout` from 0.5 to 10 s, a pause of 6 s failed `order` with no packet lost.
- **Cause:** the verdict followed the new value, but the hosts' silence timeout and the drain's deadline did not.
- **Fix:** both follow the greatest value of the run.
- **Cost:** none.
- **Test:** `test_hosts_wait_for_the_raised_hold_timeout`.
