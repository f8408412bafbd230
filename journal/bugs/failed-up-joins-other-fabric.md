# An `up` that failed on used ports joined the fabric that had them

- **Found by**: a model's independent test of the operating environment.
- **Symptom**: while a ToR was dead, `up` of the same file in another run directory failed as it should, but the running fabric lost 571 of 7,443 accepted packets.
- **Cause**: `up` spawned every switch before it saw a bind error. One took the dead ToR's port, and its neighbors accepted it as that ToR without its state.
- **Fix**: `up` binds each local endpoint once before it starts any process, as `apply` does.
- **Cost**: one socket and one `bind` for each switch.
- **Test**: `test_up_that_fails_on_used_ports_sends_no_datagram` in `tests/system/test_start_conditions.py`.
