# A rollback returned a removed switch without its state

- **Found by:** an independent tester, a model.
- **Symptom:** A drained switch carried traffic again, its counters had fallen, and one that `fault kill` had ended was running.
- **Cause:** Its files were deleted before the handovers.
- **Fix:** They stay until the rollout has finished. Only the state file is renamed, so that no command lists the switch.
- **Cost:** A removed ToR's custody file takes its space until the end of `apply`.
- **Test:** `test_removed_switches_return_with_their_state`.
