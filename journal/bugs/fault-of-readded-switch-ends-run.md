# A scheduled restart of a switch that was added again ended the run

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** after two `apply`s had removed and added a spine, its `restart` made the run wait 30 s and exit with 3.
- **Cause:** the run read the start count in the deleted state file.
- **Fix:** after an `apply`, each fault uses the current files.
- **Cost:** such a fault first reads the stored topology.
- **Test:** `test_scheduled_restart_reaches_a_switch_that_was_added_again`.
