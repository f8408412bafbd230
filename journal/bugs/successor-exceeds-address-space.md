# A larger buffer crashed a ToR under an address space limit

- **Found by**: a model's independent test of operator commands.
- **Symptom**: `apply` rolled back, but the hosts' connections had closed, and 93 frames were lost.
- **Cause**: the successor mapped its packet pools only after the commit.
- **Fix**: it maps and unmaps them once before it asks for the state.
- **Cost**: a handover needs 16 MiB of spare address space.
- **Test**: `test_buffer_beyond_the_address_space_limit_closes_no_connection` in `tests/system/test_apply_resources.py`.
