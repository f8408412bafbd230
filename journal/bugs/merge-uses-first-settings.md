# A merge judged all machines by the first one's settings

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** Two machines passed, but their merge failed `fallback` and named only one of their policies.
- **Cause:** The merge kept only the first topology.
- **Fix:** It keeps each machine's settings and flowlet peak, uses the `hold_timeout` of a loss's source, and lists and warns of differing values.
- **Cost:** None.
- **Test:** `RunSettingsTest`.
