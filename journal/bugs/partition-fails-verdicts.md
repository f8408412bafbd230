# A real partition failed `order` and `accounting`

A model's independent test separated one of four machines for 7 s, which is over `hold_timeout`, and merged all four results. The fabric gave up and counted the packets, as it may. Both verdicts failed,
because only logged faults and machines without a result made an outage.

| Option | Outcome |
|---|---|
| Take each long silence for a cut, and pass | Rejected: a switch that fails to read its wires looks the same |
| Replay each silence's beginning and end like a fault | Rejected: one machine of `large` has 504 remote links, and each change searches from 2,048 racks |
| **Overlapping silences of `hold_timeout` form one partition. A loss between racks that it separates is undecided** | One search for each partition and source. It can overstate a partition, but never makes a verdict pass |

Test: `OnlyALongPartitionOfAllPathsMakesATimeoutUndecided`. A silent link beside a working one, a shorter silence, and a loss long afterwards still fail.

Since 0.6.0, [such a loss fails again](../loss-verdicts.md), and the partition is only named.
