# The long cycle never ends in a mesh, and slows fast hosts

**Found by** an independent tester, a model, before any release had it.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With links between aggregation switches, the delay stayed at 43 ms instead of 18 after a stall | Every port that was no uplink counted as a downlink, so requests sustained each other | `PortConfig::is_downlink` records the fact | `RequestsWithinATierDoNotSustainEachOther` |
| Hosts of 200 Mbit/s behind slow uplinks got 113 to 157 after a stall | Only links were tested against the size of an interval | Host ports count too | `TorWithAFastHostHasNoLongCycle` |

The tester's two scripts failed before the fix, and pass with it.
