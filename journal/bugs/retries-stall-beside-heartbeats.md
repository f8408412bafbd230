# A slow fabric with a `transit_buffer` of 1 stalled beside timely heartbeats

- **Found by:** a model's second reading of the changed tests.
- **Symptom:** Campaign seed 2020050178 of `slow-checks` makes no progress in 968 P if heartbeats preempt the batches, as they do in the daemon. It passes without that. Of 250 further seeds, one misses a deadline with it and none without (simulated).
- **Cause:** An aggregation switch runs once in 100 P and keeps the first copy of each batch. Its links now stay up, so the ToRs keep sending, and a later packet always arrives before the retry of the oldest, for which it then waits at the egress.
- **Fix:** At a full queue, a copy of its channel's oldest packet that has waited in a stall replaces the first record, unless that is such a copy too. Each batch then forwards a packet that can be delivered.
- **Cost:** Two headers are parsed for such an overflow. The stall is rare: 600 further seeds with a `transit_buffer` of 1 or 2 pass with and without the fix.
- **Test:** `LinkQueueTest.OldestPacketOfAChannelPassesTheFullQueueOfALateSwitch` and `ScenarioTest.NewPacketsDoNotDisplaceEveryRetryBesideTimelyHeartbeats`.
