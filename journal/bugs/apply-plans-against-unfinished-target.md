# After a killed `apply`, the next one planned against a file that had never been in force

- **Found by:** an independent tester, a model.
- **Symptom:** The repeated command found no move pending, and fenced ToRs whose hosts had connected meanwhile: 1,602 of 1,948 packets were dropped. After a killed addition of `network6`, the previous file was refused.
- **Cause:** The killed command had stored its target, and all but the check of removed links compared with that. A rollback also returned to it, and would have left its unchecked moves for the next generation to publish.
- **Fix:** Plans, checks and rollbacks start from the last finished topology. A move is pending until the map has it. The stored target only adds its own hosts to the checks. After any handovers, `apply` also asks the moved ToRs once more for hosts.
- **Test:** `test_repeated_apply_checks_the_moves_again`, `test_previous_file_follows_a_killed_addition_of_ipv6` and `test_host_that_returns_during_the_handovers_ends_the_move`.
