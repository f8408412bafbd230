# A suspended `apply` or `drain` took the last path

- **Found by:** a model's independent test of the maintenance commands.
- **Symptom:** `apply` was suspended for 3 s after its drain wait. The other path was then drained on another machine, or its switch died. The resumed `apply` removed the link and exited with 0, and 1,215 of 1,983 packets were dropped as `hold_timeout`. A `drain` that was suspended in its last check did the same.
- **Cause:** a drain's lease expires after 2 s, so other machines count on the link again. The next wait renewed it, and kept the earlier check's result.
- **Fix:** `Transaction` records an expiry. `drain` and `restart` repeat their wait and check until the lease has lasted through both. Until `apply` or its rollback has reconfigured all switches, each of its waits does the same before it returns. `restart` does so until its commit. The modification time of a handover's permit is the end of the checked lease, and the owner does not commit after it. The command then checks again and spawns another successor, up to 5 in all.
- **Failed attempts:** cancelling the successor after an expiry. It commits within 5 ms, so a stalled launcher still removed the last path in 11 of 28 runs under load, and a stall alone rolled a healthy `apply` back.
- **Cost:** one more wait of 10 probe periods after each expiry. The lease doubles at each expiry after the first, so that a slow check or launcher fits when it is repeated. The permit stays an empty file; an owner of an earlier release ignores its deadline, so its successor can commit unchecked if it was requested before the expiry. The deadline is on the command's monotonic clock, so `restart` and `apply` now also fail in a time namespace whose clock is behind the switches' (one that is ahead failed before). The switches stay as they are, but the error names a handover timeout and overload. A refused successor also leaves that error in the switch's log, where it is later reported as the cause of a SIGKILL.
- **Test:** `test_suspended_apply_keeps_the_last_path`, `test_suspended_apply_finishes_beside_another_path`, `test_handover_after_lease_expiry_needs_another_check`, `test_suspended_restart_keeps_the_last_path` and `test_suspended_drain_keeps_the_last_path`.
