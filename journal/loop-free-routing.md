# A DAG for loads, and a flooded map for detours

## Problem

The distance vector counted to infinity among slow switches, and 29 rules contained that ([suspicion.md](suspicion.md)). It still gave packets up while a path existed (campaign seeds 40049184, 30054271 and
91019125), and sent traffic back into a cut link up to 24 periods after the cut. P is the probe period. Figures are **simulated** unless stated. *Spikes* is `bench/underlay_delay.py` on 32 pods.

## The design

Liveness only masks the hops of a DAG that changes with the topology, so nothing can count. Detours are source routes from a link-state map. A first version gave:

| | Distance vector | First version |
|---|---|---|
| Campaign, 150,000 seeds | 7 fail, 1 by loss | 0 |
| `--variant short-hold`, 60,000 | 4 fail, 1 by loss | 0 |
| `--variant slow-checks`, 20,000 | 17 | 9 |
| Balance sweep, 1,500 | 0 | 1 |
| Spikes, two seeds: `accounting`; balance violations before excuses | Both fail; 1,771 and 1,500 | Both pass; 64 and 0 |
| The probes' share there, with faults | 2.2% | 2.9% |

Flooding every outage at once exceeded the probe budget under spikes, so outages under jitter wait. Deleting the degraded grade for long round trips halved a flow beside a slow link.

## The last resort

A silent link could carry data when every path was down, or each slow switch would cost two gaps; data [now waits for an echo](bugs/last-resort-takes-cut-link.md). Each violation of `failover` came from a path that only *looked* down.

| The other path | Symptom | Rule, and its result |
|---|---|---|
| Loses 60% | Traffic returned to the cut link | Its silence is *uncertain* for 100 P. No late send in 20 seeds each at 40, 60 and 70%; 2 of 20 took 11 P at 80%. Real processes at 40%: 4.0 to 4.4 P |
| Has a neighbor that restarts | A test of real processes failed 8 of 8 times | A handshake is uncertain for 30 P |
| Has just recovered from a spike | See below | Under jitter, the last resort waits |

The rule for jitter looked redundant and was deleted; three seeds of spikes still passed. A fabric of 3 pods with a cut and a pause showed the mistake, because it has few paths:

| Last resort under jitter | Seeds that fail `failover` |
|---|---|
| Any link | 30 of 150 |
| Only links with new echoes | 1 of 150, into a dead end |
| **That, after the wait for the map** | 0 of 600 |

## A failure on a detour

Flags do not cover a detour, so a deferred flood delays its failover. Flooding at once on links that carry source routes was an epidemic under spikes: each flood caused detours, which marked more links. Path
search took 45% of the CPU, and the run was stopped at twice its usual time. The delay now follows the time that the budget needs for one change from every switch. That is nothing on a small fabric, where
dead ends are likely, and 30 P on the reference one. Jitter of P/2 was enough to defer a flood, although it never makes a link silent. A switch now defers only within 256 P of a round trip that varied by 3 P.
With the measured spikes, the probes' share stays at 1.95%. A memory for each link would, by estimate, flood about 20 times as many spikes.

Among such spikes, a large fabric could send a detour into a dead end for 30 P, until [outages that can make one](bugs/deferred-flood-hides-dead-end.md) were exempted. Three other fixes were considered and not built. Marks from the traffic miss a sparse flow. A notice to the neighbors alone covers only a dead end of
one switch. Flags for detours are a distance vector again.

## Old flags on a healed link

In balance sweep seed 2008024, a switch lost all its paths while its link to a ToR was cut. Its withdrawal was repeated only on credit, so the probe that ended the outage lacked it, and the ToR sent data by the old flags.
Sparse probes on silent links had mostly hidden this. Each probe on a silent link now has the unconfirmed flags. Skipping the probes without credit could end a slow switch's sessions, and was not built.
A silence that a delay spike can explain is exempt, since its repetitions would exceed the budget. There, [only the probes that can end it](bugs/short-cut-among-spikes-revives-flags.md) have them.

## Path hunting

The 64 spines report a dead pod one by one, and each detoured its parked copies through the links not yet reported. On 96 real machines, healthy pods waited 1.5 s. A live switch confirms its neighbor's report, so no link
into a switch is now trusted until it has. With the mesh at 70%, copies lost to full queues fell from 11,631 to 0, and the bystanders' p99 round trip from 0.44 to 0.13 s. When the pod's links are cut over 400 ms instead, the early
cuts are confirmed, and copies still take detours into the last links.

## Source routes that go stale

Each switch checks the rest of a source route against its map, also in its queues. The first form of that check parked copies for good between slow switches, whose flags can be live while their grades stay down.

| A source route with a link that is down | `slow-checks` seeds that fail, of 10,000 |
|---|---|
| Waits unless its next hop is live in the DAG | 19 |
| Goes on while the map has nothing better | 10 |
| **That, and otherwise returns to the DAG** | 4, none with a parked copy |

The return gives up that every plan is a whole path without repeated switches. The visited list still prevents the loop.

One livelock remained (`slow-checks` seed 920048511). All paths were down, and a slow ToR on the best one had a live flag from the switch that the record came from. So it allowed no silent link, and its phase kept the planned one
silent in each of its runs. A visited hop no longer counts as a path. Only that seed tested this, and it means another scenario after any change.

## The map's size and cost

| Change | Effect |
|---|---|
| Digests of 32 buckets, which neighbors begin in different orders | The probes' share with a restart fell from 2.8 to 2.5% |
| Only referenced entries are sent, and the others expire | Expiry alone would let each restart bring deleted entries back |
| Missing entries are requested after two sweeps | 128 P for each hop of a returning pod, which failed a campaign seed. The request is now immediate |
| A deletion voids the digests | A property test found a stale entry for good at seeds 40 and 812. 30,000 seeds now pass |
| Grades are updated in place; the first handshakes are flooded together | The start of 112 switches costs 119M instructions more than with the distance vector, against 185M after only the first change |

Real processes of the reference fabric start in 2.1 to 3.2 s, against 2.1 to 2.7 s, on a shared machine. One of six starts took 7.1 s, at a load average of 240.

## The replay window

A routine probe has its own socket. After a pause of 47 ms at 1 Gbit/s it moved the window of 1,024 past the backlog, and real processes ignored about 1,500 datagrams. A bitmap for a whole socket buffer would take 16 KB
for each link. A list of gaps takes nothing while datagrams are in order, and none is ignored now.
