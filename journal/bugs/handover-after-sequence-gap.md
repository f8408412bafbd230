# A handover after a sequence gap delivered a packet twice

- **Found by:** models' independent tests of custody, operations and host ports.
- **Symptom:** `suvi restart` of a ToR while a restarted sender's first packet waited at a blocked port. After the next start the host got that packet again. The successor also took 16 to 32 bytes for each skipped sequence: 8.4 GB and a stall of 12.6 s in one run.
- **Cause:** the delivery log follows `base` only with a write. The successor restored the old cumulative sequence, and released the waiting packet far beyond the window. Its distance was then truncated to 16 bits, so the log marked another sequence as written.
- **Fix:** `Egress::RestoreStagedPacket` first advances `base` to a window below the packet, which the format of a data record guarantees. The resequencer refuses to grow beyond a window.
- **Cost:** none.
- **Test:** `SequenceGapTest.FrameThatASuccessorFinishesIsNotWrittenAgain`.
