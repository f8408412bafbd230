# The backlog of a flow that changed its class stalled its ToR

- **Found by:** an independent tester, a model: 400,000 packets a second with a new DSCP every 200, and a destination that was paused for 3 s.
- **Symptom:** Under 80,000 of 1.2 million packets drained in 20 s. Batches took tens of periods, so healthy links went down, and other hosts' packets waited up to 72 periods.
- **Cause:** Each change took a round trip, and `ClassOrder::TakeReadyPackets` walked all waiting packets twice for each. The first sibling of a channel, and each attempt to give packets up, also walked a whole backlog.
- **Fix:** [Queues by flow, and one change at a time.](../class-changes.md)
- **Tests:** `ClassTest.NoBatchExaminesTheWholeBacklogOfAFlowThatChangesItsClass` and `FlowThatOftenChangesItsClassWaitsForOneChangeAtATime`.
- **Cost:** Two hash lookups for each packet of a backlog of over 8,192 records.
