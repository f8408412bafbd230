# A backlog of floods hid a returned rack

- **Found by:** a model's independent test of routing.
- **Symptom:** A ToR started just after three aggregation switches died. For 77 periods, packets to it were dropped.
- **Cause:** The return of its link waited in one rate-limited queue behind 64 ToRs' reports of the deaths.
- **Fix:** A change that returns a link or a drained switch to the topology has its own queue. It goes first, and may overdraw the bucket by one more burst.
- **Cost:** The map's largest burst is 4 KB instead of 2. Its rate is the same.
- **Test:** `LinkExpiryTest.ReturnOvertakesABacklogOfGrades`.
