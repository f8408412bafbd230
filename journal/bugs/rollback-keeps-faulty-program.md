# The rollback of `apply` kept a faulty program

- **Found by**: a model's independent test of operator commands.
- **Symptom**: `apply` reported the previous topology, but the ToR stayed isolated on the newly installed program.
- **Cause**: the rollback started the installed program too, and waited only for the links that the faulty process had: none. The launcher knew one previous program for all switches.
- **Fix**: the launcher keeps each switch's previous program. A failed step hands back at once. The rollback uses the previous program for each switch that `apply` has replaced, and waits for the links that were up before `apply`.
- **Cost**: none measured.
- **Test**: `test_rollback_restores_the_program_of_every_switch` in `tests/system/test_failed_upgrade.py`.
