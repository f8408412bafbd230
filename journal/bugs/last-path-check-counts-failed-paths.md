# The last-path check counted paths that did not work

- **Found by**: a model's independent tests of operator commands and of several machines.
- **Symptom**: with one uplink down by loss or delay, or drained on its far end's machine, `drain` and `apply` took the other one and exited with 0. About 90% of the packets were lost. They also took a last path that was briefly cut.
- **Cause**: the check read injected cuts rather than link state, assumed that everything remote worked, passed racks that were already apart, and ran only before the wait.
- **Fix**: each link end is judged by its own switch: a local one by its counters, a remote one by the flooded map. Paths are ranked from working to drained, and no pair's best path may get worse. The check repeats during the wait and at its end.
- **Failed attempts**: requiring `is_up` alone was rejected by reading. A paused ToR has no link that is up, so any drain of its uplinks would pass.
- **Cost**: a refusal takes about 1 s, because the check waits for links that are briefly down after a stall.
- **Test**: `tests/system/test_last_path.py`.
