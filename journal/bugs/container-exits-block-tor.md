# The exit of a rack's containers blocked its ToR for seconds

- **Found by:** a model's independent test of host ports.
- **Symptom:** 126 containers exited at once. The ToR stalled for 5 to 7 s, and another host lost half of a flow as `hold_timeout`.
- **Cause:** the event loop read each device's final counters and closed it. Both wait for the kernel's RTNL lock, which the end of the other namespaces holds. So did the restoration of neighbor entries.
- **Fix:** all three run on threads.
- **Cost:** a handover [waits for a close](handover-omits-closing-device.md).
- **Test:** `BackgroundTaskTest`. No test holds the lock, which would stall the whole machine.
