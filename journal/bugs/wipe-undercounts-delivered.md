# A wipe during a write left received packets out of `delivered`

- **Found by:** a model's independent test of the core.
- **Symptom:** after 250 wipes of a busy ToR, its hosts had received 21 to 52 packets more than `delivered`.
- **Cause:** the next start counts an interrupted write from its list of frames, which was only in the deleted custody file.
- **Fix:** `SWITCH.state` has the frames' sizes too, and a start without stored state counts from those.
- **Cost:** four bytes stored for each written frame.
- **Test:** `CustodyTest.InterruptedWriteIsCountedOnceThoughTheMemoryIsLost`.
