# A few waiting packets kept the custody file of a whole backlog

- **Found by:** a model's independent test of custody.
- **Symptom:** 300 packets for a slow reader were accepted at the peak of a 55 MB backlog. 30 s after that was given up, the file still had 62 MB.
- **Cause:** `SlotPool` released only the chunks above the highest slot in use.
- **Fix:** it unlinks empty chunks anywhere in their stack, and fills such gaps first when it grows. The file's format is the same.
- **Cost:** none. The process's 128 bytes for each packet of the backlog still stay until the last packet has left.
- **Test:** `CustodyTest.EmptyChunksBelowAPacketAreReturnedAndReused`.
