# A successor that was denied the hosts' descriptors crashed the ToR

- **Found by:** a model's reading of the handover, then reproduced by lowering the successor's `RLIMIT_NOFILE`.
- **Symptom:** the successor exited after the commit, so the hosts' connections closed.
- **Cause:** the kernel discards descriptors that the receiver may not have, and only sets `MSG_CTRUNC`. The owner committed once it had sent them.
- **Fix:** the owner commits only after the successor has confirmed all descriptors. The successor names the cause if one is missing.
- **Cost:** one more local round trip in a ToR's handover. A successor that hangs there stops the owner for 150 ms more.
- **Test:** `test_successor_that_is_denied_the_descriptors_leaves_the_owner_running`.
