# A delayed report released new packets to a dead rack

- **Found by:** a model's independent test of custody.
- **Symptom:** a report waited out a 2 s pause, during which its sender died. All 100 packets that were sent 100 P after the death were transmitted, and lost when the rack started empty.
- **Cause:** any acknowledgment counted as recent for 5 P from its arrival, plus its own age without a bound.
- **Fix:** an answer is dated by the record that it echoes. It covers only packets that were accepted within 5 P and two usual round trips of that record.
- **Failed attempts:** ignoring the first late answer cost slow machines a second round trip for a lone packet.
- **Cost:** while every path is far slower than its estimated round trip, each packet waits for the answer to a later record.
- **Test:** `DelayedReportTest.ReleasesNoPacketForARackThatHasDiedSince`.
