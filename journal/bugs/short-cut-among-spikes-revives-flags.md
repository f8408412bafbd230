# A short cut among delay spikes revived withdrawn flags

- **Found by:** a model's reading of the routing rules.
- **Symptom:** When a cut of under 32 P healed on a link with recent spikes, the link carried traffic into a dead end (simulated).
- **Cause:** To keep the probe budget, a silence that a spike could explain repeated no unconfirmed flags, so the probe that ended it could lack the withdrawal.
- **Fix:** Only a probe with a new echo can end the outage, so the first probe after each one that arrives during the silence repeats them.
- **Cost:** With the measured spikes on 8 pods, probes took at most 1.46% of a link before and after.
- **Test:** `LateFailoverTest.ShortCutAfterADelaySpikeRevivesNoFailedPath`.
