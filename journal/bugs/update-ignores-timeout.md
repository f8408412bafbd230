# A switch that got no CPU time for 5 s failed `apply`

- **Found by:** a model's reading of the manual.
- **Symptom:** The command rolled back long before its `--timeout`.
- **Cause:** The threads that wait for the answers could not be canceled, so their timeout was short enough for a signal to wait.
- **Fix:** They poll a flag, and wait for `--timeout`.
- **Test:** `test_update_waits_for_a_slow_switch_until_the_timeout`.
