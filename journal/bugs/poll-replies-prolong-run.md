# Replies to a third machine's polls prolonged a run

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** With one machine's `run` stopped and a third one healthy, a run took 76 to 80 s instead of 11.
- **Cause:** A host's replies counted as traffic, beside which its overlapping pings [pass for a held packet](run-ends-while-tors-hold-packets.md).
- **Fix:** Replies to polls and pings do not count.
- **Cost:** Not measured.
- **Test:** `CustodyReaderTest.RepliesToPollsAndPingsDoNotProlongARun`, `RepliesAndSteadyTrafficHideNoPacketThatIsHeld`.
- **Since 0.5.0:** [The ToR records what it holds](../custody-status.md), and the rules that inferred it are gone.
