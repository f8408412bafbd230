# Silence timeouts added up over dependent steps

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** After a machine was destroyed, the survivor's run waited 15 s more for each step: 136 s for 8 steps.
- **Cause:** Each presumed end was the base of the next step's earliest end.
- **Fix:** After two timeouts of silence, the earliest ends follow from the flow file alone. 20 steps take 44 s. Dropping only the timeout of each step was not enough, since each still took a poll round.
- **Cost:** An unscheduled partition of over two timeouts releases every dependency that is overdue by the flow file. The result counts them.
- **Test:** `RemoteProgressTest.SilenceTimeoutsOfDependentStepsDoNotAddUp`.
- **Since 0.5.0:** Those steps [are cancelled](partition-cancels-dependencies.md), all at once.
