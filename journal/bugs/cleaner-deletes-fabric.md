# A cleaner of `/tmp` deleted a running fabric's files

- **Found by**: a model's independent test of the operating environment.
- **Symptom**: after systemd-tmpfiles had aged out `/tmp`, `apply` changed every switch and then exited with 3. With the fabric's directory in `/tmp`, `down` stopped 0 of 12 switches.
- **Cause**: nothing marked either directory as in use, and `apply` assumed that the run directory exists.
- **Fix**: the launcher holds the shared `flock` that systemd-tmpfiles respects. In `/tmp`, the fabric's directory has a parent for that lock. For other cleaners, it renews the access and modification times of the files in `/tmp` hourly. Commands identify the manifest by its inode and birth time, so a renewal is no change of the topology. `apply` creates a missing run directory.
- **Cost**: two descriptors in the launcher. logind in `/dev/shm` ignores both. A file system that reuses inodes and has no birth times can hide two changes of the topology between two checks. A command of an earlier release takes a renewal for such a change.
- **Test**: `test_cleaner_deletes_no_file_of_a_running_fabric`, `test_launcher_renews_the_access_times_in_tmp`, `test_launcher_renews_the_modification_times_in_tmp`, `test_renewed_times_include_the_parent_and_change_no_topology` and `test_apply_succeeds_after_the_run_directory_is_deleted` in `tests/system/test_fabric_directory.py`.
