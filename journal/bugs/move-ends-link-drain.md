# The move of a switch silently ended the drains of its links

- **Found by:** an independent tester, a model.
- **Symptom:** A drained link carried a quarter of the traffic after its spine had moved.
- **Cause:** A drain is in the state file of the end that got it, and the new instance starts empty.
- **Fix:** The link's other end takes the drain over. A machine that does not have that end refuses until it has been drained there. The drain of a whole switch ends, as emptying a machine needs, and `apply` lists that. The map could not decide it, since it shows a lease as a drain, so `apply` fetches the switch's report.
- **Cost:** With such a drain, the machines cannot apply the file in any order. Queries between machines only read, so the first one cannot drain the far end, and after its fence no switch knows of the drain.
- **Test:** `test_drain_of_a_link_outlasts_the_move_of_its_switch`.
