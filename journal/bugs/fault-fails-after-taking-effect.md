# `fault` reported a failure after it had taken effect

- **Found by:** a model's independent test of operator commands.
- **Symptom:** on a full file system, `cut`, `heal` and `kill` exited with 3, although the link or switch had changed.
- **Cause:** the entry in the action log follows the fault, and its failure was the command's.
- **Fix:** that failure is a warning.
- **Cost:** none.
- **Test:** `test_partly_written_action_does_not_hide_later_ones`, which expected the status 3.
