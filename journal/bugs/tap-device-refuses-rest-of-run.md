# The rest of a run was lost when its TAP device went down

- **Symptom:** A run is written to a TAP device packet by packet. If the device went down in between, the rest was counted as `unread` and lost, where single packets would have been held.
- **Cause:** A run has one sequence, so it is either resolved or written again as a whole.
- **Fix:** `FrameCoalescer` keeps the rest in memory, and writes it before any other frame once the device is up, to its current address.
- **Rejected design:** Leaving the run unresolved and storing how far it got. The only stored copy is in the read buffer, which the next read of any port overwrites, so that needs another state format.
- **Cost:** The rest is still lost if the ToR restarts while the device is down. So it is counted as `unread` at once, which is an upper bound.
- **Test:** `PortKillTest.RestOfARunThatATapDeviceRefusesPrecedesItsLaterFrames`. No test takes a real device down within a run.
