# Send groups

## Problem

On `reference` each link sent a datagram every 25 ms, although its probes need one only every 50. Datagrams and wake-ups, not packets, are most of an aggregation switch's CPU time. A 50 ms interval halves both, but
adds two intervals to each round trip.

Figures are from real processes and one run each, unless they say otherwise. Other work shared the machine, and equal runs differed by 10% in CPU time, so two fabrics of 8 pods ran at once on 8 cores each where possible. The
swings here last 6 to 9 s and have no fault. A round trip is from a flow's last packet to its completion notice. Loaded hosts run once in an interval, so round trips are multiples of 25 ms and a median jumps: compare means.

## Options

The swing on 8 pods. A range is over the pairs that ran together; the other rows are relative to a similar run of two groups.

| Schedule | Switches' CPU time | Open flows' median round trip, ms |
|---|---|---|
| One group: 147,000 datagrams and 17,200 context switches a second | 1 | 75 |
| **Two groups: 89,000 and 15,300, start-up included in both** | 0.87 to 0.89 | 74 to 77 |
| Two groups, and one batch of a ToR in each interval | 0.82 | 103 |
| Four groups whose stages last an interval, with a ToR's two batches evenly spaced | 0.93 | 86 |
| Two groups; a stage waits for the neighbors that usually send | 1.04 | 117 |
| Three or four groups whose stages last until the next group starts, with that wait | 1.04; 1.09 | 133; 161 |

A single batch for a ToR saves the most that is left, but a host's reply then waits a whole interval. A ToR does that only while its wake-ups are over a quarter of an interval late.

**Failed: waiting for stragglers.** A missed phase now costs two intervals, so a short wait seemed a good trade. But a late tier is late because its core is busy, and the next tier's retries preempt it. It gained nothing on
`small` either, where cores are idle. Longer EEVDF slices for the upper tiers changed no CPU time, and `SCHED_BATCH` made switches later.

## Which group a packet takes

The wait for a link's turn counts against it like the packets that it could send meanwhile, times a weight. Credits still make up for it, so the shares do not change. **Simulated** swing on 3 pods, with hosts that run only at their phase:

| Elephants' weight | Mean round trip, ms: open flows | Elephants | Beside training: p99 of one-packet flows |
|---|---|---|---|
| (One group that never leaves its phases) | 63 | 71 | 100 |
| 0 | 56 | 88 | 96 |
| **0.5** | 61 | 77 | 100 |
| 1 | 68 | 79 | 120 |
| 2 | 72 | 81 | 113 |

Giving every packet to the next group was the first plan. Half of the links then serialize an interval's packets, which takes twice as long, and small flows miss the delivery phase behind them. It saved no CPU time either (two pairs).
New flowlets have a weight of 4; with 1, simulated 20 ms permutations took 1.215 times their bound instead of 1.197. Steering acknowledgments showed no clear gain, and was dropped.

## Where the tail came from

One-packet flows beside training, and its steps.

| Cause | Evidence | Change |
|---|---|---|
| A ToR with nearly full ports left its phases on a half-idle machine: 16 ToRs that wake together are always 1 ms late | Simulated p99 140 ms, and 100 without the rule | With groups, only lateness counts. With one group the rule stays: without it, one swing on 32 pods was `cpu_limited` |
| A step's flows waited for their host thread's phase | Median first send 6 to 24 ms after the release | A release ends the thread's sleep: p99 140 to 135 ms on 8 pods |
| The host then wrote what it had missed, which its link cannot make up | The second step's small flows took 25 ms longer than the first's | An idle link starts at the present: 142 to 125 ms |
| Each released flow woke its thread | On 32 pods, median first send 12 to 17 ms | All are released first: 2 to 3 ms |
| Headers overload the uplinks of a rack whose 8 hosts all send, by 3% | Its small flows, 1.4% of all on 32 pods, have a median of 131 ms | None. A shallower shaper gained nothing (simulated) |

Three of these changes are to the hosts of `suvi run`, and gain nothing for other clients. On 32 pods the p99 is 140 to 144 ms in three runs, and 154 in one with much steal time; the target of 130 is missed. **Steps got worse**: 1.13 against 1.11,
because the slowest of 2,250 flows is in a full rack or has missed a phase.

## Short intervals

