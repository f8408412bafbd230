# A logout could delete a running fabric's files

- **Found by:** a model's reading of the manual.
- **Symptom:** systemd-logind empties an ordinary user's `/dev/shm`, with the custody files. This was not run under logind itself.
- **Cause:** The directory was always there if it fitted. By logind's source, the deletion follows the end of the user's last session, and a session lasts while it has a process. So only a fabric that was started outside the user's sessions is exposed, as by a unit with `User=`.
- **Fix:** Such a fabric goes to `/tmp`, unless the user lingers.
- **Cost:** `/tmp` may be on a disk. If it is copy-on-write, the fabric stays in `/dev/shm`, and still needs lingering.
- **Test:** `test_fabric_is_where_no_logout_deletes_it`, with logind's directories mocked.
