# Frames that a filter redirected counted as lost

- **Found by:** a model's independent test of host ports.
- **Symptom:** 100 frames that an egress filter of a user's `taps` device redirected all arrived, and counted as `tap_kernel_drop`.
- **Cause:** the sent-frame counter runs before the filters, and Linux has no hook between those and the qdisc.
- **First fix:** a ToR that sees an egress filter on a user's device invalidates the counter, for its successors too.
- **Failed attempts:** the counter as the last `clsact` filter, on the fabric's own devices. Redirected frames no longer counted, but behind a filter that accepts frames, a kill's 100 lost frames were in no counter, which is worse than counting too many. The [root qdisc's count](tap-kernel-losses-uncounted.md), which follows all filters, instead of the counter on every user's device: no frame that was redirected unnoticed counted, but `test_frames_of_a_listed_device_during_a_crash_are_counted` counted only 100 of 150 lost frames. Not built, for the same reason: invalidating the counter on those devices, or beside any later tcx program, which may only observe.
- **Cost of that:** one more netlink request for each reading. Such a device has only the kernel's statistics. The ToR sees a filter only at a reading, which follows input, and does not see a later tcx program.
- **Fix:** the cause was wrong: a TAP device does have hooks behind the filters, its steering program and its own filter. They now count what enters a queue. The egress hook's count serves only for the time in which no process had the device open, and nothing is invalidated.
- **Test:** `test_frames_that_an_egress_filter_redirects_are_not_counted_as_lost` and `test_frames_that_are_redirected_unnoticed_on_a_users_device_are_not_counted_as_lost`.
