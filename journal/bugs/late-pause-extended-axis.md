# A pause after the traffic extended the time axis

- **Found by:** a model's independent test of the report page.
- **Symptom:** The axis was four times as long as the traffic.
- **Cause:** It ended after the last incident of any kind.
- **Fix:** Unplanned pauses do not extend it. Nor do the `pause` and `resume` that the fault log has for a SIGSTOP from outside, which the first fix missed. They stay in the table.
- **Cost:** None.
- **Test:** `test_unplanned_pause_after_the_traffic_does_not_extend_the_axis`, `test_only_a_scheduled_pause_after_the_traffic_extends_the_axis`.
