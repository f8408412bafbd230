# `ideal_fct_s` was no lower bound beside a degraded link

- **Found by:** an independent tester, a model.
- **Symptom:** Flows took 4.5 ms over a detour, against an ideal of 82.6 ms over the direct link.
- **Cause:** Longer paths counted only in a run with a fault. A degraded or suspect link needs none.
- **Fix:** They always count. Where a longer path is faster and unused, the slowdown is now higher.
- **Test:** `IdealTimeTakesALongerPathWithLessDelayWithoutAFault`.
