# Beside a duplicate switch, no unreachable rack was given up

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** A ToR and its transit switches ran at two addresses, on links of 1 or 10 Mbit/s. Another ToR was paused, and its packets were still in custody after 30 s, at a `hold_timeout` of 2 s.
- **Cause:** Two instances of a transit switch outbid each other without end, and each version returns a link that the other has removed. These urgent changes kept the budget overdrawn, so no ordinary change was flooded, such as the removal of the paused ToR's link.
- **Fix:** For each four bytes by which urgent changes overdraw a link's budget, ordinary changes may overdraw it by one. The total limit is unchanged. The packets are now given up after 2.2 to 2.7 s.
- **Cost:** While the budget is overdrawn, urgent changes get four fifths of it.
- **Test:** `ExhaustedFlooderTest.EndlessUrgentChangesStarveNoOrdinaryOne`.
