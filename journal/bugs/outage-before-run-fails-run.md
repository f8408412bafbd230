# An outage that began before a run failed it

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** A run that restarted a long-dead ToR at 1 s failed `order` and `accounting` for 209 rightly dropped packets.
- **Cause:** A fault that preceded the run was dated at time zero, so the outage seemed to last 1 s.
- **Fix:** The evidence has the time since the switch's last batch or the link's last echo.
- **Cost:** None.
- **Test:** `OutageEvidenceTest.OutageBeforeTheRunCounts`.
- **Since the holders:** A dead ToR's sockets keep the frames of the previous run, and the next run failed with "hosts sent 6046 packets, but the ToRs accepted 6062". What a ToR that was stopped at the start accepts beyond its hosts' packets now counts
  as held at the start. Counting those frames through the holders would race with the ToR's start, and miss a paused ToR. The test is `OnlyATorThatWasStoppedAtTheStartCanAcceptEarlierFrames`.
