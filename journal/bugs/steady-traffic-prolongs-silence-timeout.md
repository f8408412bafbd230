# Steady traffic prolongs the silence timeout of another flow

- **Found by:** a model's review of the fix for [overlapping pings](run-ends-while-tors-hold-packets.md).
- **Symptom:** A flow to a stopped remote `run` ended after 23.8 s instead of 4.6 s, and its dependent started that late, because its host sent a healthy flow for 20 s.
- **Cause:** The host's port always has a packet in custody. Its counters do not show whether that is an old one, so no silence counts.
- **Fix:** The ToR records [which pairs of a port and a destination it holds](../custody-status.md).
- **Failed attempts:** Waiting only if the counters prove an old packet. The flow ends in time, but steady traffic then hides a packet that is held, and its
  dependents start early (`RepliesAndSteadyTrafficHideNoPacketThatIsHeld`). A wrong result is worse than a bounded delay.
- **Test:** `CustodyReaderTest.SteadyTrafficDoesNotProlongTheSilenceTimeoutOfAnotherFlow`.
