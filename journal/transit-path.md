# The path of a record through a transit switch

## Problem

A model with real processes and sockets, but without liveness, routing or recovery, forwards the reference swing for 14.4 µs a packet on 32 pods, where 0.4.0 takes 22.9. In transit it needs a third of the user time.
On 4 pods and 4 cores, a packet's three transit switches took 3.2 µs of user time and 2.9 µs in the kernel, of 16.3 µs in all. Each copied every record, only to append its own label.

Callgrind on one real aggregation switch, with the arena already in place, counted about 1,600 instructions for each record, and 1,500 more for each choice among hops. No function had over 10%.

## Decision

| Part | What it does |
|---|---|
| Spare labels | The first switch that has a large record in its own buffer reserves one label for each switch ahead. Those write theirs in place. On a Clos path, the first link carries 6 more bytes and the last one none |
| `ReceiveArena` | Reads land in chunks of 192 KB. A record stays there until it is sent or delivered. It is copied out if it needs a plan, or joins a queue of over a batch interval. A full arena refuses, and the switch copies as before |
| Gathered writes | Records of up to 256 bytes are copied into one piece of the send, and adjacent records share a piece |
| `ForwardingTable` | One byte for each rack names a group of hops. It changes only with the routes, so a steady fabric never refills it. An impaired rack takes the old path |
| `RoutedRecord` | Decodes the label counts once, into two registers. Hooks that only captures and very slow links need are no longer virtual calls for each record |

The arena retains records from 512 bytes on if batches are over 3 ms apart, and otherwise from 4,096. It holds four batch intervals of the switch's links, and at most 6 MB.

## Each change by itself

The 4-core figures come from a machine that other builds shared. Equal runs there differ by 10%, or by 2% if two fabrics run at once on the same cores. The 32 cores were quiet.

| Change | Work | Without | With | Verdict |
|---|---|---|---|---|
| Arena | Reference swing, 32 pods on 32 cores, µs a packet, alternating | 26.4, 25.3, 23.9, 23.3 | 24.0, 22.8, 22.4, 23.7 | **6% less**. User time in aggregation switches 3.5 to 3.05, spines 1.23 to 1.0, ToRs 7.6 to 7.0 |
| Arena | The same on 4 pods and 4 cores | 14.2, 14.4, 14.4 | 14.9, 15.2, 15.2; in another round, equal | None. About 400 KB more in each switch, by the page faults |
| Arena, from 512 bytes | Saturated `small`, 32 cores | 12.7, 12.7, 12.1, 12.15 | 12.9, 12.1, 11.7, 12.2 | 2%, within the noise. On 4 cores the ToRs had 553 to 565 MB against 428 to 475, so it is off for single packets there |
| Arena | Kernel TCP with runs, 4 cores, share of all samples | `memmove` 10.0%, the kernel's copy from sockets 9.3% | 6.2% and 10.4% | 3%. The rates, 5.9 to 7.7 Gbit/s against 6.7 to 7.3, resolve nothing |
| Gathered writes | Swing, 4 pods | 14.9, 15.2, 15.2 | 14.4, 14.6, 14.8 | 3%, within the noise; importing the pieces fell from 35 to 23 ns a packet |
| Table, decoding and inlining | Instructions for each data record in an aggregation switch | About 1,600 | About 1,290 | A fifth fewer |
| Those, gathered writes, and prefetches of the links' state | Two swings of 3 pods at once, without the arena | 18.5, 19.1, 19.1 | 18.1, 18.8, 18.9 | 1.7%, in each of three rounds |
| One reservation of wire time for all acknowledgments of a send | Samples in `WireSchedule::Reserve` | 216 ns a packet | 144, in a run in which all of transit was 17% faster | About 0.3%. Removed again: it moves their time away from when they were ready |

Six chunks lie on the heap, whose huge page is resident anyway. In a swing of 4 pods, anonymous RAM was then 261 MB in the ToRs against 256 without an arena, 74 against 64 in the aggregation switches, and equal in the spines. With three
chunks it was 319 and 85. A run that lost 1.4 s to the hypervisor had 322 and 101; there is no such run without the arena.

## Wrong guesses

- **That the copy was the cost.** Half of `Forwarder::Forward` was the prefetch of a cold buffer. The kernel now writes to that cold memory instead: its copy rose from 0.26 to 0.37 µs a packet, while 0.27 µs of user time went.
- **That 4 cores could judge it.** The arena was about to be removed when the 32-core runs came in. The cause is probably memory bandwidth, which was not measured.
- **That a fifth fewer instructions would show.** The time is in cache misses and mispredicted branches. A loop over a wire's gaps that ends at a random position cost as much as parsing the record.

## Not built

| Option | Reason |
|---|---|
| Descriptors in front of all payloads of a datagram | They exist so that a switch can change a header without copying the payload. Spare labels do that with one contiguous record, so splitting at a small MTU, sealing, captures and the edge stay as they are. Dense headers would save the first and last cache line of each record, which the kernel copies anyway |
| Arrays of descriptors in the link queues, without `Packet` | By the profile, it could save 0.38 of 14.3 µs (an estimate). It is a second path, which each route change, stall and contended class would have to undo |
| Running liveness only once in a period | An aggregation switch of the reference preset wakes about twice in a period, and its checks of all links are 2% of its instructions |

## What is left

On 4 pods with the arena, in ns for each packet over its three transit switches:

| Part | ns |
|---|---|
| Kernel: copies 610, clearing pages 120, sockets, scheduling and calls 1,560 | 2,290 |
| For each record: forwarding 250, the queue 240, wire time 290, parsing 170, sending 70 | 1,020 |
| Choosing hops | 250 |
| For each datagram, probe and wake-up: over 100 functions, none above 65 | 1,210 |

A wake-up therefore still costs about 35 µs of user time with its probes and datagrams. That profile is flat, and its larger entries are first touches of a link's state. Removing all of transit's user time would
save a sixth of a packet's cost. The ToRs take half of it.
