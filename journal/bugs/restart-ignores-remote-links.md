# `restart` accepted a new process without links to other machines

- **Found by**: a model's independent test of operator commands.
- **Symptom**: a program that gets no link was reported as restarted, and its racks stayed isolated.
- **Cause**: the readiness check skipped remote neighbors.
- **Fix**: `restart` and `apply` share one wait, for every link that the previous process had.
- **Cost**: a remote neighbor that fails during the handover makes the command hand back.
- **Test**: `test_restart_waits_for_links_to_other_machines` in `tests/system/test_failed_upgrade.py`.
