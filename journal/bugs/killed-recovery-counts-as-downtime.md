# A recovery that was killed counted as downtime

- **Found by:** a model's review of the code. It was not reproduced on real processes.
- **Symptom:** If a ToR is killed late in a recovery of seconds, its next start gives up the whole backlog, although no process was absent for `hold_timeout`.
- **Cause:** A start measures the downtime from the last batch, and a recovery runs none.
- **Fix:** The [keepalive thread](slow-recovery-is-silent.md) advances that time in each probe period, unless the downtime before it was already too long.
- **Cost:** None.
- **Test:** `RecoveryKeepaliveTest.RecoveryEndsOnlyADowntimeWithinHoldTimeout`.
