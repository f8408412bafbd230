# An `apply` that was repeated after SIGKILL could take a last path

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: it stopped the only working aggregation switch of a rack, and exited with 0.
- **Cause**: it looked for removed links in the stored topology, which the killed command had already replaced.
- **Fix**: the previous manifest stays until a rollout ends, and the next `apply` checks and drains its links too.
- **Cost**: one hard link.
- **Test**: `test_repeated_apply_keeps_the_last_path` in `tests/system/test_maintenance_beside_failures.py`.
