# Other commands kept a crashed ToR dead

- **Found by:** independent testers, models.
- **Symptom:** Beside 6 container attachments a second, a killed ToR stayed dead for up to 21 s, and 1,083 to 4,290 datagrams were given up. It also stayed dead for 10 probe periods during `apply`, and for as long as a debugger held `netns add` or `restart`, or a pipe blocked `apply`. One run on a stalled machine lost 8,839 packets in 19.5 s; that was not traced, but the supervisor could then wait for `apply` too.
- **Cause:** The supervisor polled for a lock that other commands wait for in a queue, and skipped each switch that a command had under maintenance.
- **Fix:** [A lock for each process](../start-locks.md), which nothing holds during other work. The maintenance lock, the killing of lock holders and the bypass lock are deleted.
- **Cost:** A faulty upgrade can be started once or twice more by the supervisor before `restart` hands back. The supervisor's own stop now waits for a frozen command, as `down` does.
- **Test:** `test_no_start_waits_for_the_directory_lock`, `test_apply_gets_its_turn_at_the_directory_lock`, `test_supervisor_starts_a_tor_that_dies_while_apply_waits_for_another`, `test_supervisor_works_while_a_traced_command_holds_the_directory_lock`, `test_tor_starts_in_the_middle_of_a_command`.
