# Replaced switches starved the others on a packed core

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: with 72 busy switches on one core, `apply` stalled 16 of them, and 84,297 packets were given up.
- **Cause**: packed switches share one session, but each replaced process got its own, and so as much CPU time as all remaining ones together. This is the likely cause; it was not isolated.
- **Fix**: in a packed fabric, the launcher and all that it starts stay in the session of `up`.
- **Cost**: a launcher or supervisor that was started again has a second session.
- **Test**: `tests/system/test_packed_sessions.py`.
