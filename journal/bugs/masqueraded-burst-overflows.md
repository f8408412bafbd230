# A burst behind NAT lost what exceeded 4,096 frames

- **Found by:** an independent tester, a model, in [the fix for translated floods](translated-flood-fills-pausable-queue.md), before its release.
- **Symptom:** a container behind NAT sent 30,000 datagrams above the link's rate, without a fault. About 18,700 were refused as `tap_overflow`, and none by 0.5.0. So was a backlog that [drained slowly after an outage](masqueraded-flow-loses-in-pause.md).
- **Cause:** its packets had moved from a pausable queue, whose FIFO in the kernel held 65,536, to the queue that the ToR always reads into a store of 4,096.
- **Fix:** in that store, a frame with the host's own source address counts as a sixteenth of a full-size one. So all of the host's packets without a socket have one bound, 65,536, and a flood still loses only its own packets and delays no other flow's queue.
- **Test:** `test_burst_behind_nat_above_the_link_rate_loses_nothing`, `HoldsTheSocketlessBacklogOfTheHostsOwnAddress`.
- **Cost:** such a backlog takes up to 105 MB of the ToR's input file at an MTU of 1,500, within its memory budget, where 0.5.0 took kernel memory. That first made [a flood to many ports](masqueraded-port-flood-takes-all-turns.md) much worse.

## Options that were not built
| Option | Why not |
|---|---|
| Pausable queues again, as in 0.5.0, now with the discard queue | The host's own datagrams for that destination would again wait behind the flood, for 7 s in the testers' runs |
| 65,536 frames for all routed packets | It would delete the rule for outages. But a router's sustained overload would queue 8 s at 100 Mbit/s instead of 0.5 s, and senders that wait for a loss, as in a tunnel, would fill that |
