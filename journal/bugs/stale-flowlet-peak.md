# A run reported an earlier run's flowlet peak

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** After `apply` had shrunk the table, a run of one flow failed `fallback` with an occupancy of 7.
- **Cause:** The evidence copied a maximum over the life of the fabric.
- **Fix:** Switches also publish their last sample and its time. A run takes the largest sample since its start.
- **Cost:** Two fields in the state file.
- **Test:** `RunSettingsTest`.
