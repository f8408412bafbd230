# Under the unit, a killed supervisor deleted all held packets and counters

- **Found by:** a model's independent test of the operator's commands.
- **Symptom:** Half of 480 accepted packets were lost, and every counter was zero, although no switch had failed.
- **Cause:** `ExecStopPost` ran `suvi down`. Without that, the next `up` would have refused the live switches, or deleted the files of dead ones.
- **Fix:** The supervisor locks a record in the fabric's directory. An `up --foreground` that finds it unlocked resumes the fabric, and the unit leaves the switches running. Any other `up` refuses to replace dead switches that hold packets.
- **Failed attempts:** The first fix kept the old installation's path and an outdated key, resumed a fabric whose stop had begun, and failed on the files of another release. Keeping `KillMode=mixed` was rejected: it crashes every healthy ToR, which closes the hosts' connections and loses their unread frames.
- **Cost:** `systemctl stop` within the 3 s before the restart leaves the switches running. The unit was checked by `systemd-analyze verify` and by a script that follows its directives, not under systemd.
- **Test:** `tests/system/test_supervisor_death.py`.
