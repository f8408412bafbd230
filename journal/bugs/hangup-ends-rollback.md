# A rollback was abandoned without a second request

- **Found by:** an independent tester, a model.
- **Symptom:** After a terminal had closed, 3 of 6 switches kept the new settings. After one SIGTERM at a probe period of 400 ms, the rollback ended after 30 s of the 36 s that it needed.
- **Cause:** Bash forwards a SIGHUP, and the kernel sends another when Bash exits; any second signal ended a rollback. And the whole rollback had one `--timeout`.
- **Fix:** A SIGHUP is never the second request, and the timeout limits each step, as the manual says.
- **Test:** `test_second_hangup_does_not_end_the_rollback` and `test_rollback_may_take_longer_than_the_timeout`.