A 20 ms permutation on `small` has a bound of 19.3 ms and takes 24.0. Wire time for the last packet and its notice is 1.3 ms of that. Headers and the queues of links at 100% add 1.5 (simulated without batching), batching 0.6 to 0.9 (simulated), and
late wake-ups the remaining 1.0. The window law, the share gain and the elephant threshold each moved the simulated step by under 0.1 ms.

| 32 cores; the runs with the least steal time | 20 ms permutations | All-reduce | Storage at 50%: cores; p50, ms |
|---|---|---|---|
| **One group** | 1.245, 1.255 | 1.159 | 9.2; 5.1 (release: 8.6; 4.7) |
| That, and hosts that also run after a ToR's other phase | 1.231, 1.273 | 1.153 | 9.0; 4.65 |
| Four groups | 1.264, 1.265, 1.271 | 1.165 | 7.0 to 7.4; 4.6 to 4.7 |
| Four groups, 400 µs | 1.261 | | 8.1; 4.8 |

All storage runs had much steal time. Half of that fabric on 16 cores had favored four groups (1.21 against 1.23), which misled for a while. Two groups were worse there (1.25): their stages of 67 µs are missed too often. Steps come before CPU time on a
machine with idle cores, so `auto` keeps one group under 5 ms. That threshold is not measured, and `medium` was not compared.

## Failover

A link that sends once in a period has no spare probe. When a period began near a link's turn, two probes could be two periods apart, and neighbors were suspected without a fault. A link now probes early, or out of turn, if its next turn is over a period
and an interval after its last probe. With ten faults on 8 pods the slowest failover took 4.0 periods, against 4.5 with one group. The campaign passed 2,500 seeds each with 2 and with 4 groups forced.

A switch above the ToRs can now sleep for two intervals by plan. Its lateness counts from the end of that sleep.

## Open: the peak on 32 pods

At 95% load each stage there takes about as long as its slot, so packets miss phases. Elephants' mean round trip was 123 to 144 ms in the better runs, against 115 to 119 for 0.2.0; open flows' median was the same.

Many of these short swings were `cpu_limited`, with delivery gaps of 1 to 5 s and thousands of needless retransmissions, while none of three of 0.2.0 was. Most had 5 to 50 s of steal time, but not all. It also happened without huge pages, with
free host threads, and with one group, so the cause is not known. ToRs that never merge their phases had a median of 77 ms instead of 133 in one such run, and twice the lateness.

## Decision: one group by default

The 30 s swing with faults on 32 pods and 32 cores, in turns, on commit 5a5be1e. The hypervisor took 7 to 70 s in each run. Round trips are in ms.

| | Switches' CPU time, s | Open flows' median | Elephants' median; p99 | Longest gap, s | Memory, GB | `cpu_limited` |
|---|---|---|---|---|---|---|
| 0.2.0 | 727, 718 | 100, 101 | 105, 124; 666, 422 | 2.8, 2.6 | 5.0, 4.1 | 0 of 2 |
| dcfbafa, before any work on CPU time | 758, 752 | 148, 125 | 167, 154; 751, 821 | 0.9, 1.3 | 5.7, 5.8 | 2 of 2 |
| One group | 723, 700 | 77, 76 | 125, 124; 726, 777 | 1.5, 1.3 | 6.0, 6.2 | 1 of 2 |
| Two groups | 658, 651 | 99, 77 | 150, 172; 1,948, 949 | 2.2, 1.3 | 7.8, 7.0 | 0 of 2 |
| **One group, [free host threads](cpu-pinning.md#the-hosts-of-suvi-run)** | 733, 714, 727 | 100, 101, 125 | 151, 126, 150; 799, 698, 1,075 | 1.2, 0.8, 1.4 | 6.2 to 7.1 | 2 of 3 |
| Two groups, free host threads | 686, 670, 668 | 125, 200, 150 | 168, 127, 150; 1,424, 1,101, 971 | 2.4, 1.8, 1.0 | 7.3 to 8.1 | 1 of 3 |

Two groups save 8%, but lengthen the elephants' tail and the training steps. The tail comes first, so the rule for `auto` above was removed.

**The gains of single changes did not add up.** Those in [process-layout.md](process-layout.md), [core-cost.md](core-cost.md) and [cpu-pinning.md](cpu-pinning.md) sum to over 20%, and the full swing gained 4 to 6%. Most were measured on 8 pods, and between
switches of one fabric. Two explanations are untested: a prefetch may only move a wait to other processes when all 32 vCPUs share the memory system, and a switch's budget spends idle time on more wake-ups. Measure whole runs at full size first.
