# After a killed `apply`, a later file was refused for a last path

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: an `apply` that added a switch was killed. The next file kept only the paths through that switch, and was always refused.
- **Cause**: all of its removals were checked in the topology from before the killed command.
- **Fix**: that topology serves only for the links that the killed command was removing. A file that restores one of those still gets the stricter check.
- **Cost**: none.
- **Test**: `test_links_that_a_killed_apply_has_added_count_as_paths`.
