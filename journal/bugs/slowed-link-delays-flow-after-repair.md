# A briefly slowed link stopped a flow long after its repair

- **Found by:** a model's independent test of the core.
- **Symptom:** After 30 ms at 1 kbit/s, a flow delivered nothing for 12 s.
- **Cause:** A record leaves at once, with its transfer time in its stamp. The egress ToR held it, and its flow's retransmissions behind it, until that time.
- **Fix:** A record's transfer time on one link counts as at most 64 periods. The shaper still charges all its bytes.
- **Cost:** On a link so slow that one packet takes longer, packets arrive earlier than on a real wire, at the right rate.
- **Test:** `ImpairedLinkTest.BrieflySlowedLinkDoesNotStopItsFlowForLong`.
