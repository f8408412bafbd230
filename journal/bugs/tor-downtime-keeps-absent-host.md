# Repeated downtime of a ToR kept its absent host from being given up

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** A host never connected, and its ToR was dead for 0.8 s after every 4 s. Nothing was given up, and the sender's flow to a healthy rack stopped for 21 s.
- **Cause:** Each long gap between reports restarted the count of the host's absence.
- **Fix:** A report for a disconnected host carries the port's count of connections, which outlives the process. If it is the same after a gap, only the gap is subtracted.
- **Failed attempts:** Subtracting the gaps added up two absences around a cut, during which the host was connected, and lost its 200 packets (`OutageBacklogTest.AbsencesAroundATimeWithoutReportsAreNotAdded`).
- **Cost:** A byte or more in such a report. A connection during the gap still restarts the count.
- **Test:** `BacklogTest.AbsentHostOfATorWithRepeatedDowntimeIsGivenUp`, `OutageBacklogTest.DowntimeOfItsTorIsNoAbsence`.
