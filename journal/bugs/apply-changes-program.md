# `apply` changed the program, and a dead switch had none to return to

- **Found by:** an independent tester, a model. The second part was a known cost of [an earlier fix](failed-restart-of-dead-switch-keeps-upgrade.md).
- **Symptom:** Under the systemd unit, `apply` upgraded or downgraded every switch, and exited with 0. A faulty program that `restart` gave to a killed switch was not rolled back.
- **Cause:** The launcher could not open the command's `/proc/PID/fd`, and took another program in silence. No record named a dead switch's program.
- **Fix:** Each switch [records the identity of its program](../start-locks.md#which-program-a-switch-ran), and the launcher starts exactly that file.
- **Cost:** The launcher keeps the program that was installed at its start open until `down`.
- **Test:** `test_apply_keeps_the_programs_under_the_capabilities_of_the_unit`, `test_failed_restart_of_a_dead_switch_returns_to_the_previous_program`.
