# A restart revived the links to a dead rack

- **Found by:** a model's independent test of several machines.
- **Symptom:** During a rolling restart, packets for a dead rack were held again, and their sender's other flow stopped for 7.6 s.
- **Cause:** A new process started each link's silence at zero.
- **Fix:** The silence is kept in the state file, and the next process continues it. The time without a process does not count.
- **Cost:** Two gauges for each link in the state file.
- **Test:** `LinkExpiryTest.SilenceOutlastsRestarts`.
