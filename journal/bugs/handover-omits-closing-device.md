# A handover during a device's close omitted its last drops

- **Found by:** a model's independent reading of the manual.
- **Symptom:** A `netns delete` was killed while the ToR closed the device, and `suvi restart` followed. The 100 frames that the device had dropped were in no counter.
- **Cause:** A [thread](container-exits-block-tor.md) reads the final counters, and the successor does not inherit a device that is closing. It recovers the count only of a device that is gone.
- **Fix:** The ToR offers its state only once no port is closing. It forwards meanwhile.
- **Cost:** `restart` and `apply` can wait for the kernel's RTNL lock, within their `--timeout`.
- **Test:** `test_frames_of_a_device_that_closes_during_a_handover_are_counted`.
