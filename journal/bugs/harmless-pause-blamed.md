# The page named a pause for a flow that was slow anyway

- **Found by:** a model's comparison of the page with control runs.
- **Symptom:** A `storage` flow that shared its source with two others named a pause, which had caused 24% of its delay.
- **Cause:** An outage was credited with its whole overlap, although the source kept sending at its link rate.
- **Fix:** It is then credited only with the source's idle time and the time after the last send. In four `storage` runs, no named fault has under 40%.
- **Cost:** None.
- **Test:** `test_pause_is_named_only_if_it_adds_delay`.
- **Since:** [Wait samples](../wait-samples.md) have replaced the inference. The test stays.
