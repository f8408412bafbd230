# Frames that a filter redirected counted as lost (partly open)

- **Found by:** a model's independent test of host ports.
- **Symptom:** 100 frames that an egress filter of a user's `taps` device redirected all arrived, and counted as `tap_kernel_drop`.
- **Cause:** the sent-frame counter runs before the filters, and Linux has no hook between those and the qdisc.
- **Fix:** a ToR that sees an egress filter on a user's device invalidates the counter, for its successors too.
- **Failed attempts:** none was built. As the last filter, the counter would miss every frame that an earlier one accepts. Invalidating it on the fabric's own devices would leave their losses uncounted, which is worse than counting too many.
- **Cost:** one more netlink request for each reading. Such a device has only the kernel's drop counters. The ToR sees a filter only at a reading, which follows input, and does not see a later tcx program.
- **Test:** `test_frames_that_an_egress_filter_redirects_are_not_counted_as_lost`, an expected failure for a device of the fabric.
