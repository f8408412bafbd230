# A changed link delay restarted every switch

- **Found by:** an independent tester, a model.
- **Symptom:** With `probe_period: 10ms`, a delay from 15 to 12 ms needed a handover of each switch. 0.5.0 updated them in place.
- **Cause:** [`apply` resolves `auto` again](apply-keeps-auto-values.md), `max_probe_period` follows the slowest link, and a process read it only at its start.
- **Fix:** A running switch takes the new `max_probe_period`, and shortens a fallback that exceeds it.
- **Cost:** None.
- **Test:** `test_max_probe_period_follows_a_delay_in_place` and `ProbePacerTest.FallbackFollowsAChangedMaximum`.
