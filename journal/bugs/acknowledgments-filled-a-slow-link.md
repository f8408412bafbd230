# Acknowledgments filled a slow link

- **Found by**: a model's independent test of routing and balance.
- **Symptom**: an uplink with 0.5% of the other's rate stayed at 100% without a data packet, and queued a second of acknowledgments.
- **Cause**: records other than data drew their hop uniformly.
- **Fix**: they draw it in proportion to the capacity of its paths.
- **Cost**: about 1% more instructions for each packet (simulated: 25,751 to 26,016).
- **Test**: `UnequalPathsTest.AcknowledgmentsDoNotFillASlowUplink`.
