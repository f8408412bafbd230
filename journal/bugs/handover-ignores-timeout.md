# A large backlog or a slow machine made every handover time out

- **Found by:** an independent tester, a model.
- **Symptom:** With 4.4 million packets in custody, `restart --timeout 120s` failed with "the handover timed out 3 times".
- **Cause:** The owner waited a fixed 300 ms for the successor's check, which reads every record.
- **Fix:** The successor tries until its permit expires, at `--timeout`. After an attempt that was too slow, it asks for twice the time that it took, up to a third of `hold_timeout`. The first attempt keeps 300 ms, so a successor that hangs costs no more than before. The wait for the launcher, which was 10 s, follows `--timeout` too. An allowance for each packet would not have covered a slow machine.
- **Cost:** The ToR forwards nothing during the check, and forwards for as long between two attempts.
- **Test:** `test_handover_waits_for_a_successor_whose_check_is_slow`, `test_timeout_limits_the_wait_for_the_launcher`.
