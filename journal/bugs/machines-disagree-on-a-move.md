# Machines disagreed whether a file moves a switch

- **Found by:** an independent tester, a model.
- **Symptom:** After racks were added, an edit of `applied.yaml` moved a spine only on the new machine. The old instance was fenced, and the new one had no link.
- **Cause:** A switch stayed if the previous file had the same machine for it, and the previous files differed. `applied.yaml` never became the previous file, since its topology was already stored.
- **Fix:** Only a file that repeats all endpoints of the previous one keeps the running ones, and not if the map shows that another machine has followed it. The file is stored even if the topology is unchanged.
- **Cost:** An edit of one endpoint in a generated file also makes the moves that an earlier `apply` of it had left out.
- **Test:** `test_edit_of_the_applied_file_moves_a_switch_that_an_earlier_file_could_not`.
