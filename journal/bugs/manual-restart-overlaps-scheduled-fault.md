# A manual restart during a scheduled fault gave a wrong result

- **Found by:** a model's independent test of operator commands, and random manual faults within 10 ms of scheduled ones.
- **Symptom:** `suvi fault restart` of a ToR that a run had paused failed `accounting`, and the result listed a `resume`. A `wipe` during a scheduled `kill` was listed as a restart.
- **Cause:** the run took the new process for the paused one. A logged command was matched only with the switch's next record, which was then that `resume`, or the `kill`.
- **Fix:** only the same pid can resume, and only by running a batch, since SIGKILL makes a paused process runnable too. A logged `wipe` belongs to the switch's next start, and the switch is dead from the logged time.
- **Failed attempts:** Only moving the `wipe` to that start. If it came a few ms before the scheduled `kill`, no record covered its own kill, and a port failure failed `accounting`.
- **Cost:** none.
- **Test:** `test_restart_of_a_paused_tor_by_another_process_is_no_resume`, `ProcessFaultsTest.WipeThatOverlapsAKillIsNoRestart`, `WipeJustBeforeAKillOrPauseExplainsOnlyLaterPortFailures`.
