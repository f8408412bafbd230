# A short crash counted as a long outage

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** With `max_probe_period` at 1 s, a crash of 1.2 s excused losses like one of `hold_timeout`, 2 s.
- **Cause:** An unannounced crash was backdated by the longest sleep that the settings allow.
- **Fix:** It is backdated by the longest sleep that the run observed in that switch.
- **Cost:** None.
- **Test:** `ExpiredExcuseTest.CrashIsBackdatedOnlyByAnObservedSleep`.
