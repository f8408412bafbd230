# On a full file system, `apply` could not roll back, and left ports closed

- **Found by**: a model's independent test of operator commands.
- **Symptom**: the rollback could not write the manifest. A second `apply` exited with 0, while six new hosts had no socket. With new racks, a ToR died for lack of one custody chunk.
- **Cause**: nothing checked or reserved space, and a ToR tolerates a port that it cannot open at any start but its first.
- **Fix**: `apply` refuses unless the directory has space for the change, holds the rollback's space in a deleted file, and asks each ToR whether its new ports are open.
- **Cost**: the estimate is an upper bound, about 200 KiB for each new host. Another program can still take the space for the change after the check.
- **Test**: `test_apply_without_space_changes_nothing` in `tests/system/test_apply_resources.py`.
