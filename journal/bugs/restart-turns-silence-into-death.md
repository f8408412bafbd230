# A neighbor's restart turned a ToR's silence into time without a process

- **Found by:** an independent tester, a model, in the unreleased [rule for expired packets](../expiry-permits-a-drop.md).
- **Symptom:** A ToR was paused for twice `hold_timeout`, and then dead for 0.3 s, in which its neighbors restarted. Its 100 packets were dropped from an almost empty buffer.
- **Cause:** A starting switch took its link's stored silence as the time for which the neighbor's port had been closed, if its first check found that.
- **Fix:** Only the checks of the running process count.
- **Cost:** After a neighbor's restart, a rack that is gone counts as silent for one more `hold_timeout`.
- **Test:** `RetentionTest.RestartOfItsNeighborsDoesNotProlongABriefDeathOfASilentTor`.
