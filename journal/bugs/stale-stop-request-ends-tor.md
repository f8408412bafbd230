# A ToR that was paused during its removal exited after the rollback

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: `apply` reported the previous topology, but the resumed ToR exited, and all later packets to its host were lost.
- **Cause**: the request to stop stayed in its socket after the command's timeout.
- **Fix**: a switch ignores that request if its client has closed the connection.
- **Cost**: none. A pause in the microseconds between that check and the exit still has the old effect.
- **Test**: `test_abandoned_stop_request_ends_no_tor` in `tests/system/test_maintenance_beside_failures.py`.
