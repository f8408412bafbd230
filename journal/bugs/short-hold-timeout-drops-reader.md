# A short `hold_timeout` dropped the packets of a host that kept reading

- **Found by:** a model's independent test of custody.
- **Symptom:** With `hold_timeout` at 30 ms, a host that read every 5 ms lost two thirds of its packets.
- **Cause:** A blocked port looked for read progress every 50 ms, whatever the timeout.
- **Fix:** It looks at least 16 times in each `hold_timeout`.
- **Cost:** More socket queries for a blocked port if `hold_timeout` is under 0.8 s.
- **Test:** `StreamHostPortTest.SeesReadsSeveralTimesInAShortHoldTimeout`.
