# A command ended one of 16 captures

- **Found by**: a model's independent test of clients and connectors.
- **Symptom**: with 16 captures on a ToR, `suvi show queues` ended the oldest.
- **Cause**: captures shared the 16 control connections of a switch, and a new client replaces the oldest.
- **Fix**: a capture is never replaced. A switch serves 192 beside its other connections, or 12 among them if its descriptor limit is below 1,024, and refuses the next.
- **Cost**: each capture may hold a backlog of 4 MB.
- **Test**: `test_no_command_ends_a_capture` in `tests/system/test_capture_limits.py`.
