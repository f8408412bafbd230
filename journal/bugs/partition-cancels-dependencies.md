# One partition cancelled every later dependency between two machines

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** After a partition from 0.5 s to 18 s, a flow started at 16 s although its `after` flow started at 22 s. Nothing said so.
- **Cause:** A silence of 14 s applied all awaited events of that machine, for good.
- **Fix:** Silence counts from the last scheduled repair. An event is presumed only when it is overdue by the silence timeout, from its earliest end
  by the flow file and the known ends. Polls go on, so the waiting resumes after a partition. The result counts and notes presumed dependencies.
- **Cost:** After a machine is destroyed, each step that depends on it takes a silence timeout. An unscheduled partition that outlasts an overdue flow
  still releases its dependents, since it cannot be told from a destroyed machine.
- **Test:** `RemoteProgressTest`, `test_dependency_waits_for_a_scheduled_repair`.
- **Why the rest stays:** Up to any deadline, a partition and a destroyed machine give the survivors the same input. Waiting hangs every run that loses a
  machine, and not starting the dependents drops their traffic, which the docs promise. A timeout of one flow is the same choice, so a flow that completes
  after it now counts as presumed: `FlowThatCompletesAfterItsTimeoutCountsAsPresumed`.
  [Asking the ToRs](run-ends-while-tors-hold-packets.md) covers every delay in which they hold the packets. In a partition they give them up after
  `hold_timeout`, exactly as for a destroyed machine.
- **Failed attempts:** Never presuming an event passes `DependencyOutlastsALongUnscheduledPartition`, and hangs the run in `ASilentMachineDoesNotHangTheOthers`.
  Presuming after 64 silence timeouts passes it too, but only moves the limit, and makes every run that loses a machine wait 15 minutes. That test and
  `SilenceTimeoutsOfDependentStepsDoNotAddUp` then fail.
