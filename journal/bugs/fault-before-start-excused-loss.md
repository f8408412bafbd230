# A fault that ended before the start excused losses in the run

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** A wipe 7.5 s before `--start-at` let `order` and `accounting` pass with 80 packets lost in the run. A pause of 0.5 s counted as one of 8 s.
- **Cause:** Negative times were stored as zero, and link faults were not polled before the start.
- **Fix:** The record keeps both offsets, and excuses use the true interval. The run polls the links while it waits.
- **Cost:** One optional field in evidence.json.
- **Test:** `ExpiredExcuseTest.*BeforeTheStart*`.
