# A stalled queue blocked the drain of its switch

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: with one link slowed below the rate of its probes, `drain` failed with "still carries traffic", although every packet was confirmed.
- **Cause**: any queued byte counted as traffic, and that queue never empties.
- **Fix**: the queue of a degraded link does not count.
- **Cost**: none.
- **Test**: `test_stalled_queue_blocks_no_drain` in `tests/system/test_maintenance_beside_failures.py`.
