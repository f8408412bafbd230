# `failover` dated a new failure from a repaired one

- **Found by:** an independent tester, a model.
- **Symptom:** A hop was paused for 60 periods, and a link behind it was cut 1 ms before it resumed. Traffic left within 4 periods, and the verdict said 63.
- **Cause:** The wire was invalid throughout, and only a fall in what the hop reaches began a new interval.
- **Fix:** A late send to a live hop counts from the first fault that, with the later repairs, makes the wire invalid. Starting again at each repair was rejected: an unrelated one would grant 10 more periods. A dead hop gets no more time.
- **Test:** `FailureBehindARepairedHopCountsFromItsOwnTime`, `HopThatStaysDeadForAnotherReasonGetsNoMoreTime`.
