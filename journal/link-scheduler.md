# One scheduler for each link

## Problem

A link had one FIFO for data. Training waited behind storage, and other racks' flows behind a returning rack's backlog. Where a ToR's own hosts met transit data, an allowance in
proportion to the transit bytes imitated fair turns, and gave a transit sender [up to 29 times](bugs/transit-sender-exceeds-its-share.md) a local host's rate.

## Decision

| Order | Rule |
|---|---|
| 1 | Probes, then acknowledgments |
| 2 | Classes: strict priority with minimum shares (`ClassScheduler`). A record of a backlog counts as one class lower |
| 3 | Within a class, sparse records first: 32 at once, and then [one for each other one](pod-turns.md#short-flowlets) |
| 4 | Then order of arrival. Only on a ToR's link with transit data: start-time fair queuing over channels, in which the ToR's own are one flow with the weight of their number |

Each class has its own delay signal, overflow signal and discard timeout. The classes share `transit_buffer`, so memory does not rise. When it is full, the lowest class that has over a sixteenth
of it gives way. A record that carries several packets counts as that many.

A ToR queues its own data of a class up to what that class can send in the batch, and at least its minimum share. The ingress therefore needs no class scheduler for the uplinks.

## Fair queuing among all channels lost

It was built first, in commit 4f92ad39, since a fair scheduler is the textbook answer. All figures are **simulated**, from the tests named, with one seed each.

| Flows of the fair queue | Oversubscribed all-to-all / bound; copies resent | Short step / bound | Slowest short flow into an incast |
|---|---|---|---|
| None: order of arrival | under 1.10; under 0.1% | 1.208 | 22.4 ms |
| Channels | 1.23; 7.2% | 1.228 | 26.6 ms |
| Channels, with requests behind the whole queue | 1.22; 6.9% | 1.228 | 24.1 ms |
| That, and every record marked with the class's whole backlog | 1.15; 3.7% | 1.226 | 22.1 ms |
| Destination hosts, with those requests | 1.19; 5.5% | 1.228 | 21.6 ms |
| Source racks, with those requests | under 1.10; under 0.1% | 1.237 | 24.1 ms |

Tests: `OversubscribedAllToAllStaysNearItsBound`, `LearnedElephantThresholdShortensAShortStep`, `ShortFlowsPassAnIncastWhoseSendersGetEqualShares`.

The first guess was that requests overtake the copies that they ask about; the third row refutes it. Two explanations fit, and were not separated further. A channel sprays over parallel links, and under fair queuing
its packet waits for nothing on one and for several rounds on the next, which loss detection by time takes for a loss. And a FIFO serves a flow in proportion to its backlog, which favors the flow that is behind.
That one ends the step. Windows that see one common delay already converge to equal shares, so fair queuing is kept only where they cannot: local channels wait in the ingress, unseen by a transit sender.

## Wires that stamp ahead

A wire [computes serialization](exact-wires.md), and a link may send two batch intervals ahead of its schedule at each hop. Bulk data has then reserved time that a real link would still have free.

| Option | Verdict |
|---|---|
| Less lead for low classes | A lone bulk flow would lose the overlap of batches and serialization |
| One schedule for each class | Each unmarked record would reserve twice |
| **The finish time of the last record of each priority** | Chosen. A record finishes one transfer after that, or after its ready time. It also reserves in the link's one schedule, so later records pay for it, as they do for acknowledgments |

The records that it passes keep their stamps, so for the length of the lead a wire can carry more than its rate. The network model has no lead, and does not use this rule.

## What an unmarked workload pays

With the scheduler, the class byte, the classifier and the hosts' classes, the simulated swing of `bench/instruction_count.py` took 30,077 instructions for each packet against 29,078, or 3.4% more. Real swings of 4 pods took 14.2 to 14.4 µs
a packet, and 14.7 to 15.5 before, which is noise. With one class and no sparse flag, the order is that of the FIFO: the short step and the short flow above kept their times to six digits.
