# A map whose cost follows the change

## Problem

Every switch received the whole map on every link, kept its own copy, and searched all of it after each batch that changed it. On 6 cores, release 0.4.0 measured (one host for each rack, 4 planes, single runs):

| Racks | 512 | 1,024 | 2,048 | 3,584 |
|---|---|---|---|---|
| `up`, s | 4.7 | 9.5 | 35 | 144 |
| The switches' CPU s until then | 12 | 39 | 181 | 716 |
| Probe and map KB on each link until then | 20 | 36 | 70 | 122 |
| A plane killed: CPU s above idle | 51 | 160 | Over 227 | |

The start grew with the 2.6th power of the switch count. At 2,048 racks, a plane's loss under 2,560 packets/s saturated the cores for good, delayed packets by 53 and 65 s, and took over 113,000 healthy links down.
Path searches took 20% of that time, and the searches for dead ends, which overload enables, 30%. P is the probe period.

## The design

| Part | What it removes |
|---|---|
| One *configured graph* for a machine, mapped by all its switches. A node's links are copied only when one is impaired | Parsing and storing 98,304 link ends in each of 3,328 processes |
| An entry omits its neighbors if both ends of the link have the same graph | Nine tenths of a start's bytes |
| A switch without an entry is presumed to be as configured | A search for each batch of a start. Arriving entries change no path |
| Each switch subscribes to an origin at two neighbors | 16 to 64 copies of each entry at each switch |
| Paths are repaired as by Ramalingam and Reps, for the DAG, for cuts and for detours | A pass over all links for each change |
| Logs of changed nodes, and a bitmap of racks with a live hop | Five passes over all racks in each batch with a new entry |
| A longer outage is reported only while some rack lacks a live hop | Three of a dead switch's five floods |
| A backlog of changes travels in routine probes | A wake-up of every neighbor in each period. Its gain was not measured |
| A ToR allocates its tables of channels in chunks | About 4 MB for each class and ToR, computed, until traffic reaches every host |
| The searches for dead ends get 32,768 links in each period | Their feedback under overload |

The graph is only a dictionary and a presumption. Each switch still floods a small entry of its own, which a ToR needs anyway for its incarnation. So a cut needs the same evidence as before, and switches with different graphs, as during `apply`,
send whole lists. The first entry that departs from the graph ends the presumption, and the map is then exactly the old one.

## Each part's gain

One part at a time was disabled, in a **simulated** start and plane loss with 256 racks of `large`'s shape. These are single runs on a busy machine, where equal runs differed by 30%, so they show only that the gains at this size are small:

| Disabled | Nothing | Repair | Subscriptions | The whole graph | The entry's age |
|---|---|---|---|---|---|
| The simulator's CPU s | 6.6 | 7.4 | 9.3 | 10.2 | 10.6 |
| Its memory, MB | 609 | 609 | 647 | 723 | 756 |

| Real processes on 4 shared cores | Before | After |
|---|---|---|
| The graph, subscriptions and repair: CPU s of a start, 256 racks of `large`'s shape | 17.7 | 8.2 |
| Longer outages: CPU s in the 30 P after a plane's loss, 512 racks; idle is 3.4 | 20.8 | 11.2 |
| All parts: longest delay after a plane's loss, 2,048 racks; healthy links down | 53 s; 113,874 (6 cores) | 4.0 s, or 7.3 P; 0 |

`bench/scaling.py` on 32 cores, in single runs. The second version has the start's barrier and the logs of changed nodes, but still reports every longer outage:

| Racks | 512 | 1,024 | 2,048 | Exponent | The first version, 2,048 |
|---|---|---|---|---|---|
| Start, s | 3.2 | 8.3 | 26 | 1.52 | 70 |
| Start, CPU s | 25 | 71 | 347 | 1.90 | 1,690 |
| Idle CPU s in each period | 0.37 | 0.72 | 1.6 | 1.06 | 1.9 |
| Memory without files, GB | 3.9 | 9.3 | 27 | 1.40 | 32 |
| A spine lost: CPU s above idle | 2.2 | 7.9 | 20 | 1.62 | 6.8 |
| A pod lost | 20 | 32 | 97 | 1.15 | 241 |
| A plane lost | 13 | 167 | 526 | 2.67 | 660 |

No healthy link went down. **The targets of 10 s and an exponent of 1.2 were missed.** From 1,024 racks on, a plane's loss had not settled after 72 P. Five floods from each ToR exceed what 0.3% of a link carries in that time, which is the likely cause.
The first version is commit acc2b2b5, and the second 1d73b25e. The later changes have not been measured on 32 cores.

## Starting thousands of processes

With the first version, `large` took **70 s** on 32 cores, which was worse than before. The map was no longer the cause. Switches that had started took the CPU time of those that had not, so the last ones came later than `hold_timeout`.
Their links were flooded as removed and then as returned, which took still more.

