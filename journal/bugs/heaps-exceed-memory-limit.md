# The switches' heaps exceed a memory limit

**Found by** an independent tester, a model, before any release had it. With 4 ToRs and 24 other switches in a cgroup of 128 or 160 MB, the OOM killer ended `suvi up`, where 0.5.0 started.

**Cause.** `ChooseHugePageHeapSize` assumed one transit switch for each rack. [The larger heaps](../main-job-speed.md#two-more-changes) then took 120 MB where it had counted 40.

**Fix.** It counts the switches of the configured graph. That fabric now peaks at 63 MB there. **Test:** `TransitSwitchesCountAgainstTheMemoryLimit`.
