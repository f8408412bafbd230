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

## Limits

- A rack that stays unreachable beside a dead plane still releases R entries, once. Its last resort then comes up to 25 P later, and its packets are given up later by the time that those entries take.
- A dead switch stays in the DAG until then, with its hops masked.
- A lost pod is not covered: each of its 256 spines floods the outage, each doubling of it, and the removal. That number does not grow with the racks.

## Waking only the subscribers

What remains of a plane's loss is mostly wake-ups, since each entry crosses every link that has budget to spare. Commit 4b2c0c08 let the copies without a subscription wait for the period's probe, unless the neighbor had reported an impaired link.
With that forced on small fabrics, campaign seed 11482 found a detour late (**simulated**): a failed link breaks the very subscriptions that its report needs, and a switch that withholds the outage shows no impaired link. It was removed, and its gain was not measured.
