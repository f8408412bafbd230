# During `apply`, links showed each other's values

- **Found by**: a model's independent test of operator commands.
- **Symptom**: `stats` and the exporter gave rates and counters under the wrong name. `trace`, `top` and `show` ended with a range error.
- **Cause**: the stored topology changes first, but a switch keeps its port numbers until its turn. The commands indexed its ports by the topology's.
- **Fix**: they map between ports and neighbors by the labels in the switch's state file.
- **Cost**: none.
- **Test**: `test_commands_name_the_right_links_during_apply` in `tests/system/test_apply_state.py`.
