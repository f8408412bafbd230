# The report credited all waits of a kind to one site

- **Found by:** an independent tester, a model, in a browser.
- **Symptom:** A job had "304 ms fabric link: tor-2-3:agg-2-3 was full", but that link carried 217 ms of traffic in the whole run. A simulation without batches named batches as a cause.
- **Cause:** A part sums all sites of its kind, and named the largest as if it were the only one. The text for waits that were not sampled guessed their cause.
- **Fix:** The part states the named site's share, and the guess is gone.
- **Test:** `test_link_is_credited_only_with_its_own_waits`, `test_simulation_without_batches_names_no_batches`.
