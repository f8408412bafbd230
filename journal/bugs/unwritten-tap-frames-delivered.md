# Frames that a TAP device never took counted as delivered

- **Found by:** a model's independent test of host ports.
- **Symptom:** a host deleted its device while it received TCP. Up to 111 frames counted as `delivered` and later also as `in_doubt`, and `suvi restart` refused.
- **Cause:** the port joined the segments of interleaved flows, and so wrote out of order. After a failed write it could report only a count, so it claimed the skipped frames and kept copies outside custody.
- **Fix:** the core makes each TCP flow's ready frames adjacent, and the port joins only adjacent frames. What it has written is always a prefix, and the rest stays in custody.
- **Cost:** one more pass over the staged frames of a TAP port.
- **Test:** `FrameCoalescerTest.ReportsOnlyFramesThatTheDeviceTook`.
