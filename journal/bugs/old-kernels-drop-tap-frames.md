# Linux before 7.2 dropped what a TAP host sent to a paused or slow ToR

- **Found by:** the project's own runs on Debian 12's kernel. The manual listed it as an exception.
- **Symptom:** blocking senders lost 3,767 of 25,000 datagrams in one pause, and 1.5 of 2 million in kills at 10 Gbit/s, as `tap_kernel_drop`.
- **Cause:** the queues were open until the ToR throttled them, and a throttle is no stop.
- **Fix:** each queue passes only a [credit](../tap-credits.md), which the ToR renews.
- **Test:** `WithoutBackpressureTheRingGetsOnlyTheCreditsThatThePortRenews`. The tests of `test_tap_pause.py` are no longer skipped on these kernels.
- **Cost:** on these kernels, UDP stops after 333 KB or less while another program holds the RTNL lock.
