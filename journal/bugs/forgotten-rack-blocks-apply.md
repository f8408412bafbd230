# `apply` waited for a rack that the switches on the way had forgotten

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** once the spines' machine had removed an unused rack, another machine's `apply` waited for `--timeout` and refused.
- **Cause:** the request to the rack had no path, but its links were up, so it counted as reachable.
- **Fix:** a path to a rack counts only through switches whose files have it.
- **Cost:** none.
- **Test:** `test_rack_that_a_transit_machine_has_forgotten_is_removed`.
