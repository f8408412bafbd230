# A drain and one failure failed a correct run

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** With one aggregation switch drained and the other dead for over `hold_timeout`, rightly dropped packets failed `order` and
  `accounting`.
- **Cause:** The outages were computed from the faults alone.
- **Fix:** Drains are replayed with the faults. The evidence tells a drained link from a drained switch, whose own rack stays reachable.
- **Cost:** None.
- **Test:** `OutageEvidenceTest`.
