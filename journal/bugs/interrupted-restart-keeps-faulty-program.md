# An interrupted `restart` left a faulty program in service

- **Found by**: a model's independent test of operator commands.
- **Symptom**: the command printed only "interrupted", and the rack stayed isolated.
- **Cause**: the hand-back did not begin a rollback, so its first wait ended at the same signal.
- **Fix**: every return to the previous program begins one.
- **Cost**: an interrupted `restart` also hands back a healthy program that it has not finished checking.
- **Test**: `test_interrupted_restart_hands_back` in `tests/system/test_failed_upgrade.py`.
