# `failover` did not judge sends to a hop behind an unplanned pause

- **Found by:** a model's reading of the checker's journal.
- **Symptom:** A switch could keep sending to a live hop whose own next hops had all stalled, and the verdict did not fail.
- **Cause:** Only logged faults made a live hop invalid.
- **Fix:** A second failover monitor runs on the logged faults plus the switches of its machine that have not served their wires for 10 periods. Such
  a pause is no excuse of delay for its own news. It also cuts the wires that have been silent from other machines for 10 periods; the merge
  judges such a send if that machine recorded the pause. Still open: if neither the paused switch nor a neighbor is on the sender's machine, nothing there
  shows the pause. Judging that needs the time of every send on every wire between machines.
- **Cost:** One search of the graph whenever the set of stalled switches changes.
- **Test:** `HiddenViolationTest.SendsToAHopBehind*`; `KnownIssueTest.SendsToARemoteHopBehindPausesAreJudged` shows the rest.
