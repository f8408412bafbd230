# A fault that was open at the end excused every earlier loss

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** With 80 accepted packets lost at 1.7 s, a `kill` at 12 s made `order` and `accounting` pass.
- **Cause:** A ToR that was dead at the end counted as having lost its state, and any open outage as longer than `hold_timeout`. The end of a flow
  counted as held for ever, and any event at any time explained a reason.
- **Fix:** Only a wipe or a destroyed machine loses state. A dead ToR excuses the packets that it holds (`held_count`). An open outage ends with the
  run. The evidence dates the notice that a flow is incomplete, and the first count of each reason; no later event explains either.
- **Cost:** Earlier results lack the three fields, so all `ingress_crash` packets of their dead ToRs count as held.
- **Test:** `LateFaultTest`.
