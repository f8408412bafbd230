# With under 2 MB free, one large frame stopped its port

- **Found by:** a model's independent tests of custody and of the environment.
- **Symptom:** A stream port accepted nothing after a frame of over 4,092 bytes. A TAP port's queue had two slots, so TCP fell to 0.6 Mbit/s. Nothing was logged.
- **Cause:** An idle port's input file had 4 KB, and could not grow into the reserved space.
- **Fix:** A stream port's file always holds the largest frame, and a TAP port's at least two TCP segments. A file that cannot grow is logged.
- **Cost:** 68 KB of tmpfs for each stream port and 160 KB for each TAP port, instead of 4 KB when idle. Both are within the 256 KB that `up` already asks for.
- **Test:** `test_jumbo_and_oversized_frames_pass_a_full_tmpfs`.
