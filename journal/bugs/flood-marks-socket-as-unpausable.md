# A flood of many flows made a socket of an existing device lose

- **Found by:** an independent tester, a model, in [the fix that pauses such devices](existing-tap-device-is-never-paused.md), before its release.
- **Symptom:** beside forwarded UDP to 20,000 ports, a blocking socket lost 24 to 766 of 8,000 datagrams.
- **Cause:** the last packet of a flow slot decided whether all its frames could be dropped.
- **Fix:** only a socket's packet writes the slot, with its position. Frames are kept while the ToR has not read that far, so a collision can only keep a frame of the flood.
- **Test:** `FloodOfManyFlowsLeavesASocketsFrameOfAUsersDevicePausable`.
- **Cost:** 64 KB more in each device's map.
