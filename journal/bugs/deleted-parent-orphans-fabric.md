# Under `ip netns exec`, `down` missed a fabric whose run directory's parent was deleted

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: `down` stopped 0 of 24 switches and exited with 0.
- **Cause**: a match by path needed the same parent or mount namespace, and each `ip netns exec` creates a mount namespace.
- **Fix**: a path also matches if it leads into a mount with the same root directory.
- **Cost**: one `statx` for each component of the path.
- **Test**: `test_new_mount_namespace_finds_the_fabric_of_a_deleted_parent`.
