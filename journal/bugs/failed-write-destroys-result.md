# A rerun that could not write destroyed the stored result

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** After a full disk or a signal, the directory had two truncated files and the old `summary.json`. After a successful rerun, the old
  `report.html` said pass beside a failed run.
- **Cause:** The files were truncated in place, and nothing removed the page.
- **Fix:** The files are written and flushed in a subdirectory, whose rename commits them. The page is then removed and the files move out. A reader
  or writer that finds a committed subdirectory takes its files, so SIGKILL leaves one whole result too. Pages and `--summary` are replaced by a
  rename.
- **Cost:** Both results need space for a moment, and each file is flushed.
- **Test:** `tests/system/test_result_replacement.py`.
