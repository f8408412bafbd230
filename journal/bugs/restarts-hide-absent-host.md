# An absent host was never given up while its ToR kept restarting

- **Found by:** a model's independent test of the give-up rules.
- **Symptom:** a host never connected, and its ToR restarted every 4 s. Nothing was given up, and a sender's other flow stopped for 15 s.
- **Cause:** each start drew new random progress counts, which senders took for the host's progress.
- **Fix:** a start takes the count of written packets from the port's `tx_frames`, which outlives the process.
- **Cost:** none. Longer downtime needed [another fix](tor-downtime-keeps-absent-host.md).
- **Test:** `BacklogTest.AbsentHostOfATorThatKeepsRestartingIsGivenUp`.
