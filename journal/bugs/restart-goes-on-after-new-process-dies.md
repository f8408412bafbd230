# `restart` went on after the new process had died

- **Found by**: a model's independent test of operator commands.
- **Symptom**: a program crashed as its drain ended. `restart` printed "restarted", replaced the next switches too, and exited with 0.
- **Cause**: the wait after the drain was a plain sleep, as was that after each step of `apply`.
- **Fix**: both waits watch the process, end only at one of its batches, and restore the previous program after a failure.
- **Cost**: up to one more probe period for each switch.
- **Test**: `test_restart_stops_at_a_program_that_dies_when_its_drain_ends` in `tests/system/test_failed_upgrade.py`.
