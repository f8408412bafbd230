# An upgrade that took over and hung was never rolled back

- **Found by**: a model's independent test of operator commands.
- **Symptom**: `restart` said that the ToR was left as it is, while the hung process owned it. Nearly all its packets expired.
- **Cause**: the only way back was another handover, which the hung process had to answer, and only after 30 s.
- **Fix**: a new process that runs no batch for half of `hold_timeout` is killed, and the previous program starts. One without any link hands back as early. The limit grows with the stored packets, counts only time in which the process was seen to run, and ignores a very short `--timeout`, so a slow recovery is not killed.
- **Cost**: the kill closes the hosts' connections, as any crash does.
- **Test**: `test_program_that_hangs_is_replaced_without_loss` and `test_rack_is_not_left_cut_off_until_the_timeout` in `tests/system/test_failed_upgrade.py`.
