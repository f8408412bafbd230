# What a switch needs to hear of a failure

P is the probe period. Figures are from `bench/scaling.py`'s fabrics, with real processes on 32 cores, unless they say otherwise.

## Problem

When a plane died, each of R ToRs flooded its dead uplink, and later its removal, to all N switches. At 2,048 racks that is 14 million entries, and 0.3% of a link carries about seven in a period.
The CPU time above idle grew with the 2.6th power of the links, and the fabric had not settled after 72 P. Each entry already cost only a repair of the paths that it changed ([map-at-scale.md](map-at-scale.md)), so no
faster code could remove the product of R and N.

## Who reads an outage

| Reader | What it needs |
|---|---|
| The DAG | Nothing. Flags mask its hops |
| A detour | The links of the switches that lack a live hop. A source route ends at the first switch that has one, so that switch's own dead links never matter |
| `drain` and `apply` on another machine | That the dead switch is no path. One unconfirmed report shows that |
| The last resort, and giving up | Each link's near end, but only while some rack has no trusted path |

After a plane's loss every ToR still has a live hop to every rack. So only the third reader needs anything, and one entry for each dead switch is enough.

## Options

| Option | Result |
|---|---|
| Flood no outage while the vector covers it | No entry at all. But `drain` on another machine would count on the dead plane, and could cut the last path. Not built |
| Flood an outage when a source route meets it | Each dead link costs a packet and a flood, one after another, and 32 ToRs lead to one dead switch. Not built as the only way |
| An entry that says "dead", by proxy | No neighbor can tell a death from a cut, and giving up would rest on a missing confirmation. Not built |
| Spread the same entries over thousands of periods | The same total, and a map that is wrong for minutes. Not built |
| **A few neighbors report, and the others withhold their grades until a rack lacks a live hop** | Below |

The map already distrusted a switch that had not confirmed a neighbor's report. So the rule is that a switch with a live hop to every rack floods no worse grade for a link into a distrusted switch. The reporter withholds its later grades too,
since a removal would end the distrust. Neighbors detect a death together, so they wait in rounds of 2 P whose sizes double; a plane's dead spines fill a third of the slots. A cut link is flooded at once as before: in a Clos one end loses
its only hop to some rack, and the other confirms that report on arrival. The wire format did not change.

The first design ended the withholding whenever a rack lacked a live hop. One paused ToR beside a dead plane would then release all R entries. They now wait for as long as the budget needs for a change from every switch, up to 25 P and `hold_timeout`.
That time is zero where the links are fast for the fabric's size, and nothing is withheld there.

## Results

The filter alone, in single runs under `perf`, without the heartbeat threads. The stolen time was 90 and 54 s, including each start.

| A plane lost | 1,024 racks | 2,048 |
|---|---|---|
| CPU s above idle: before; after | 167; 24 | 526; 48 |
| Periods to settle: before; after | Over 72; 12 | Over 72; 12 |

With [the runs of racks](rack-runs.md) too, on **4 cores that a build and tests shared**, in single runs with all threads. The cores saturate during a start and a failure, which adds work, and more for larger fabrics. Idle was measured 16 P after the start.

| Racks | 512 | 1,024 | 2,048 | Exponent |
|---|---|---|---|---|
| P, s | 0.25 | 0.5 | 1 | |
| Start: s; CPU s | 6.3; 19 | 14; 48 | 63; 230 | **1.66; 1.80** |
| Memory, GB: anonymous; files | 3.8; 2.8 | 7.6; 5.5 | 19.8; 11.6 | 1.18; 1.03 |
| MB of each ToR; aggregation switch; spine | 4.5; 3.4; 2.6 | 4.7; 3.7; 3.3 | 6.5; 5.0; 5.4 | |
| Idle CPU s in each period: then; after the spine's loss | 0.25; 0.24 | 0.60; 0.49 | 1.53; 1.06 | **1.32**; 1.06 |
| A spine lost: CPU s in 28 P; above idle; P to settle | 8.6; 1.8; 8 | 15; 1.3; 8 | 38; 8.3; 16 | 1.07; 1.10 |
| A pod lost: the same in 56 P | 30; 16; 44 | 57; 24; 44 | 157; 81; 48 | 1.20; 1.17 |
| A plane lost: the same | 17; 4.5; 16 | 40; 13; 24 | 92; 40; 40 | **1.23; 1.59** |
| Down transitions of healthy links | 6 | 5 | 0 | |

At 2,048 racks the plane's loss had a second peak from 32 to 40 P, whose cause was not found. The run on 32 cores had none.
[The series on 32 cores](growth-with-racks.md) goes up to 4,096 racks.

With four planes, 2,048 racks and 2,560 packets/s on those 4 cores, the longest delay after a plane's loss fell from 7.3 P to 1.5 P. The switches used at most 3.1 cores, against 1.8 before the fault.

In the campaign, 44% of 1,500 default seeds withhold some outage, 39% of `moves` and 58% of `apply`. None failed (**simulated**).

## Limits

- A rack that stays unreachable beside a dead plane still releases R entries, once. Its last resort then comes up to 25 P later, and its packets are given up later by the time that those entries take.
- A dead switch stays in the DAG until then, with its hops masked.
- A lost pod is not covered: each of its 256 spines floods the outage, each doubling of it, and the removal. That number does not grow with the racks.

## Waking only the subscribers

What remains of a plane's loss is mostly wake-ups, since each entry crosses every link that has budget to spare. Commit 4b2c0c08 let the copies without a subscription wait for the period's probe, unless the neighbor had reported an impaired link.
With that forced on small fabrics, campaign seed 11482 found a detour late (**simulated**): a failed link breaks the very subscriptions that its report needs, and a switch that withholds the outage shows no impaired link. It was removed, and its gain was not measured.
