# Another machine's failure kept a restarted switch drained

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: `restart` waited 30 s for a dead remote neighbor, returned to the previous program and waited again. Its switch was the last path, and 11,660 of 13,170 packets were lost.
- **Cause**: the wait for a new process's links excused only local failures, and renewed the drain without a check of the other paths.
- **Fix**: if the new process has any link, a remote neighbor that no working path reaches is excused. While the wait goes on, the drain ends if the switch is on a last path.
- **Cost**: a program that loses only a neighbor without another path passes the check.
- **Test**: the first two tests of `tests/system/test_maintenance_beside_failures.py`.
