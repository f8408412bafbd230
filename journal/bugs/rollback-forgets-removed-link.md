# A rollback returned a drained link to service

- **Found by**: a model's independent test of operator commands.
- **Symptom**: the link also lost its faults and counters.
- **Cause**: a switch erased a link's state as soon as its configuration lacked the link.
- **Fix**: the state moves to an unused port, and stays there until a rollout finishes.
- **Cost**: a switch with all 64 ports in use has no room for it.
- **Test**: `test_rollback_restores_drains_faults_and_counters` in `tests/system/test_apply_state.py`.
