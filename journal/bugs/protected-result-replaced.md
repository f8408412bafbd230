# A rerun replaced a write-protected result

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** After `chmod a-w result/*`, a run into that directory replaced the files and exited with 0.
- **Cause:** A rename needs only the directory's permission.
- **Fix:** A file is replaced only if the user may write it. Otherwise the command exits with 3 before any file changes.
- **Cost:** None.
- **Test:** `TextFileTest.WriteProtectedFileIsNotReplaced`.
