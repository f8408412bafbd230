# At a high load, a returning rack's backlog delays other racks' flows (partly open)

- **Found by:** `bench/fault_isolation.py`, and a model's independent reading of the manual.
- **Symptom:** On `small` at 95% load, a ToR's pause of 4.5 s delays flows between other racks by up to 282 ms, or 56 P. The promise is 10 P. Nothing is lost. In a simulation of six racks, a pause of 200 P delays their completion by 1 P at 70% load, 34 P at 90% and 54 P at 95%.
- **Cause:** The backlog shares links with those flows, and headers leave those links about 2% at 95% load. What it takes from a flow comes back as a burst, which drains only at that spare rate; see [admission.md](../admission.md).
- **Fix:** Most of it was not the backlog for the rack, but that of the rack's own hosts, which send at their line rate once it returns. Both now wait [one class lower](../classes-at-the-edge.md#backlogs). At first that lasted for four times the outage, although a backlog needs 19 times at 95% load. It now lasts [while packets still wait](../backlog-duration.md).
- **Failed attempts:** A backlog that restarts at four packets, and yields to queues for longer, reduced the delay from 2.7 s to these figures.
- **Test:** `FaultIsolationTest.BacklogDelaysNoUnaffectedFlowOnNearlyFullLinks` and `FaultIsolationTest.LongLastingBacklogDelaysNoUnaffectedFlow`. Expected failure, beyond 20 times the outage: `BacklogThatOutlastsItsLowerClassDelaysNoUnaffectedFlow`.
