# An upgrade went on while the switches that it had replaced died

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: with a program that dies 0.2 s after its start, `apply` exited with 0 and left all 10 switches dead.
- **Cause**: neither `apply` nor `restart` looked at a switch again after its own watch.
- **Fix**: after each replacement, they check all earlier ones. `apply` then rolls back, and `restart` stops and starts the dead ones' previous program.
- **Cost**: an unrelated crash of a replaced switch also stops the command.
- **Test**: `test_upgrade_stops_when_a_replaced_switch_dies` in `tests/system/test_maintenance_beside_failures.py`.
