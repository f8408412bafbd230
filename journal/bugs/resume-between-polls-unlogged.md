# A switch that was stopped at the start stayed paused in the fault log

- **Found by:** a model's test of `balance` with SIGSTOP and SIGCONT on all switches.
- **Symptom:** `failover` failed with "failed at 0.000000 s" in 6 of 6 runs.
- **Cause:** The verdict was wrong, not the switch. A resume was logged only if one poll saw the process stopped and the next saw it running. That
  missed a resume before the first poll, and one that a second stop followed within the 20 ms between polls.
- **Fix:** The polls continue from the state that the run began with. A batch of the switch between two polls that both saw it stopped is logged as a
  resume and a pause. The same test then passed 10 of 10 runs.
- **Cost:** None.
- **Test:** `test_switch_that_runs_between_two_polls_is_logged_as_resumed`.
