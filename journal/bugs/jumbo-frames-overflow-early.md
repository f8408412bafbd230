# A TAP port overflowed at 1,900 jumbo frames

- **Found by:** a model's independent test of host ports.
- **Symptom:** with `host_mtu` 9,000, a ToR pause of 1.3 s lost 1,550 of 3,500 datagrams.
- **Cause:** the port's queue was limited to 16 MiB, but it empties a device that holds 4,096 frames.
- **Fix:** it holds 4,096 frames of any `host_mtu`.
- **Cost:** a full queue of such frames takes 37 MB, and up to six times that if they are small.
- **Test:** `test_jumbo_frames_that_the_device_holds_during_a_pause_arrive`.
