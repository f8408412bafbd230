# A run read out of bounds after `apply` added a link

- **Found by:** the sanitizer build, in a test of a rack that `apply` adds during a run.
- **Symptom:** `suvi run` aborted there. Other builds used an arbitrary wire index.
- **Cause:** The last poll of the wires follows the change. It looked up a late echo of the new port in the starting topology.
- **Fix:** Echoes of ports that the starting topology lacks are skipped.
- **Cost:** None.
- **Test:** `test_run_counts_the_packets_of_a_rack_that_apply_adds`, with the sanitizer build.
