# The last-path check misjudged lossy links

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: `drain` sometimes left a rack only a link that lost 95%, and always refused one of two links that lost 45%.
- **Cause**: a local link that was up counted as working unless its grade was exactly lossy, and one good sample in a second of polls passed the check.
- **Fix**: any worse grade counts as lossy, as does a degraded link whose grade the command's own drain hides. A path that was missing must last for a dead interval.
- **Cost**: a refusal takes a dead interval longer.
- **Test**: `test_link_that_loses_nearly_everything_is_no_path` and `test_one_of_two_equally_lossy_links_can_be_drained` in `tests/system/test_maintenance_beside_failures.py`.
