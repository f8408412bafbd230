# The path check searched the fabric twice for each rack

- **Found by:** an independent tester, a model.
- **Symptom:** On `large`, one check took about 5 s, and the restart of a ToR 21 s when idle and 92 s under load.
- **Cause:** `FindDisconnectedSwitches` began a search at each rack, and `EraseUnreachableSwitches` one for each lost neighbor.
- **Fix:** Racks of one component share a search, unless they cannot forward or differ in the outdated switches.
- **Test:** `ReachabilityTest.CheckOfAllRacksCostsAFewSearches` and `SharedSearchesAgreeWithOneForEachRack`.