| Option | 2,336 switches on 4 shared cores |
|---|---|
| Each switch waits for `up` to spawn the last one, and then opens its sockets | Not started after 60 s |
| **It waits after opening them, until all have** | 19 and 24 s; 0.4.0 takes 49 to 57 s on 6 cores |

The port holders were suspected first, but a first start never waits for them. The likely cause is the lock of the run directory, in which each switch binds its sockets: with 580 runnable processes on a core, each hand-off of it waits for a scheduling round. That was not traced.
A start now also takes the 11 P of the restart fallback, which is 4.4 s on `large`.

## The first answer

A ToR sends new packets only to an incarnation that has answered, so each ToR of a new fabric asked every other one: 4 million requests on `large`. Routes that flapped while the map arrived voided some answers, and those racks were asked again at four in each period.
A first step of 1,024 hosts took 28.0 ms, and takes 15.8 ms with the presumed graph alone (**simulated**, machine model, 32 KB flows, 1 ms links).

The requests are gone too. An entry now carries its age, which each receiver counts from its own probe that the sender has echoed, so no pause can shorten it. An entry under 30 P old replaces the first answer: a packet can then be lost only within the 50 P that the promise allows after a wipe.
A fabric with unequal links still asks, without waiting, because the answer is its only early sample of the round trip.

| Not built | Why |
|---|---|
| Trust after a few quiet periods | A machine that returns empty gets its racks' old entries beside their new flags, however long ago they died |
| A second flood with a hash of all incarnations | It needs another round, and fails for machines that start at different times |
| Resend after a refusal that proves an earlier restart | Two instances of a ToR could both deliver |

## A restarted switch

It learns the map from its neighbors, and used to send each of them all that it had subscribed to: up to 86% of a map of 418 switches. Now a switch that has an entry of every configured switch subscribes only once the digests agree, or after 16 P.
It has done without that link until then, and changes still come within the link's spare budget. The most that one neighbor gets is 275 of 9,351 bytes (**simulated**). After a long partition, entries beyond the first kilobyte can be up to 16 P later.

| Not built | Why |
|---|---|
| Skip the entries from a neighbor with the same digest as the receiver's | Handshakes that are a period apart have different digests |
| The restarted switch defers to neighbors that know its previous entry | When a whole machine restarts, those neighbors lack the map too |

## Rejected designs of the map

None of these was built.

| Option | Why not |
|---|---|
| Preload the graph as entries, and flood only departures | A newer file's entries would displace the real ones of a machine that has not applied it, and for good if that switch is dead |
| One entry for a dead switch | No neighbor can tell a death from a cut link, and giving up needs each link's near end. [outage-filter.md](outage-filter.md) gets the same effect without such an entry |
| Flood by tiers, as RIFT does | An aggregation switch's entry reaches other planes only through ToRs, and other graphs have no tiers |
| Pull by digests | Three trips for each hop, and digests rarely agree during a start |
| A table of all flooding trees in the graph | About a second of serial work in `up`, and 22 MB |

## The tools on `large`

Single runs on busy cores. `run` and `apply` were not timed.

| Command | CPU s | GB |
|---|---|---|
| `generate`; `validate` | 0.01; 0.01 | 0.02 |
| `workload swing --open-flows 32000000`, a file of 1.7 GB | 31 | 1.9 |
| `simulate` of the start and one packet | 72 | 17 |
| `report` of that | 0.9 | 0.15 |

## Probes of 1 ms at 100 Gbit/s

**Simulated** without the machine model: `reference` with 100 Gbit/s links of 1 µs, 1 ms probes and 8,900-byte payloads, one seed. Times are in µs, and every flow completed without a failed verdict.

| Workload of 4,096 hosts | Bound | `suvi` | `ecmp` | `hula` | The probes' highest share of a link: `suvi`; `ecmp`; `hula` |
|---|---|---|---|---|---|
| Permutation, 1 MB | 80 | 103 | 434 | 416 | 0.007; 0.06; 0.06% |
| Permutation, 13 MB | 1,045 | 1,083 | 5,280 | 5,270 | 0.04; 0.11; 0.10% |
| All-reduce, four steps of 1 MB | 322 | 412 | 1,984 | 2,154 | 0.05; 0.14; 0.10% |
| All-to-all in groups of 128, 32 KB | 654 | 752 | 974 | 2,097 | 0.11; 0.14; 0.07% |

The simulator needed 4 GB for the long permutation under `suvi`, and 31 GB under the other two.

## Limits

Each switch still hears of each other one, so a start has a quadratic term. [outage-filter.md](outage-filter.md) removes that of a plane's loss, and [rack-runs.md](rack-runs.md) reduces that of memory.
