# A cut that is first read after a stop excuses the whole stop

- **Found by:** a model's independent test of a stopped `run`.
- **Symptom:** `run` was stopped, `apply` added a second uplink, and the first was cut 2.2 s later, just before `run` continued. No rack was ever cut off, yet about 150 `hold_timeout` losses passed `order` and `accounting`. A late cut of the only uplink does the same without `apply`.
- **Cause:** a wire's controls have no time stamp, so `ReadWireControls` dates a fault from its previous reading, before the stop and in the old topology.
- **First fix:** a cut end records no arrival, so a cut begins no earlier than the link's last arrival, less its delay and 10 periods. The cuts of one reading are sorted by that time.
- **Limits:** `set-loss`, and a one-way cut whose receiver is on another machine, still count for the whole stop; no bound was tried for them. Of a link that is cut, healed and cut again in one stop, only the last cut counts; see [a cut that has ended](stopped-run-misses-healed-cut.md).
- **Cost:** A model's independent test found a new false failure, which is open. If a link to another machine gets `set-loss 1` or an outgoing cut, and a full cut later in the same stop, its incoming direction dates the outage too late. Dating such links from the start of the stop would bring the false pass back.
- **Fix:** [The action log](../action-log.md) has each fault's time, so the limits and the cost are gone with the first fix.
- **Test:** `CutAtTheEndOfAStopExplainsNoEarlierLoss`, `OutageWithinAStopBeginsAtTheLaterCut`, `ActionLogTest`.
