# With little space, a TAP host's TCP stopped for good

- **Found by:** an independent tester, a model.
- **Symptom:** with 500 KB free, eight connections at 500 Mbit/s stopped after 17 s, with nothing in custody.
- **Cause:** a port stores a run only while custody has a slot for the largest run, and passes it on under the same condition. Small runs never used that slot, so its chunk was released as unused, and could not be allocated again.
- **Fix:** custody keeps one free slot for runs once it has had one, as it does for ordinary packets. Splitting stored runs would have needed an offset in the stored state.
- **Test:** `RunSlotStaysAvailableWhileTheMemoryCannotGrow`.
- **Cost:** 64 KB in a ToR that has carried a run.
