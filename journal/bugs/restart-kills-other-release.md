# `fault restart` killed a switch that it could not start

- **Found by:** today's commands on a running fabric of 0.4.0, as after a package upgrade.
- **Symptom:** the command refused the switch's state file, and the switch was dead.
- **Cause:** it first read that file after the kill.
- **Fix:** it reads it before.
- **Test:** `test_restart_kills_no_switch_of_another_release`.
