# `large` and `reference` on separate machines

## Questions

One machine of 32 cores carries `large` only at 300 kbit/s with probes every 0.8 s, and has no network between its switches. It cannot answer:

1. Does `large` hold with default settings at 80% of the rate that bare datagrams reach between the machines? Is anything lost or reordered between surviving hosts
   when machines freeze, are partitioned and are destroyed at the peak, and one is replaced under another address? The fewest machines of 4 cores that keep each pod whole are 64, and the replacement needs one more.
2. Does the rate that holds grow in proportion to the machines, and how does it compare with 0.4.0's? That needs `reference` on 24 machines and on 48.
3. In one run with those faults, 45 flows between surviving machines were incomplete, and their records were not kept. Does that recur, and why?

## Method

`bench/many_machines.py` with a key, on three sets of virtual machines of 4 cores, A, B and C. Tunnels with an MTU of 60,000 join them and use about 0.7 of those cores. Processors differ by up to a factor of 2. In a typical run the hypervisor took 0.1 to 0.4 cores from the median machine,
and 1.2 to 2.2 from the worst. Clocks were set to within a few milliseconds. A rate *holds* if 99% of the load arrives on schedule and no verdict fails. Each row is one run.

For the *bare rate*, every machine sends for 5 s the datagrams and bytes that the busiest one would at 95% load, and does nothing else. The first such test of a new set also opens its tunnels, and loses more.

## `large` on 64 machines

Each machine has a pod and four spines. `generate` chose P = 150 ms and batches of 74 ms, so the default `hold_timeout` is 33 P. `up` takes 7 to 15 s, if all machines start together.

| Bare datagrams at this many Mbit/s: share received, mean and worst | 0.8 | 1 | 1.25 | 1.5 | 2 |
|---|---|---|---|---|---|
| A | 1, 0.998 | 0.999, 0.93 | 0.998, 0.91 | 0.989, 0.75 | 0.951, 0.56 |
| B | 1, 0.998 | 1, 0.998 | 0.998, 0.88 | 0.996, 0.72 | |

So B's bare rate is 1 Mbit/s for every machine, and 1.5 or more on average. The swing is `swing --preset large --open-flows 32000000 --phase 12 --duration 84`, with even racks.

| Without faults | Mbit/s | On schedule | Packets; lost | Verdicts | Longest gap, s | Busy cores at the peak: median, worst |
|---|---|---|---|---|---|---|
| A, 415dadfc | 1 | **98.45%** | 257 million; 0 | `order` and `accounting` pass | 26 | 3.0, 3.8 |
| B, bebaf9c3 | 0.8 | 99.96% | 217 million; 0 | Those and `balance` pass | 9.4 | 2.3, 3.1 |

**It holds at 80% of the rate that every machine's bare datagrams reach.** 80% of the average rate was not tried on B, and just failed on A. A machine needs 4 GB, of which `run` takes 2.

With faults, one machine freezes for 3 s and two are partitioned from the rest for 2 or 3 s, in the first peak. In the second one a machine is destroyed. 7 s later a spare starts, and then all others apply its file at once, as in the manual.

| With faults | Between surviving hosts | `apply`, s: least, median, most | Remarks |
|---|---|---|---|
| A, `mesh` at 1 Mbit/s, no destruction | 0 of 55.8 million packets lost or reordered | | Delays up to 31 s: the returning machines had a fifth of their capacity to spare |
| A, `mesh` at 0.8 | 0 of 61.9 million | 9.5, 16, 29 | The spare's `health --all` [took 45 s](whole-fabric-queries.md#links-that-come-up-during-a-query) |
| B, swing at 0.8, bebaf9c3 | All 29.2 million flows complete | 7.5, 9.8, 21 | Two more machines had no hosts, so `order` was undecided |
| B, again | **45 of 31.2 million flows incomplete** | 6.6, 10, 41 | The merge did not end |
| C, the same, f34a10f9 | **78,375 flows incomplete**, nearly all toward two saturated machines; `order` and `accounting` fail | 7.5, 16, 102 | Counted as `hold_timeout`; none reordered |
| C, the same, 42847985 | All flows complete; `order`, `accounting` and `failover` pass, the last in 6.4 P | 6.2, 11, 38 | The spare is healthy 6 s after the last `apply`. Its `ping --all` answers 4.2 million pairs in 10 s |

