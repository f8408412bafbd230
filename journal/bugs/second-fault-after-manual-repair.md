# A merge failed `failover` after a second fault of a repaired switch

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** a switch was killed, restarted manually on its machine, and killed again. The merge timed a send after the second kill from the first: 152 periods.
- **Cause:** the sender's machine never logged the repair, so its record had one failure.
- **Fix:** the merge times the send from the last fault that made the valid wire invalid.
- **Cost:** none.
- **Test:** `RemoteRepairTest.MergeTimesASecondFaultFromThatFault`, which also plants a late send after each fault.
