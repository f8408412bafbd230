# A late repair of a very lossy link loses packets

- **Found by:** a model's independent test of links.
- **Symptom:** A rack's last other path is cut, and 4.7 s later a one-way cut heals or a killed switch restarts, with 95% loss on that link. With P = 50 ms, 8 of 17 runs lost about 60 packets. After 4 s, 0 of 24 did.
- **Cause:** A new session or a restart resets the link's silence, so that end sends no burst for a quarter of `hold_timeout`, and the other path expires during the handshake.
- **Fix:** None is merged. [Bursts on removed links](lossy-repair-stays-removed.md) have shortened the interval: before them, 4 of 4 runs with a one-way cut lost 240 to 350 packets.
- **Failed attempts:** Removing the limit of 8 unanswered periods changed nothing (520 of 1,000 packets lost in 100 simulated seeds), and broke two tests of one-way cuts. Bursts of four times the size lost 60 of 100 packets in 10 seeds, against 50, and overloaded a slow link.
- **Unmerged attempt:** Bursts from the first period without an echo lost 40 of those 1,000 packets. On real processes 0 of 12 runs lost packets, against 4 of 12. The unit tests and 400 campaign seeds passed. It adds bursts to every handshake, and their effect on the start of a large fabric is not measured.
- **Test:** `KnownIssueTest.OneWayCutThatHealsWithLossJustBeforeTheLastPathExpiresLosesNoPacket`.
- **Final fix:** The stream of [heartbeats](../heartbeat.md) needs no session, so a handshake or a restart does not interrupt it, and one answered heartbeat ends the removal. The test passes, in `LinkExpiryTest`.
