# Paths with a longer delay were not balanced

- **Found by**: a model's independent test of routing and balance.
- **Symptom**: with no fault, one delayed path stayed at 98% beside another at 34%. A fast path with 5% loss stayed at 99% beside a delayed one at 15%.
- **Cause**: the weight of a rack's slow hops overwrote each one's multiplier in every interval, and followed their mean load. It also followed only clean fast hops, so without one it saw no load.
- **Fix**: the weight scales the slow hops' multipliers and keeps their ratios. It follows the lightest slow hop, and the degraded fast hops if none is clean.
- **Cost**: none measured.
- **Test**: `UnequalPathsTest.SlowHopsAreBalancedAmongThemselves` and `SlowHopRelievesADegradedFastHop`.
