# A crash upgraded a supervised switch

- **Found by:** a model's comparison of the manual's pages.
- **Symptom:** after a package upgrade, or a rolled back `restart`, a switch that died started from the installed file. With other formats its links stayed down and its held packets were lost; with a faulty program it kept dying.
- **Cause:** the supervisor always started the installed program.
- **Fix:** it keeps a descriptor of each switch's program, and starts that.
- **Cost:** one descriptor for each distinct program, whose file keeps its space after its removal.
- **Test:** `test_only_a_command_upgrades_a_switch_after_its_symbolic_link_moves`.
