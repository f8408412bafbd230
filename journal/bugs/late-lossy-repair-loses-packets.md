# A late repair of a very lossy link loses packets

- **Found by:** a model's independent test of links.
- **Symptom:** A rack's last other path is cut, and 4.7 s later a one-way cut heals or a killed switch restarts, with 95% loss on that link. With P = 50 ms, 8 of 17 runs lost about 60 packets. After 4 s, 0 of 24 did.
- **Cause:** Probably, from the code: the end that heard the one-way cut has used up its 8 unanswered periods, so only an answer returns the link, and the other path expires first. A restarted switch sends no burst for a quarter of `hold_timeout`.
- **Fix:** None, and none was tried. [Bursts on removed links](lossy-repair-stays-removed.md) have shortened the interval: before them, 4 of 4 runs with a one-way cut lost 240 to 350 packets.
- **Test:** `KnownIssueTest.OneWayCutThatHealsWithLossJustBeforeTheLastPathExpiresLosesNoPacket`.
