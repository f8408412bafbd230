# A slight impairment was blamed like a cut

- **Found by:** a model's independent test of the report page.
- **Symptom:** A delay of 101 µs in place of 100 was named for a flow that takes as long without it.
- **Cause:** Every impaired link counted with its whole share of the capacity.
- **Fix:** The share is scaled by the fault's severity, and only the added delay counts.
- **Cost:** None.
- **Test:** `test_slight_impairment_is_not_named`.
- **Since:** [Wait samples](../wait-samples.md) have replaced the inference. The test stays.
