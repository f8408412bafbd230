# A crash miscounted a host's classes

- **Found by:** an independent tester, a model.
- **Symptom:** After a ToR's crash, a host's packets and bytes by class were off by up to one write; 34 packets were seen.
- **Cause:** They were counted beside the commit: sent packets before it, and received ones after it.
- **Fix:** Both are part of the commit. The summary of the last write has each frame's class, for a start without the custody file.
- **Cost:** Two more counter updates for each accepted packet or run, and a larger commit log in the state file.
- **Test:** `CustodyTest.InterruptedWriteIsCountedInItsClass`.
