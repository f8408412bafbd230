# A capture reported no missed frames after it had left out thousands

- **Found by**: a model's independent test of host ports.
- **Symptom**: "6696 packets captured, 0 frames missed" for 15,000 frames, when the reader was slower than the last burst.
- **Cause**: the count traveled only in the header of the next captured record, and the command abandoned its backlog when it stopped.
- **Fix**: the command ends the capture by a shutdown, and writes the backlog up to a final header with the count. If the switch dies or is paused, it prints "at least".
- **Cost**: the end of a capture takes as long as its backlog, or 5 s at a paused switch.
- **Test**: `test_slow_reader_gets_or_is_told_of_every_frame` in `tests/system/test_capture_limits.py`.
