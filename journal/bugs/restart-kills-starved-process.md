# `restart` killed a process that only waited for a core

- **Found by:** an independent tester, a model. A reading for the same mistake found the holders.
- **Symptom:** With 3% of a core, `restart` killed the new ToR after 2.5 s, and up to 6,975 accepted packets were lost.
- **Cause:** The limits for a hang, for isolation, and for a holder's answer were in elapsed time.
- **Fix:** They count the time of a `ProcessClock`: sleep, or CPU time. A process without links is killed only after that evidence, and only if it cannot hand back.
- **Cost:** A process that spins on a busy machine is found later. One that stays in an uninterruptible sleep is left until `--timeout`.
- **Test:** `test_new_process_that_waits_for_a_core_is_not_killed`, `test_holder_that_waits_for_a_core_is_not_killed`.
