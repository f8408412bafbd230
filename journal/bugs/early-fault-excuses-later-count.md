# An early fault excused every later count of its reason

- **Found by:** a model's reading of the checker.
- **Symptom:** After one long outage or wipe, `accounting` accepted packets that were given up for the same reason at any later time.
- **Cause:** The evidence dated only the first count of each reason, and an event had no end.
- **Fix:** Every rise is dated, at most one in 50 periods. An event explains it until `hold_timeout` + 5 s after its end, the longest that a ToR holds a
  packet. Outages and pauses of the two ToRs extend that. `host_disconnected` does not expire once the destination's machine has ended its run.
- **Cost:** Two numbers for each 50 periods in which a ToR loses packets. Earlier results have no dates and are judged as before.
- **Test:** `ExpiredExcuseTest.EarlyFaultExplainsNoLateCount`.
