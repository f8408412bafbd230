# `apply` silently kept the values of `auto`

- **Found by:** an independent tester, a model.
- **Symptom:** After links were slowed to 50 kbit/s, probes took 59 to 68% of them, and packets were 8 to 11 s late. A second machine that was added to a generated file had another period, and its switches no link.
- **Cause:** The running values replaced `auto`, and only several machines compared the period.
- **Fix:** `batch_interval`, `max_probe_period` and `underlay_mtu` are resolved again when their inputs change. `probe_period` cannot change in a running fabric, so a difference is reported, and refused if `auto` is over 4 times as long or a new machine would get another. `generate` states the period for one machine off loopback too.
- **Cost:** A change of rates or delays that changes one of the three needs handovers. The first version also did so for a `max_probe_period` below `probe_period`, which has no effect.
- **Test:** `TopologyChangeTest.AutomaticSettingsFollowTheFile` and `NewMachineMustHaveTheRunningProbePeriod`.
