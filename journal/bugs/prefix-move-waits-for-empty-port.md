# `apply` waits long to move a prefix from a TAP host that keeps sending

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** At 50% load with a `hold_timeout` of 20 s, `apply` refused after 30 s. At 2% load it took 1.8 s. Nothing is lost.
- **Cause:** A TAP port serves flows in turn, so no offset shows that the frames of an earlier time have left. `apply` waits until the port is empty once, or until all those frames must have expired.
- **Fix:** `apply` no longer waits. The ToR [ends the permit](../prefix-moves.md) by itself when the port is first empty.
- **Test:** `test_prefix_moves_away_from_a_host_that_keeps_sending`.
