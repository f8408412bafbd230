# After a rollback, a switch reported a topology mismatch with itself

- **Found by:** an independent tester, a model.
- **Symptom:** `health` exited with 3 until the map next changed.
- **Cause:** A transit switch took another host count in its running process, and flooded it only with the next revision. If that came first, the rollback changed no entry, so nothing computed the gauge again.
- **Fix:** The entry is originated whenever its host count is outdated.
- **Test:** `MapRevisionTest.HostCountOfARunningSwitchIsFloodedWithoutANewRevision`.
