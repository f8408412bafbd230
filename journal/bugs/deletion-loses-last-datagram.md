# `netns delete` can lose a sender's last datagram (open)

- **Found by:** an independent tester, a model.
- **Symptom:** an ordinary UDP socket with a send buffer of 3 MB sends faster than its link while the port of its attached namespace is deleted. The datagram of the last call that succeeded never arrives, and is in no counter. That happened in 2 of 8 deletions with `rp_filter`, and in 2 of 8 without.
- **Known:** it is older than [the barrier's handling of `rp_filter`](frames-between-netns-steps.md): 1 of 8 before that. 0.5.0 and a sender without a backlog were not run.
- **Cause:** not found. One guess, not checked: a call that has its route and then waits for space in its send buffer has passed the barrier, but is in no queue that the command watches.
- **Tried:** no fix.
- **Test:** none; it needs real timing.
