# Lower bounds ignored the capacity that `apply` added during a run

- **Found by:** a model's independent test of result figures.
- **Symptom:** After `apply` raised the uplinks from 2 to 50 Mbit/s, a job of 3.1 s had a lower bound of 20.6 s, and its flow a slowdown of 0.15.
- **Cause:** The bounds used the starting topology and the fault log.
- **Fix:** The run notes when a link is added, or a link or host port gets faster. A job that ends later has no bound, and a flow's counts only a host link at its highest rate.
- **Failed attempts:** Not built: the least of each topology's bound is no bound, since one cut can drain under each. An empty `ideal_fct_s` would break programs that read the column.
- **Cost:** Those flows' slowdowns are too high. A machine sees only its own `apply`.
- **Test:** `test_bounds_hold_after_apply_raises_link_rates`.
