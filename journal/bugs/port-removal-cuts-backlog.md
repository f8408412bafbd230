# The removal of a port discarded packets that were still on their way

- **Found by:** an independent tester, a model.
- **Symptom:** An exited container lost 456 of 800 datagrams on a link of 600 kbit/s. `netns delete` beside a ToR that was paused for 0.1 s lost up to 67 of 80, and on a slow link all that needed over `hold_timeout`.
- **Cause:** The waits had a fixed length, and that of the command did not begin for a paused ToR.
- **Fix:** The ToR keeps an ended namespace for as long as its queues have packets. The command waits while the backlog shrinks, and refuses if it stands still.
- **Cost:** `netns delete` and CNI DEL take as long as the backlog, and can fail with a request to try again. A program that goes on sending is [stopped first](frames-between-netns-steps.md). I considered deleting its address for that, but the host would then discard arriving packets uncounted.
- **Test:** `test_backlog_that_outlasts_hold_timeout_arrives`, `test_delete_waits_for_the_packets_of_a_paused_tor`, `test_delete_leaves_a_backlog_that_makes_no_progress`.
