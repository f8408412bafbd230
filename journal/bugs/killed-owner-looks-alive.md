# A rollback leaves a switch dead whose killed process still had its lock

- **Found by:** two failures of `test_apply_that_cannot_finish_rolls_back[crash]` under AddressSanitizer and load.
- **Symptom:** both processes of a handover are killed, `apply` reports that the switch "is left as it is", and it stays dead.
- **Cause:** a killed process keeps its lock until it has got a core and freed its memory. The small successor exits first, so the command took the owner for alive, and restarted nothing.
- **Fix:** after it has cancelled a handover, the command waits for an owner that is exiting or has SIGKILL pending (`ShdPnd` in `/proc/PID/status`). `PF_EXITING` alone misses a process that has not run since the signal.
- **Rejected design:** waiting for the owner's next batch. That is independent of the kernel, but costs a timeout for each owner that hangs.
- **Frequency:** with sanitized switches and six fabrics on three cores, 7 of 24 runs failed, and none with the fix.
- **Test:** `test_rollback_restarts_an_owner_that_exits_later_than_its_successor` holds the killed owner with `PTRACE_O_TRACEEXIT`.
