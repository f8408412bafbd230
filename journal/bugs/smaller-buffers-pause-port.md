# Smaller buffers paused a port that had a backlog

- **Found by:** a model's independent test of host ports.
- **Symptom:** `apply` lowered a host's link rate while 84 MB of its packets waited for a disconnected host. Its traffic to healthy hosts stopped, and a TAP host lost half of it.
- **Cause:** the recovered packets counted against the new, smaller RAM limit, and also left the ingress buffer exactly full.
- **Fix:** a recovery of more than both buffers hold leaves half of the ingress buffer free. While a port's hold buffer is overfilled, its RAM limit is in addition to what was recovered.
- **Cost:** each start lets such a port accept half an ingress buffer more.
- **Test:** `BacklogTest.BacklogOfLargerBuffersDoesNotPauseItsPort`.
