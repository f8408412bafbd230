# A resumed ToR dropped TCP acknowledgments

- **Found by:** a model's list of the exceptions to the promises.
- **Symptom:** After a pause of over `hold_timeout`, the first batch accepted its hosts' acknowledgments without data and dropped them, although their destination was reachable.
- **Cause:** It was [deliberate](../admission.md#a-pause-beyond-hold_timeout), so that TCP would not take the pause for its round trip.
- **Fix:** The rule is removed. The delivery of an accepted packet outranks a flow's delay.
- **Cost:** By the earlier measurement, a bulk BBR flow into the rack takes over 14 s to resume in 3 of 8 such pauses, instead of 1 of 15.
- **Test:** `GatewayTest.DeliversPureTcpAcksThatWaitedOutAPause`.
