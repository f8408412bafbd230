# CPU time in the simulator

Figures are simulated unless they say otherwise.

## Problem

Real processes collapsed under overload: at three times the load that 8 cores carry, goodput fell from 600 to 140 MB/s. No simulated test could see it. Stalls and duty cycles make a switch late, but by an amount that does not depend on its work, and the collapse is the loop between the two.

## Options

| Option | Verdict |
|---|---|
| Measure the simulator's own CPU time for each batch | Not built. It covers every loop, but no seed would replay, and sanitizers would change the result |
| A rate limit for each switch | Not built. A long batch of one switch would not delay the others of its core, which is what takes links down |
| **Count a batch's work, and run that time on a shared core** | Chosen |

A batch does all its work when it first gets its core. Its datagrams and frames appear when it has had its CPU time, in slices of 3 ms, round-robin. The heartbeat preempts and is charged too.
A real switch also sends within a long batch, and Linux prefers a process that has slept; both make the model harsher. Hosts take no time, which makes it milder.

| For each | µs | Source |
|---|---|---|
| Wake-up | 35 | A least-squares fit of 420,000 real batches: 31 to 55 by tier |
| Datagram train, or host read or write | 4 | 2.8 to 5.1 |
| Data record; other record, in or out | 0.15; 0.25 | 0.3 and 0.2 to 0.7 for a hop |
| Host frame | 0.9 | 2.1 for a packet at both ToRs |
| KB in or out | 0.3 | 0.5 to 0.75 for a hop |
| Scanned entry; timer; hop or route computed again | 0.05; 0.3; 0.5 | Estimates |
| Heartbeat wake-up | 10 | Estimate |

The queues' and pools' own iteration functions count scanned entries, so a new scan is charged without anyone remembering to. A hand-written loop is not, and neither are floods and path searches.

Three pods of `reference` at 22.5 Mbit/s carry 128 MB/s for each virtual core. Real cores carried 88 to 97 MB/s with their hosts, which take an eighth, so the model is about a fifth too fast. It tests mechanisms, and does not size machines.

## The check

44 switches share one core, with 50 ms probes. The load rises in steps of a quarter until goodput stops following it, and then one run offers three times the best goodput.

| Core | Goodput / best | Link failures | Record hops for each delivery | Resent |
|---|---|---|---|---|
| 0.4.0's | 81% | **27** | 4.5 | 23% |
| With the rack window and request budget | 98% | **9** | 4.1 | 5.9% |
| With heartbeats too | 89% | 0 | 4.3 | 9.4% |

The guess was that 0.4.0's core would collapse here as it does on real cores (23% of the goodput, 27 hops). It fails only by its link failures. The run has a ninth of the real test's packets for each core, so that it takes seconds, and floods are not charged; which of the two matters was not examined.
So the check detects the collapse's first step, and `bench/` remains the measure of its depth.
