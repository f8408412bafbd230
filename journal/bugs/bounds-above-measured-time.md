# Lower bounds exceeded the measured time

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** After a `set-rate` above the configured rate, a job of 1.7 s had a bound of 16.5 s. A flow on a quick detour took an eighth of its
  ideal time.
- **Cause:** The ideal time came from the topology alone, on the paths with the fewest links.
- **Fix:** Each link counts at its best rate and delay of the run, and with a fault or drain all paths count. A repair adds capacity from when it
  began.
- **Cost:** The bound is looser for flows outside the faster interval.
- **Test:** `test_bounds_hold_on_a_path_that_a_fault_makes_faster`.
