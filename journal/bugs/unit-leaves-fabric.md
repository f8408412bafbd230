# The systemd unit left switches and moved devices behind

- **Found by:** an independent tester, a model.
- **Symptom:** `systemctl stop` or the package's removal after the supervisor's death left all processes running. A `taps` device that was moved into a container outlasted the stop, and was created a second time after the death of its ToR and both holders.
- **Cause:** Only a live supervisor stopped the switches. Opening a container's `/proc/PID/ns/net` needs `CAP_SYS_PTRACE`.
- **Fix:** A second unit, which systemd stops when the first no longer needs it, runs `suvi down`. `ExecStopPost` would have run at the supervisor's death instead. The unit keeps `CAP_SYS_PTRACE`. Under systemd 252 in QEMU, the switches kept their pids through a killed supervisor and a reload, and no process was left by a stop or a removal after such a kill.
- **Cost:** One more capability, beside `CAP_SYS_ADMIN`. That cleanup ends just after `systemctl stop` has returned.
- **Test:** `test_unit_finds_a_device_that_was_moved_into_a_container`. `test_unit_has_a_cleanup_that_runs_only_when_it_is_stopped` only reads the files.
