# Light traffic stays on a degraded link beside a slower detour

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** With 28% loss on a 20 Mbit/s link, 76 to 87% of a 4.7 Mbit/s flow arrived, beside an idle detour of 8 Mbit/s. Release 0.3.0 took the detour.
- **Cause:** `HasDetourCapacity` requires half of the degraded link's capacity, whatever the offered load.
- **Fix:** None; open. Without that rule, a slow detour passes only a quarter of a heavy load.
- **Test:** `KnownIssueTest.LightTrafficLeavesADegradedLinkForASlowerDetour`.
