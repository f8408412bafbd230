# Data rows above a CSV header were dropped as title rows

- **Found by:** a model's independent test of the operator's tools.
- **Symptom:** A fault file that was sorted with its header was valid with 0 faults, and the run passed without them.
- **Cause:** Any 100 lines before the header were skipped.
- **Fix:** A skipped line that the reader would accept as a row is an error.
- **Cost:** None.
- **Test:** `tests/system/test_ignored_input.py`.
