# A stall at the end of a long outage failed a correct run

- **Found by:** a model's simulation of about 4,000 random graphs with faults, half of them with one slow switch.
- **Symptom:** `order` failed for packets that were sent up to 0.5 s after a repair, while the only path's switch was stalled.
- **Cause:** The outage ended with the repair, though its source could not learn of it.
- **Fix:** An outage that has reached `hold_timeout` lasts until the stalls that were under way at its repair leave a path. A stall still makes no
  short outage long, so a loss to the sum of both fails the run. No run of that simulation failed `failover`.
- **Cost:** None.
- **Test:** `OutageEvidenceTest.LongOutageLastsWhileEveryRepairedPathIsStalled`, `StallMakesNoShortOutageLong`.
