# A ToR's own stall dropped packets for a host that had returned

- **Found by:** models' independent tests of custody and of overload. A model's review found the variant with a rack.
- **Symptom:** a host returned after over `hold_timeout`, and a sender's ToR paused for 0.5 s. All packets that it had accepted for the connected host were dropped as `host_disconnected`.
- **Cause:** `GiveUpTimer::HandleStall` added the stall to the end of the host's failure, which is also the cutoff for packets. A stall also used up the short wait that packets get for a rack that may just have returned.
- **Fix:** a stall moves only the start of a failure that has not expired. After a stall, the cutoff of an expired route stays until the ToR has run for that wait.
- **Cost:** none.
- **Test:** `GiveUpEvidenceTest.OwnStallDropsNothingForAHostThatHasReturned` and `OwnStallDoesNotShortenTheWaitForAReturnedRack`.
