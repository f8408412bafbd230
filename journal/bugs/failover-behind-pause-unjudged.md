# `failover` did not judge sends to a hop behind an unplanned pause

- **Found by:** a model's reading of the checker's journal.
- **Symptom:** A switch could keep sending to a live hop whose own next hops had all stalled, and the verdict did not fail.
- **Cause:** Only logged faults made a live hop invalid.
- **Fix:** A second failover monitor runs on the logged faults plus the switches of its machine that have not served their wires for 10 periods. Such
  a pause is no excuse of delay for its own news. It also cuts the wires that have been silent from other machines for 10 periods; the merge
  judges such a send if that machine recorded the pause. If neither the paused switch nor a neighbor is on the sender's machine, nothing there
  shows the pause. So each machine stores when its wires to other machines carried data for each rack, and the merge compares that with the pauses.
  Two clocks may differ by 250 ms, so this misses the first and last 250 ms of a pause. It also misses bursts of under 250 ms, which are not
  stored because their number has no bound.
- **Second attempt:** Those cases no longer pass. One entry for each wire and rack spans all short bursts, and the merge searches again as if the clocks
  agreed. A send that can be late then makes the verdict `not_exercised`. A `fail` needs the offset between the clocks, which no evidence has.
  A late send that only the delays at a destroyed machine could excuse passed too, and is now `not_exercised` (`DestroyedMachineTest`).
- **Failed attempts:** Dropping the margin changes nothing, since the 300 ms of the test's sends are stored as a short burst. Failing every undecided send finds
  them, but also fails timely sends beside a clock that is 200 ms behind (`ClockOffsetMakesNoTimelySendLate`): the two runs leave the same times.
- **Third attempt:** The hosts' packets carry their send times, and none arrives before it is sent. So the least delay from one machine to another bounds their offset on one side, and the reverse flow on the other. The merge uses that bound, plus
  1,000 ppm of the run for drift, as its margin. It also judges the first and the last send of the short bursts, whose times it has.
- **Limit:** Without such flows, a late send and a timely one beside a slow clock leave the same evidence, so the merge cannot tell them apart. The verdict is then `not_exercised`, never `pass`. Timestamped pings between the machines' hosts would give both bounds, and were not built. The switches' own timestamps could measure
  the offset on every link, but a verdict must not rest on the party that it judges.
- **Cost:** One search of the graph whenever the set of stalled switches changes. Each rack's last send on each wire to another machine is read every 10
  periods, and takes about 70 bytes of evidence for each burst.
- **Test:** `HiddenViolationTest.Sends*Behind*`, `BrieflyLateSendsToARemoteHopBehindPausesAreJudged`, `ClockOffsetMakesNoTimelySendLate`.
