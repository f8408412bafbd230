# A switch that apply removed counted as an outage

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** After one spine had replaced another, `order` passed with 80 packets lost.
- **Cause:** Paths were computed in the topology of the run's start, with the link states of before the change.
- **Fix:** From a change of the topology on, only a ToR that does not run is an outage.
- **Cost:** A real partition that lasts `hold_timeout` after the change now fails the run: `KnownIssueTest.LongPartitionAfterATopologyChangeExcusesItsLosses`.
- **Test:** `ExpiredExcuseTest.OnlyTorsHaveOutagesAfterATopologyChange`.
