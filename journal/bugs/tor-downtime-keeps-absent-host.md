# Repeated downtime of a ToR kept its absent host from being given up

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** A host never connected, and its ToR was dead for 0.8 s after every 4 s. Nothing was given up, and the sender's flow to a healthy rack stopped for 21 s.
- **Cause:** Each long gap between reports restarted the count of the host's absence.
- **Fix:** None; open.
- **Failed attempts:** Subtracting the gaps added up two absences around a cut, during which the host was connected, and lost its 200 packets (`OutageBacklogTest.AbsencesAroundATimeWithoutReportsAreNotAdded`). The report would have to carry the time connected.
- **Test:** `KnownIssueTest.AbsentHostOfATorWithRepeatedDowntimeIsGivenUp`.
