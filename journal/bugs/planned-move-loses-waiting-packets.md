# The planned move of a ToR lost the packets that waited for its hosts

- **Found by:** an independent tester, a model.
- **Symptom:** A working machine was replaced as the manual says. 78 of 640 packets for its disconnected hosts counted as `egress_restart`, and every command exited with 0.
- **Cause:** A sender transmits until the first report of the absence. `apply` asked only whether the old ToR was empty, and a packet that was sent to one incarnation never goes to another.
- **Fix:** The old ToR answers only after every other one has recalled its packets and stopped sending; see [the decision](../quiescence.md).
- **Cost:** A ToR does not move while any other is dead for less than `hold_timeout`. Each sender's first packet for the moved rack waits for one request.
- **Test:** `test_packets_for_absent_hosts_follow_their_tor`, `test_tor_does_not_move_while_a_dead_one_holds_its_packets` and `RecallTest.EachPacketIsWrittenOnceAndInOrderWhileTheTorMoves`.
