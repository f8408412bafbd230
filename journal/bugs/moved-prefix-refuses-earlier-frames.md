# Frames sent before their prefix moved were refused

- **Found by**: a model's independent test of host ports.
- **Symptom**: about 70 of 1,000 frames counted as `invalid_source`, although all writes had returned before `apply`.
- **Cause**: they waited in the port under backpressure, and the successor checked them against its own prefixes.
- **Fix**: `apply` first waits until each port that loses an address has read the input that it had at that time.
- **Cost**: a port that stays blocked for `--timeout` makes `apply` refuse.
- **Test**: `test_only_frames_sent_before_a_prefix_moved_are_accepted` in `tests/system/test_apply_resources.py`.
- **Later:** the ToR [notes where each port's input ends](../prefix-moves.md), and `apply` neither waits for it nor refuses.
