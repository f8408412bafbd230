# A merge failed `failover` by a topology that had changed

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** one machine applied a file with a new link, and the old path then paused. The merge failed the other machine's sends, although all arrived over the new link.
- **Cause:** the sender's machine still watched its wires, and the merge judged them by the topology of the start.
- **Fix:** a late send after any machine's change leaves the verdict `not_exercised`.
- **Cost:** none.
- **Test:** `HiddenViolationTest.SendsAreJudgedOnlyUntilAnotherMachineChangesTheTopology`.
