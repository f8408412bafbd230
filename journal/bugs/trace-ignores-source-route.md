# `suvi trace` showed a wrong path on a detour

- **Found by:** a model's independent test of operations.
- **Symptom:** Up to 7 of 8 traces named links that carried no packet of the flow.
- **Cause:** The command asked each switch for its own choice, but switches follow the source route that the first one writes.
- **Fix:** `explain_hop` returns the source route that the switch would write, and the command follows it.
- **Cost:** None.
- **Test:** `tests/system/test_trace_detour.py`.
