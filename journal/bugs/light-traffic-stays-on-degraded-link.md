# Light traffic stayed on a degraded link beside a slower detour

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** With 28% loss on a 20 Mbit/s link, 76 to 87% of a 4.7 Mbit/s flow arrived, beside an idle detour of 8 Mbit/s. Release 0.3.0 took the detour.
- **Cause:** `HasDetourCapacity` required half of the degraded link's capacity, whatever the offered load.
- **Fix:** A slower detour is taken too, while all the traffic on the degraded hops and on its own first links would fill at most 78% of it.
- **Cost:** None measured.
- **Test:** `UnequalPathsTest.LightTrafficLeavesADegradedLinkForASlowerDetour`.
