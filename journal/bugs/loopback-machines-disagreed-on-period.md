# Loopback machines disagreed on probe_period

- **Found by:** a model's independent test of the report page.
- **Symptom:** With `--machines 127.0.0.1,127.0.0.2`, two `up` commands with different core counts both failed.
- **Cause:** Loopback addresses counted as one machine, so `generate` wrote no intervals and each `up` used its own core count.
- **Fix:** `generate` writes the intervals, and `auto` assumes 4 cores, for any topology with several addresses.
- **Cost:** Such a rehearsal has longer intervals on a large machine, unless `--cores-per-machine` is given.
- **Test:** `test_generated_topology_has_explicit_intervals`, `SettingsTest.LoopbackMachinesWithDifferentCoreCountsResolveAlike`.
