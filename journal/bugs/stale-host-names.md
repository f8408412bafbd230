# A running program kept the old host names after `apply`

- **Found by:** a model's independent test of host ports.
- **Symptom:** it resolved a moved name to the old host.
- **Cause:** each `netns exec` had its own `/etc/hosts`, which nothing could reach later.
- **Fix:** the file is in the fabric's directory, and `apply` overwrites it in place.
- **Cost:** the first `netns exec` needs space for that file.
- **Test:** `test_running_program_resolves_the_applied_names`.
