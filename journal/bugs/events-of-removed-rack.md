# `events` gave a removed ToR's history to the next rack

- **Found by**: a model's independent test of operator commands.
- **Symptom**: a new ToR was listed with a `wipe` from before it existed.
- **Cause**: the action log named switches by label, and a ToR's label is its position.
- **Fix**: it has their names.
- **Cost**: none.
- **Test**: `test_new_rack_has_no_events_of_a_removed_one` in `tests/system/test_apply_history.py`.
