# Turns for each pod, and when a flow is cut

All figures are **simulated**. The fat tree is that of [path-control.md](path-control.md), and its cells are a permutation's time over its bound, the mean of four seeds. One BDP is 31 packets.

## Problem

A step of a quarter BDP took 1.25 times its bound with 128 hosts and 1.42 with 1,024, worse than the Ultra Ethernet simulator. At full load, the longest wait of any packet adds to its flow, because the rest must still cross the host link in order.
Uplinks had almost no queue. The waits were on the links down from the spines, which no switch chooses directly.

An aggregation switch kept a credit for each rack, and one for each port. But its choice decides only the link into the destination's *pod*, and it sees one or two packets of a short flow. Turns for each rack were thus random for the pod.

## Options

Each flow is cut from its second packet here.

| A piece of an elephant takes the hop with the most credit | 0.25 BDP | 1 | 4 |
|---|---|---|---|
| For its rack, plus its port (before) | 1.178 | 1.168 | 1.106 |
| Plus its pod | 1.154 | 1.148 | 1.086 |
| For its rack and its pod | 1.164 | 1.147 | 1.082 |
| For its rack at a ToR, and only for its pod above | 1.146 | 1.134 | 1.077 |
| **The same, with a quarter of the rack's credit above** | 1.145 | 1.144 | 1.079 |

The rack's credit stays so that shares which differ within a pod still hold. Whole flowlets keep the ports' credits and reservations, which prevent herding. Three times the weight on the local queue was worse (1.246, 1.210, 1.115 against 1.233, 1.196, 1.110).
A pod is the set of ToRs with the same lowest neighbor in the map, so nothing is configured.

## Slow links

With 1/16 of the spine links at a quarter of the rate, the step ended as late as the longest queue, 30 to 45 µs on those links. Each row is on top of fresh loads:

| The local queue counts | Step |
|---|---|
| In packets, up to 4 | 1.154 |
| The same, and a slow hop gets less than its capacity (exponent 1.2) | 1.151 |
| In time, up to 4 packets of the fastest hop | 1.132 |
| Up to 8 | 1.126 |
| **At half the weight, up to 16** | 1.117 |

## When a flow is cut

The learned threshold started at 8 KB, which left two of a short flow's eight packets on one path: 1.246 against 1.178. It rises ten times as fast as it falls, so it now starts at its minimum.
That gave only 1.171 with pod turns, against 1.145 for a fixed threshold: each cut counts as a false alarm until it is confirmed, so a rack's elephants raised it for each other. The estimate can now lie twelve steps below the minimum.

Training jobs on `small`, three steps with dependent exchanges, in ms:

| Flows | `spray` | Learned, up to 32 KB | Up to 16 KB | Cut at once |
|---|---|---|---|---|
| 3 to 15 KB | 396 | 395 to 402 | 403 | 386 |
| 7.5 and 60 KB | 738 | 720 to 725 | 727 | 716 |
| 8 to 100 KB | 2,271 | 2,208 to 2,218 | 2,221 | 2,209 |
| 30 and 240 KB | 1,519 | 1,490 to **1,656** | 1,451 | 1,440 |

The ranges are over several variants of the hop choice. In the last row every 30 KB flow was a false alarm, and so stayed whole. The limit is now 16 KB, which keeps 89% of small storage writes whole, as the learned value did.
The training class is cut from its second packet, and every class learns for itself. Remembering which pairs of hosts carry elephants might help unmarked jobs with tiny flows, and was not built.
Unmarked, the first row takes 401 ms against `spray`'s 394, and 386 with `elephant_threshold: 3KB`. Its flows look exactly like the small storage writes that must stay whole.

## Short flowlets

The ingress ToR marks the records of a flowlet that is still whole as *sparse*, and links send those first within their class. A record that has waited at the ToR for a round trip is not marked: a congested channel's window leaves gaps in its flows, which makes them look short.
Without that condition, a prototype starved a transit sender, and an incast resent 3.3%.

An incast of 32 on the fat tree still resent much, because a sparse record passed its channel's earlier copies, which then looked lost:

| Each on top of the last | Resent |
|---|---|
| As above | 9.4% |
| The wait counts from the round trip without queues | 8.6% |
| While reports show a long queue, their round trip applies to the loss timer (not kept: the next row needs no help, and it delays real losses) | 2.6% |
| **A flowlet whose first packet has an unresolved predecessor is not sparse** | 0 |

Each packet of a slow flow is a flowlet of its own, and so sparse. When 80 such flows offered 140% of a link, those that had once waited got a thirty-third of it:

| Sparse records | Longest delivery gap in four seeds, ms |
|---|---|
| Are not marked | 13 to 14 |
| Get 32 times the others' rate | 104 to 226 |
| That, and report the whole queue's delay | 26 to 165 |
| **Pass 32 at once, and then take turns with the others** | 14 to 18 |
