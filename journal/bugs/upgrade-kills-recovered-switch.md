# A failed upgrade killed a switch that the supervisor had recovered

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** The hosts' connections closed a second time, with their unread frames.
- **Cause:** The return to the previous program used the start for a dead switch, which kills a live one.
- **Fix:** A live switch returns by a handover.
- **Cost:** None.
- **Test:** `test_upgrade_stops_when_a_supervisor_restarts_a_replaced_switch`.
