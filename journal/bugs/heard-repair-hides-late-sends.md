# A switch that was heard again hid unrelated late sends

- **Found by:** a model's second reading of the checker.
- **Symptom:** A merge without the machine of a manually repaired switch passed `failover` although a sender kept using a failed hop.
- **Cause:** The repair was applied to the logged faults alone, where a hop behind unplanned pauses always has a path. Arrivals on any link also
  counted for a link that stayed silent.
- **Fix:** The repair is applied to the state with the pauses. The next hop itself must be heard on the link of the send.
- **Cost:** None.
- **Test:** `RemoteRepairTest.UnloggedRepairExcuses*`.