The losses led to [four fixes](bugs/map-requests-stall-switches.md). On one of the two machines, `apply` stalled the switches. On the other, all four cores were busy, and the hosts' threads ran 4 s late at p99, so hosts probably read nothing for `hold_timeout`, which is an exception.
**One clean run does not prove that the fixes end such losses:** the load of the machines' neighbors changes, and one machine was replaced before it. On machines that can starve for seconds, raise `hold_timeout`. The 45 flows stay unexplained.

Three runs were void. In B's second, two machines needed over 80 s to generate and read the flows, and missed `--start-at`. In C's second, one needed about 95 s to generate them, so the others' `up` timed out; that is the replaced machine. The third was a first series of `reference` on A, whose time limit was too short.
So **each machine's reading of all 32 million flows is the weak step**: allow 130 s until `--start-at`. The merge of 64 results, 8.6 GB, takes 110 to 130 s on 8 cores, and 19 GB.

`health --all` takes 1.6 to 2.4 s on the idle fabric and 3.2 to 4.6 s under load; `stats --all` 4.6 to 12 s.

## `reference` on 24 and 48 machines

The swing of 4 million flows for 28 s, on two parts of C at the same time. The versions alternated, with the same seed in each pair. This release is f34a10f9 in the first run at each of 4, 5, 6, 7, 9 and 11 Mbit/s, and 42847985 in the others.
No packet was lost or reordered, and `order` and `accounting` always passed.

| Machines | Mbit/s | 0.4.0: on schedule, % | Resent, % | This release | Resent, % | Bare datagrams received: mean, worst |
|---|---|---|---|---|---|---|
| 24 | 3.5 | 99.7 | 0.06 | 99.2 | 0.02 | At 3: 0.997, 0.98 |
| | 4 | **98.5** | 0.18 | 99.7 | 0.03 | 0.993, 0.93 |
| | 5 | **87.1, 96.1, 92.0** | 0.5 to 0.8 | 99.5, 99.0, **98.2** | 0.02 to 0.06 | 0.971, 0.63 |
| | 6 | **93.7** | 0.90 | **97.6**; `balance` fails | 0.06 | 0.985, 0.96 |
| 48 | 7 | 99.8 | 0.07 | 99.9 | 0.02 | At 6: 0.985, 0.55 |
| | 8 | **98.97, 98.9**, 99.5 | 0.08 to 0.13 | 99.3, 99.0, 99.0 | 0.02 to 0.07 | 0.986, 0.45 |
| | 9 | **90.2** | 0.24 | **97.1**; `balance` fails | 0.08 | At 10: 0.972, 0.38 |
| | 11 | **78.7** | 0.77 | **93.5**; `balance` fails | 0.21 | At 12: 0.948, 0.30 |

- **This release holds 5 and 8 Mbit/s, and 0.4.0 holds 3.5 and 7:** 1.4 and 1.1 times as much, where the target was 1.5 times or the bare rate. At those rates bare datagrams already lose 1.4 to 2.9% on average, so the second target is met. That bare rate is low, because all machines send as much as the busiest.
- **Twice the machines carry 1.6 times the rate**, and not twice. The slowest machine sets it, and the 48 had one that lost 2 of its 4 cores.
- Both versions use about the same CPU time. The likely gain is that this one resends a tenth as much when a machine falls behind.
- **`balance` is worse than in 0.4.0** beyond the rate that holds: 1 to 52 violations, where 0.4.0 passed twice and was not judged once. A link's send rate now follows its underlay's delay, and late links get less, which probably fills the others. That was not traced.
