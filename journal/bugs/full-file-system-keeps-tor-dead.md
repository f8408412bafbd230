# No command started a dead ToR on a full file system

- **Found by**: a model's independent test of custody.
- **Symptom**: `restart` and `fault restart` failed on `actions.jsonl`, and all 20 held packets expired.
- **Cause**: both wrote the action log first, and took its failure for their own.
- **Fix**: the start of a dead switch, a drain and a handover only warn if they cannot be logged.
- **Cost**: `events` then lacks that action.
- **Test**: `test_dead_switch_starts_if_the_action_log_cannot_grow` in `tests/system/test_dead_switch_restart.py`, which injects the error with a file size limit.
