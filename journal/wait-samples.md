# Recording where packets wait

## Problem
The page of 0.4.0 [inferred causes](report-page.md) from the faults and the load on a flow's *possible* paths. Compared with the same run without the fault (simulated), it blamed a harmless spine kill for 11 of the 12 flows
that a slowed ToR link had delayed, and a dead spine for 19 of 40 rows on `reference`, 11 of which take the same time without it. It missed the pause of the flows' own ToR in 6 of the 7 longest rows. Without any fault, 28 of 40 causes
on `reference` were `unknown`. Five earlier fixes had each added a rule. The cause of all this was one missing fact: where the packets were.

## What to record
| Option | Why not, or why |
|---|---|
| A list of waits in each packet's header | Bytes on every wire, and a lost copy takes its list with it |
| The existing sampling key, one packet in 64 | The flows with the highest slowdown have one to ten packets, and the one packet that was lost is rarely the sampled one |
| Every packet of one flow in N | Nobody knows in advance which flows will be slow |
| Each link's queue delay over time | It does not say who crossed the link, which was the fault of the inference |
| Every wait above an adaptive threshold (chosen) | A slow flow has a long wait by definition, or else shares its source's link, which `flows.csv` shows |

The core compares each wait with one threshold, at seven places. The emulation layer adds what only it knows: wire time, added delay, dropped datagrams and paused ports. Samples go to a ring in the switch's shared state.

- **The threshold** follows a token bucket, and doubles as that empties. So the rate is bounded, and a wait that is much longer than the others always passes.
- **A standing queue** gives four samples for each flow in each wait's length, not one for each packet.
- **A lost copy** leaves no trace where it is lost if the neighbor is dead. So each link keeps its last send time for 128 flows, and reports those flows when it drops a datagram or misses a probe. Such a mark counts only with a
  retransmission of the same flow. With 3 periods of silence, a short run ended before its marks were written; it is 1.5.
- **The collector** merges a flow's samples at one location into spans, and keeps 256 for each switch, or 65,536 for a small fabric. It ranks them by longest wait times length: by length alone, elephants' standing queues would evict the one wait of a short flow.
- **Machines** only concatenate their spans. A flow's 5-tuple follows from its row in the flow file, which one machine's `flows.csv` does not show, so each machine replaces the hash by one of the flow's id.

### Cost
`bench/instruction_count.py`, against 27,219 instructions for each packet in 0.4.0 on the same machine:

| Version | Whole simulation | Why |
|---|---|---|
| One bucket of 1,024 tokens, one token for 8 packets | +7.8% | 58,000 spans, nearly all the usual waits for a batch. Formatting them as JSON was half of it |
| 512 tokens, one for 32 packets; integers written directly; one comparison for a link's three waits | +2.8% | But that leaves about 100 samples for 1,000 packets with the same 15 ms of delay, and some of the slowest flows had none |
| A second, large bucket for waits of over four batch intervals (chosen) | +2.8% | |

About 1.1% of that is in the switches: 0.5% in `RecordSend`, and 0.2% for the wait in the socket. The rest is the collector and `evidence.json`, and is bounded however long the run is; this run has only 143,000 packets.

With 4 million flows of one packet on `reference` (simulated), a spine kill and one delayed link, 38 of the 40 listed rows name one of the two faults, and the other two a retransmission. `suvi report` takes 6.6 s. That run had no control.

## From waits to a delay
Waits overlap, and a pipeline hides most of them. An elephant that shares its source's link can sit in a short queue all its life at no cost. So the delay is divided by stage:

1. Until the last send, it is the source's other flows, or time in which the port was paused.
2. A pause, a wait for the window and a wait in the resequencer all lead to the longest wait of that channel in the fabric.
3. After the last send every instant counts, for the data and then for the completion notice.
4. An earlier outage counts if packets of the flow have waited ever since.

Wrong guesses on the way, each found by a control run:

- **The longest wait is the one that matters.** A copy in a paused switch's socket waits longest, but it has been resent long before. On a link that loses 1%, some retransmission is always pending, and it costs the flow one such wait in all.
- **An early lost copy stays in the flow's time.** Only as a backlog at the destination's link. If a later bottleneck leaves that link idle, the loss has cost nothing: the harmless spine kill was named again.
- **A full link has a queue.** The ingress keeps packets back while its uplinks have no room. 147 of 4,552 rows said `ingress window`. The recorded load of the uplinks, and the channel's waits in the 10 periods before, left 3.
- **A job's time is the chain of its last flows.** For independent flows, as in `storage`, that chain is an accident. It is followed only if the job's flows depend on each other.

