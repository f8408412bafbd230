# A TAP port's capture showed zeros beyond `host_mtu`

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** 2,528 of a frame's 4,000 payload bytes were zero.
- **Cause:** a slot of the port's queue holds only the largest frame that the ToR forwards.
- **Fix:** the rest is kept on the heap. It is still zero if the frame waits through a restart.
- **Cost:** none for other frames.
- **Test:** `TapInputQueueTest.OversizedFrameKeepsItsBytes`.
