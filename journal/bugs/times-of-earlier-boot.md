# After a reboot, old drains and deaths lay in the future

- **Found by:** an independent tester, a model.
- **Symptom:** With the directory in a `/tmp` that outlasts a reboot, a killed command's drain returned, and 1,001 of 1,204 packets were given up. `restart` took an old death for a new one.
- **Cause:** Leases, events and the action log hold monotonic times, and only a ToR's custody was tied to a boot.
- **Fix:** The directory records its boot, and the first launcher of another discards those times.
- **Cost:** `events` shows nothing of the earlier boot.
- **Test:** `test_no_time_of_an_earlier_boot_lies_in_the_future`.
