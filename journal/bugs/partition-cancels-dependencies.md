# One partition cancelled every later dependency between two machines

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** After a partition from 0.5 s to 18 s, a flow started at 16 s although its `after` flow started at 22 s. Nothing said so.
- **Cause:** A silence of 14 s applied all awaited events of that machine, for good.
- **Fix:** Silence counts from the last scheduled repair. An event is presumed only when it is overdue by the silence timeout, from its earliest end
  by the flow file and the known ends. Polls go on, so the waiting resumes after a partition. The result counts and notes presumed dependencies.
- **Cost:** After a machine is destroyed, each step that depends on it takes a silence timeout. An unscheduled partition that outlasts an overdue flow
  still releases its dependents, since it cannot be told from a destroyed machine.
- **Test:** `RemoteProgressTest`, `test_dependency_waits_for_a_scheduled_repair`.
- **Why the rest stayed:** Up to any deadline, a partition and a destroyed machine give the survivors the same input. Waiting hangs every run that loses a
  machine, and not starting the dependents drops their traffic, which the docs promise. A timeout of one flow is the same choice, so a flow that completes
  after it now counts as presumed: `FlowThatCompletesAfterItsTimeoutCountsAsPresumed`.
  [Asking the ToRs](run-ends-while-tors-hold-packets.md) covers every delay in which they hold the packets. In a partition they give them up after
  `hold_timeout`, exactly as for a destroyed machine.
- **Failed attempts:** Never presuming an event passes `DependencyOutlastsALongUnscheduledPartition`, and hangs the run in `ASilentMachineDoesNotHangTheOthers`.
  Presuming after 64 silence timeouts passes it too, but only moves the limit, and makes every run that loses a machine wait 15 minutes. That test and
  `SilenceTimeoutsOfDependentStepsDoNotAddUp` then fail.
- **Second fix:** Waiting and starting were not the only choices. After two silence timeouts, an overdue event is *cancelled*, and the flows that depend on it stay `not_started`. The cancellation travels in the same log as an
  end, so a third machine cannot wait for a flow that never starts. No start rests on a guess, and no run hangs. The ends that were known or presumed no longer enter the earliest ends, which removes that table.
- **Its cost:** After a machine is destroyed, the survivors no longer run the later steps of a job that needed it, as in a real job. An unscheduled partition of over 28 s, at the default settings, ends such a job too.
  A run with dependencies waits two timeouts for a destroyed machine instead of one.
- **Rejected:** A revocable cancellation, which would resume the job after a longer partition. Each machine knows only its own silent peers, so two healthy ones can wait for each other's blocked flows for ever unless they publish it.
- **Test:** `LongUnscheduledPartitionStartsNoDependentFlow`, `CancellationReachesTheDependentsOnOtherMachines`.
