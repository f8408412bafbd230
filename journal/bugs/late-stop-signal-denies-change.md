# A late stop signal made a finished command report failure

- **Found by:** a model's independent test of the maintenance commands.
- **Symptom:** `drain` died of SIGINT without a message, and its target stayed drained: 17 of 400 signals near its end.
- **Cause:** `~StopSignals` unblocked a signal that had arrived after the last wait.
- **Fix:** `drain`, `restart`, `apply` and `up` keep SIGINT, SIGTERM and SIGHUP blocked until they exit, unless they have failed: the write of the error message may block.
- **Test:** `test_drain_succeeds_despite_a_stop_signal_after_its_commit`, `test_failed_drain_unblocks_stop_signals` and `test_up_succeeds_despite_a_stop_signal_during_its_summary`.
