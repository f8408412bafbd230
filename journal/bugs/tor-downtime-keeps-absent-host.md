# Repeated downtime of a ToR kept its absent host from being given up

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** A host never connected, and its ToR was dead for 0.8 s after every 4 s. Nothing was given up, and the sender's flow to a healthy rack stopped for 21 s.
- **Cause:** Each long gap between reports restarted the count of the host's absence.
- **Fix:** The timer keeps the last 64 gaps, and subtracts them from each packet's wait. They still count as no absence, because the host may have been connected.
- **Cost:** 24 bytes in each ingress channel, and 16 for each gap.
- **Test:** `BacklogTest.AbsentHostOfATorWithRepeatedDowntimeIsGivenUp`.
