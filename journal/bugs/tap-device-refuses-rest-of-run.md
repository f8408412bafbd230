# The rest of a run was lost when its TAP device went down

- **Symptom:** A run is written to a TAP device packet by packet. If the device went down in between, the rest was counted as `unread` and lost, where single packets would have been held.
- **Cause:** A run has one sequence, so it is either resolved or written again as a whole.
- **Fix:** `FrameCoalescer` keeps the rest in memory, and writes it before any other frame once the device is up, to its current address.
- **Rejected design:** Leaving the run unresolved and storing how far it got. The only stored copy is in the read buffer, which the next read of any port overwrites, so that needs another state format.
- **Across a restart:** The rest was at first kept only in memory, and so was lost if the ToR restarted while the device was down. `KeptFrames` now writes it to a file of the port. It needs no stored offset: the device gets nothing else before these frames, so its own write count tells how many it has.
- **Cost:** The rest counts as `unread` at once, because the device may never return. On a full file system it stays only in memory.
- **Tests:** `PortKillTest.RestOfARunThatATapDeviceRefusesPrecedesItsLaterFrames`, with and without restarts, and `RestOfARunIsNotWrittenToAnotherTapDevice`. No test takes a real device down within a run.
