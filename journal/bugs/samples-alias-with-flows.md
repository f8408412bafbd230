# `record` misstated equal flows by up to 80 times

- **Found by:** an independent tester, a model.
- **Symptom:** Eight flows of 8.4 MB were reported with 67 MB or 0.1 MB.
- **Cause:** A packet was sampled by the low bits of its flow hash plus its sequence. The sequence counts the channel, so flows that take turns have equal steps.
- **Fix:** The key is hashed; the eight flows get 7.3 to 10.4 MB. The monitors of loops, load and fallback use the same samples. Multiplying by the golden ratio was tried first, for its even gaps: with 19 flows in bursts of 8, one got 184 samples instead of 100.
- **Test:** `HeaderSamplingTest.FlowsThatTakeTurnsGetEqualShares`.
