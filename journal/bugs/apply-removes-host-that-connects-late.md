# `apply` removed a host that connected after its first check

- **Found by**: a model's independent test of operator commands.
- **Symptom**: `apply` closed the client's connection and exited with 0. About 120 frames were lost, and none was counted.
- **Cause**: the check ran once, at the start. The ToR changes last, and its successor dropped the inherited port unchecked.
- **Fix**: the handover state lists the ports in use, and a successor that lacks one refuses. The owner accepts no connection between that list and the commit.
- **Cost**: the handover version rises to 4.
- **Test**: `test_host_that_connects_during_its_removal_stays` in `tests/system/test_host_removal.py`.