## When a fault is named
Three steps go beyond "the flow waited at the fault". Each starts from a sampled wait, so a fault on a path where the flow did not wait is never named. Seeds 1 to 200 of `bench/cause_accuracy.py`, on which the rules were written (simulated, with process costs).
*Confirmed* rows are faster without the named fault; *by a quarter* of their delay; *found* is the share of the rows that a fault really slowed which name it.

| Variant | Named | Confirmed | By a quarter | Found |
|---|---|---|---|---|
| Chosen | 1,619 | 97.8% | 91.7% | 81.9% |
| Without faults that lowered the capacity of the hop where it waited | 1,102 | 98.2% | 92.9% | 55.9% |
| Without full uplinks as the reason of an ingress wait | 1,470 | 98.0% | 92.2% | 75.3% |
| Without the backlog after a stop of its own ToR | 1,585 | 97.8% | 91.6% | 80.0% |
| Without the channel's samples for a flow that has none | 1,603 | 98.1% | 92.0% | 81.5% |
| A fault needs 20% of the delay, not 35% | 1,848 | 97.0% | 86.4% | 84.5% |
| It needs 50% | 1,366 | 98.5% | 93.5% | 74.7% |
| A plane that is dead at another hop counts as lost capacity (c0e2518e, removed) | 1,649 | 97.6% | 90.5% | 82.5% |

A completion notice was at first excluded from the backlog, because it competes with the flows of the opposite direction. With `bursts` on `small` and a ToR paused for 0.4 s (simulated), a flow from that rack owed 99% of its delay of 679 ms
to the pause, but named its source's link: its notice waited for 321 ms behind the backlog to that rack. The notice now has its own competitors, and the pause gets 423 ms. In 16 other runs with such a pause (`bursts` and `storage`, seeds 11 to 18), none of 434 rows changed its cause.

What is still missed is mostly indirect: a fault in another pod moves traffic onto the flow's path, or changes an `ecmp` or `letflow` collision. What is still wrong is mostly one of two faults that take the same capacity, so that removing one gains nothing.

## Several faults at once
With all four uplinks of a ToR delayed by 20 ms, the page named a fault for 6 of the 24 listed flows that were slowed. Each fault had to explain 35% alone, and each had about a quarter. The threshold now applies to their sum, among those
with 35% of the longest one's time. That left 7 rows: the jump of the delay had taken the links down for 120 ms, and waits without a route or for the window had no fault, because no link was cut. Such a wait now has the latest fault of a hop on
its way that has no intact link. `--link-groups` puts each link fault on several uplinks of a switch. Seeds 1 to 120, simulated:

| Version | The 24 rows | Link groups: confirmed | Found | Single links: confirmed | Found |
|---|---|---|---|---|---|
| Each fault alone | 6 | 98.4% | 76.0% | 98.8% | 81.6% |
| Their sum | 17 | 97.9% | 81.2% | 98.6% | 82.6% |
| And hops without an intact link | 24 | 98.0% | 81.7% | 98.6% | 82.6% |

## Result
Seeds from 10,001 on, which no rule was written on; simulated, except for the last row. A row that names two faults counts twice.

| Version | Runs | Named | Confirmed | By a quarter | Found | No cause |
|---|---|---|---|---|---|---|
| 0.4.0, with process costs | 200 | 1,364 | 95.0% | 88.5% | 70.2% | 500 `unknown` of 4,484 |
| Samples, with process costs | 200 | 1,572 | 97.5% | 91.4% | 77.8% | 157 `short waits` of 4,478 |
| Samples, network model | 200 | 1,601 | 98.6% | 94.6% | 78.8% | 38 of 4,463 |
| The same at 20 to 100 Gbit/s | 100 | 996 | 98.0% | 90.9% | 69.7% | 25 of 2,086 |
| Real processes on 4 cores, seeds 501 to 512, before the last paragraph's changes | 12 | 77 | 98.7% | 84.4% | 56.6% | 13 of 194 |

Jobs' rows were confirmed in 96.6%, 97.3% and 93.9% in the three simulated rows with samples. *Confirmed* is a weak test, which 0.4.0 just passes on these small fabrics: a random change confirms half of the wrong rows, and a fault
there usually matters. 0.4.0's wrong answers need many paths, and `tests/system/test_report_waits.py` has those cases.

At datacenter rates a whole run can be shorter than one probe period, and only 63% were found at first (seeds 1 to 60). The run ended before a dead switch's links had been silent for long enough, so the network model now runs
for four periods after a kill or pause, which gave 75%. A lost copy's time was also rounded down to before the run, and an added delay was read once in each period. The buckets still refill only once in a period, so such a run keeps fewer samples.

## The heat map and the jobs
A cell showed the state in the middle of its column, so a shorter outage vanished; it is now down if the link was down at any time in it. Rows were ranked in the browser by a mean rounded to 1%, in which a dead link had the value 255.
They are now ranked by the exact load, and at most four of the eight are dead ones.
