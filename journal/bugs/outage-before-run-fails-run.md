# An outage that began before a run failed it

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** A run that restarted a long-dead ToR at 1 s failed `order` and `accounting` for 209 rightly dropped packets.
- **Cause:** A fault that preceded the run was dated at time zero, so the outage seemed to last 1 s.
- **Fix:** The evidence has the time since the switch's last batch or the link's last echo.
- **Cost:** None.
- **Test:** `OutageEvidenceTest.OutageBeforeTheRunCounts`.
- **Since the holders:** A dead ToR's sockets keep the frames of the previous run, and the next run failed with "hosts sent 6046 packets, but the ToRs accepted 6062". What a ToR that was stopped at the start accepts beyond its hosts' packets now counts
  as held at the start. Counting those frames through the holders would race with the ToR's start, and miss a paused ToR. The test is `OnlyATorThatWasStoppedAtTheStartCanAcceptEarlierFrames`.
- **That count is only a lower bound.** If the ToR is stopped again at the end, the frames that it leaves unread offset the earlier ones, and `accounting` failed with "the ToRs confirmed 22 packets, but hosts received only 2". Of 54 pairs of a killed run and a second one,
  on real processes, the 2 in which both happened on the same port failed. The error is at most the number of the run's packets that never arrived. A failure of `order` or `accounting` that the upper bound removes is now `not_exercised`.
  An exact count needs each port to record the accepted packets at which a client's frames begin; that was not built. The tests are `EarlierFramesBesideUnreadOnesAreUndecided` and `test_frames_of_an_earlier_run_break_no_promise_beside_unread_ones`.
- **A second fault that this showed:** a `resume` between the first reading and the start was sorted before the pause, so the ToR counted as paused throughout, and could leave any number of frames unread. `PauseThatEndedBeforeTheStart` now depends on the order.
- **A third:** behind an earlier run's backlog on 300 kbit/s links, hashed packets left their queue 62 periods after a restart, no balanced one was sampled, and `fallback` failed. The last rise of the switch's count of hashed packets
  now bounds the time of the choice. The test is `CounterAloneLeavesQueuedPacketsUndecided`.
