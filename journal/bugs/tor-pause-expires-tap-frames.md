# A ToR's pause counted toward the timeout of its TAP queues

- **Found by:** a model's review of the code.
- **Symptom:** a frame that had waited behind others was dropped after a pause shorter than `hold_timeout`. This was shown only in virtual time.
- **Cause:** the queue compared each frame's whole age with `hold_timeout`.
- **Fix:** gaps between batches extend the timeout, up to twofold, until the queue is empty. A single gap above `hold_timeout` does not.
- **Cost:** none.
- **Test:** `TapInputQueueTest.StallOfTheSwitchDoesNotCountTowardTheTimeout`.
