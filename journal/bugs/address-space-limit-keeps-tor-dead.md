# A ToR that had held a backlog did not start under `ulimit -v`

- **Found by:** a model's independent test of operator commands.
- **Symptom:** with a limit 32 MB above what the ToR mapped, each start after a backlog of 50 MB failed, and its packets expired.
- **Cause:** the fix for smaller buffers mapped the file's size in addition to the configured one, at every start.
- **Fix:** only a successor does that, which can refuse, and a start whose file exceeds the configured size.
- **Cost:** a ToR that crashes just after `apply` has reduced its buffers can pause other hosts until the old backlog drains.
- **Test:** `CustodyFileTest.StartAfterABacklogMapsNoMoreThanTheFirst`.
