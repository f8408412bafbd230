# A suspended `apply` or `drain` took the last path

- **Found by:** a model's independent test of the maintenance commands.
- **Symptom:** `apply` was suspended for 3 s after its drain wait. The other path was then drained on another machine, or its switch died. The resumed `apply` removed the link and exited with 0, and 1,215 of 1,983 packets were dropped as `hold_timeout`. A `drain` that was suspended in its last check did the same.
- **Cause:** a drain's lease expires after 2 s, so other machines count on the link again. The next wait renewed it, and kept the earlier check's result.
- **Fix:** `Transaction` records an expiry. `drain` and `restart` repeat their wait and check until the lease has lasted through both. Until `apply` or its rollback has reconfigured all switches, each of its waits does the same before it returns. A successor that was spawned after an expiry is cancelled, and `apply` rolls back.
- **Cost:** one more wait of 10 probe periods after each expiry. The lease doubles for each further repetition, since each switch that does not answer adds 1 s to a check. A successor that is already spawned may commit during the suspension. If its start takes longer than the lease, that commit follows the expiry unchecked.
- **Test:** `test_suspended_apply_keeps_the_last_path`, `test_suspended_apply_finishes_beside_another_path` and `test_suspended_drain_keeps_the_last_path`.
