# A ToR that accepted clients on a busy core counted as hung

- **Found by:** a trace of the healthy link ends that went down when the main job's hosts connected: 12 to 26 in a run.
- **Symptom:** The heartbeat thread ran, and sent nothing. Of its 665 verdicts of a hang, 653 had the main thread in `clone`.
- **Cause:** A [child process](../port-holders.md) accepts each client, and the ToR sleeps until it exits. On saturated cores the child waited up to 4 probe periods for a core, and a sleep without progress is a hang.
- **Fix:** `RunChildProcess` publishes the child's pid. Meanwhile the switch hangs only if the child sleeps, and the child's exit is progress.
- **Test:** `HangDetectorTest.ThreadThatWaitsForARunnableChildDoesNotHang`, and `...ASleepingChildHangs`.
- **Not fixed:** The other 12 verdicts were mostly single steps with 80 to 240 ms of CPU time, probably stalls of the hypervisor that the guest charged to the thread. They look like a busy loop.
- **Cost:** None.
