# The ratio of all jobs read as the longest job's

- **Found by:** a model's independent test of the report page.
- **Symptom:** "Job time / lower bound" stood under "Longest job" with 11.0, where that job's was 17.1.
- **Cause:** It is a ratio of sums, which the label did not say.
- **Fix:** The label is "All jobs: time / bound".
- **Cost:** None.
- **Test:** `test_ratio_of_sums_is_labeled_as_of_all_jobs`.
