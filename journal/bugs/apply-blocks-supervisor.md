# A waiting `apply` kept the supervisor from restarting a ToR

- **Found by**: a model's independent test of operator commands.
- **Symptom**: a ToR that crashed while `apply` drained a slow link stayed dead for 6 s, and 1,780 packets expired. A suspended command kept it dead without limit.
- **Cause**: `apply` held the directory's lock through its wait, its output and its namespace updates. A switch's maintenance lock also outlasted a suspension.
- **Fix**: the lock covers only each change of files or processes, and namespace updates and handovers share it with the supervisor. The supervisor ignores the maintenance lock of a suspended command, and leaves new switches to `apply`.
- **Cost**: a command that is suspended within a change of files, or the spawn of a new or dead switch, still holds the lock.
- **Test**: the tests named `test_supervisor_works_while_*` in `tests/system/test_dead_switch_restart.py`.
