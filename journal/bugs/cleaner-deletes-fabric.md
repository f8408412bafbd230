# A cleaner of `/tmp` deleted a running fabric's files

- **Found by**: a model's independent test of the operating environment.
- **Symptom**: after systemd-tmpfiles had aged out `/tmp`, `apply` changed every switch and then exited with 3. With the fabric's directory in `/tmp`, `down` stopped 0 of 12 switches.
- **Cause**: nothing marked either directory as in use, and `apply` assumed that the run directory exists.
- **Fix**: the launcher holds the shared `flock` that systemd-tmpfiles respects. In `/tmp`, the fabric's directory has a parent for that lock. For other cleaners, it renews the access times of the files in `/tmp` hourly. `apply` creates a missing run directory.
- **Cost**: two descriptors in the launcher. Cleaners that read only modification times, and logind in `/dev/shm`, ignore both.
- **Still open**: renewing the modification times too is not safe. The manifest's time tells commands that the topology has changed, so a renewal would fail a concurrent `netns add`, and one that races with `apply` could not be told from it. Renewing all other files saves no fabric. `test_launcher_renews_the_modification_times_in_tmp` is an expected failure.
- **Test**: `test_cleaner_deletes_no_file_of_a_running_fabric`, `test_launcher_renews_the_access_times_in_tmp` and `test_apply_succeeds_after_the_run_directory_is_deleted` in `tests/system/test_fabric_directory.py`.
