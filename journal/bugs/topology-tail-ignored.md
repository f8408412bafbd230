# The rest of a topology file was ignored after an indented first block

- **Found by:** a model's independent test of the operator's tools.
- **Symptom:** `validate` accepted the file. `apply` removed a prefix and reset `hold_timeout`, and 204 of 275 packets were dropped.
- **Cause:** yaml-cpp takes less indented text for a second document, and the check for one looked only for `---` and `...`.
- **Fix:** The library's parser is asked for a second document, whose line the error names.
- **Cost:** A topology is scanned twice.
- **Test:** `tests/system/test_ignored_input.py`.
