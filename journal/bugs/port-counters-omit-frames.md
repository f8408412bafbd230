# `sent_frames` and `accepted_bytes` were too low

- **Found by**: a model's independent test of clients and connectors.
- **Symptom**: a host sent 8,051 frames, and `sent_frames` was about 5,400. Packets dropped at once were in `accepted`, but not in `accepted_bytes`.
- **Cause**: only the core counted a host's frames, and it never sees those that a port refuses. Its early drops did not count bytes.
- **Fix**: a port's commit of a refusal also counts the frames, and the bytes of an overflow, for its host. A packet and its bytes are counted in one place.
- **Cost**: two more counters for each host port.
- **Test**: `tests/system/test_port_counters.py`, and `CountsTheFramesAndBytesOfAnOverflow` in `tests/unit/daemon/tap_overflow_counters_test.cc`.
