# A killed ToR could not start on a nearly full XFS

- **Found by**: a model's independent test of the operating environment.
- **Symptom**: with the fabric's directory in a `/tmp` on XFS with 160 KB free, each start failed to bind its control socket, and 293 of 348 accepted packets were lost.
- **Cause**: a start creates its sockets anew, and XFS reserves space for that which it does not keep.
- **Fix**: a fabric in `/tmp` holds a reserve file, which a switch frees while it starts on a nearly full file system.
- **Cost**: 2 MB. A program that is still writing can take the freed space first.
- **Test**: `test_switch_whose_start_needs_space_starts_in_a_full_tmp` in `tests/system/test_fabric_directory.py` injects the need for space on a full tmpfs. The fix was not run on a real XFS.
