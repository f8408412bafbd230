# A returning rack's backlog delayed healthy flows of the class in which it drained

- **Found by:** an independent tester, a model.
- **Symptom:** Three hosts sent training traffic to a rack that was paused for 3 s. Afterwards 36% of an unmarked flow's packets to a healthy rack took over 10 probe periods, on uplinks that were 63% full. Bulk flows suffered likewise beside a bulk or default backlog.
- **Cause:** A backlog [drains one class lower](uplink-turns-delay-other-racks.md), and bulk's in its own. There each of its channels took equal turns with that class's healthy ones.
- **Open. A fix that was undone** (0c6d4b10): at the ingress ToR, backlogs get the room that the other channels of that class leave. In every eighth period they take equal turns, so that a saturated class cannot starve them.
- **Options:** A fifth class for backlogs would also reach the transit queues and the host ports, but changes the wire format, and would put training's backlog below storage traffic. It was not built.
- **Why it was undone:** A tester of the fix, a model, paused a ToR for 3 s beside one bulk flow that filled the uplink. The backlog of an unmarked flow of 30 Mbit/s then got 17 Mbit/s for 18 s, and its delay grew to 10 s. Without the fix it got 48 Mbit/s at once. A backlog that still receives packets needs at least its arrival rate.
- **Test:** `KnownIssueTest.TrainingBacklogDelaysNoDefaultFlowToAnotherRack`.
