# `apply` silently kept the values of `auto`

- **Found by:** an independent tester, a model.
- **Symptom:** After links were slowed to 50 kbit/s, probes took 59 to 68% of them, and packets were 8 to 11 s late. A second machine that was added to a generated file had another period, and its switches no link.
- **Cause:** The running values replaced `auto`, and only several machines compared the period.
- **Fix:** `batch_interval`, `max_probe_period` and `underlay_mtu` are resolved again when their inputs change. `probe_period` cannot change in a running fabric, so a difference is reported, and refused if `auto` is over 4 times as long or a new machine would get another. `generate` states the period for one machine off loopback too.
- **Cost:** A change of port counts that changes `batch_interval` needs a handover of every switch. The first version also needed those for `max_probe_period`, and so [for a link's delay](link-delay-restarts-every-switch.md).
- **Test:** `TopologyChangeTest.AutomaticSettingsFollowTheFile` and `NewMachineMustHaveTheRunningProbePeriod`.
