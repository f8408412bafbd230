# A busy gateway namespace made `apply` refuse a new prefix

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: exit status 3 after 30 s, "has unread frames".
- **Cause**: `apply` waited for the old owner's TAP port to become empty, which one under backpressure never does.
- **Fix**: it also goes on after twice `hold_timeout`, which no queued frame outlasts.
- **Cost**: such an `apply` waits that long twice.
- **Test**: `tests/system/test_busy_gateway.py`.
- **Later:** the ToR [notes where each port's input ends](../prefix-moves.md), and `apply` neither waits for it nor refuses.
