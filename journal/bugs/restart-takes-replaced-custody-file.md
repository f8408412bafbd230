# `restart` took over a custody file that had been replaced

- **Found by:** a model's independent test of operator commands.
- **Symptom:** after a backup was renamed over a running ToR's file, `restart` exited with 0 and lost 1,724 held packets.
- **Cause:** the successor checked the file's digest only after the commit.
- **Fix:** each process locks its file, and the successor refuses one that the owner has not locked.
- **Failed attempts:** a check of the digest before the commit would also refuse whenever a stalled attempt times out and the owner goes on.
- **Cost:** none.
- **Test:** `test_restart_refuses_a_custody_file_that_was_replaced`.
