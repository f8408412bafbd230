# A slow fabric with a `transit_buffer` of 1 stalls beside timely heartbeats (open)

- **Found by:** a model's second reading of the changed tests.
- **Symptom:** Campaign seed 2020050178 of `slow-checks` makes no progress in 968 P if heartbeats preempt the batches, as they do in the daemon. It passes without that. Of 250 further seeds, one misses a deadline with it and none without (simulated).
- **Cause:** Not known.
- **Test:** `KnownIssueTest.NewPacketsDoNotDisplaceEveryRetryBesideTimelyHeartbeats`.
