# Timely wake-ups hid stalls of the traffic hosts

- **Found by:** a model's reading of the run's code.
- **Symptom:** With `suvi run` stopped for half of the time, in stalls of 200 ms, `cpu_limited` was false.
- **Cause:** The rule counted wake-ups. A stall is one late wake-up among many timely ones.
- **Fix:** The late time of the worst host thread also counts, from 25% on, as for a switch.
- **Cost:** One more figure, `host_late_share`. It is 0 in earlier results.
- **Test:** `HostLatenessTest.TimelyWakeUpsDoNotHideLongStalls`.
