# Slow machines make no progress among long delay spikes (open)

- **Found by:** the simulated campaign, `crashes` seed 8204004202.
- **Symptom:** No packet left custody for 1,912 P, while 29% of the datagrams were delayed by up to 100 P. Copies were still being sent.
- **Cause:** Not traced.
- **Fix:** None, and none was tried.
- **Test:** `KnownIssueTest.SlowMachinesAmongLongDelaySpikesMakeProgress`.
