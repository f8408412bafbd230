# The work of each hop

## Problem

Of a packet's 15 µs in the main job, 2.4 to 3.0 were user time in its three transit switches, and about 1.1 more the same code in its ToRs: forwarding, the choice of hop, link queues and wire emulation. The aim was a third less.

## Method

The full `reference` fabric, slowed down 11 times, ran on 3 cores of a shared Zen 5 virtual machine. Its switches alternated between two builds, and `perf` sampled at 5 kHz. Figures are ns for each packet, summed over its switches of that tier. Equal builds differ by up to 30 in a tier's user time and 10 in one function, so the smaller
gains below are those of the functions that changed. The cases are the *swing* at 5 Mbit/s, the *step*, and a *busy* swing at 13 Mbit/s, in which the switches are late at the peak.

A transit switch wakes 0.019 times for each packet, and then has about 160 data records and 70 acknowledgments. So one cache miss in each wake-up costs 2 ns a packet, one for each link 24, and a line that is loaded together with many others 0.1.

## Kept

The **simulated** swing of `bench/instruction_count.py` has the same result files, bit for bit, before and after the first eight. The last one only prefetches.

| Change by itself | Case | Transit | ToRs |
|---|---|---|---|
| Acknowledgments lie back to back in a buffer of their link, without a `Packet` | Swing | -80 | 0 |
| The choice of hop: no read of the route before its prefetch; the neighbors' loads and the pods' credits are loaded once in a batch; vectors are built in registers; a flowlet lookup has no branch for each way | Swing | -105 | -85 |
| A link's schedule, counters and first records are fetched together when it sends, not at the wake-up | Swing | -55 | -40 |
| The bounds of a group's labels rule out visited switches | Swing | -17 | |
| The arena holds 10 batch intervals, not 4 | Step | 0 | -100, and 30% fewer page faults |
| The pods' credits are one array | Swing | -30 | |
| A rack's pod is found once for each topology | Busy | 0; up to -55 when 23% of the batches are late | |
| The forwarding table loads all routes after 8 misses, and keeps its groups | Busy | -25 | -10; -30 when 23% are late |
| Each payload of a long batch is prefetched for the send queue's copy | Swing | -95 | -45 |

## Not kept

| Change | Result |
|---|---|
| One reservation of wire time for consecutive acknowledgments ("Reserve wire time once for consecutive acknowledgments") | -25, for a less exact schedule |
| A wire's gaps move in fixed blocks ("Move a wire's gaps in fixed blocks") | 17.5 ns a reservation against 18.7, in a loop by itself. With integer times and whole-gap stores 14.9; with the first two or four gaps passed without a branch 19 to 20 |
| The writer copies each record straight into the send queue, and releases it at once ("Write local datagrams straight into the send queue") | 0; with the next payload's prefetch -75, where the prefetch alone gives -140 |
| Records from 64 bytes on stay in the arena, not from 512 | -25, within the noise |
| A third huge page for a ToR's heap | 0; but four more of the arena's chunks on its two pages cost a ToR 2% |
| A wire's send times and packet count are published once for each datagram | 0: the misses moved to the next locked instruction |
| A link's finish times are raised without a branch | +60 |
| A datagram's prefetch pass ends at its first record that needs no choice | 0: -20 in the pass, and +45 in the choices that it then missed |
| Two huge pages for a transit switch's heap, which overflows one by 300 to 600 KB | -35; with ten chunks of the arena on them -95 |
| Two of the arena's chunks on the heap, not six, so that the rest fits | -65 in user time, but 40% more page faults; no gain in all |

Making a link's reservations in the order of their ready times was not built. The sort would mispredict as many branches as the search does, and the priorities need up to four passes. Nor was one controller for all racks of a pod, which might save 150: it changes the balance, and the racks of a pod differ outside a Clos.

## Wrong guesses

- **That fewer lines are always cheaper.** The first acknowledgment queue gained nothing. `AppendVisited` read bytes that `memmove` had just written, which cannot be forwarded from such a store, and so waited until the cold buffer had arrived: 82 ns. The same stall was in the choice of hop, where four scalar stores preceded a vector load.
- **That the forwarding table is refilled for each load update.** In the swing at 5 Mbit/s it hardly changes. Only late neighbors empty it, so that cost is part of an overload's feedback.
- **That a downward hop keeps flowlet state.** It never did.
- **That what a wake-up prefetches is still there when the links send.** An aggregation switch reads 250 KB at the peak and a spine 1 MB, and each byte passes through the cache twice.
- **That the flat profile was page walks,** once the heap had outgrown its huge page. They are 1 to 3% of the user time.

## All of them together

One run of each case, against the same tree without these changes. CPU time fell by 2.4% in the ToRs, 6.9% in the aggregation switches and 8.1% in the spines in the swing, and by 2.7, 6.4 and 8.9% in the step. That is about 4.5% of all switches' time.

| User time, before and after | Swing: transit | ToRs | Step: transit | ToRs |
|---|---|---|---|---|
| Parsing and forwarding | 317, 296 | 119, 113 | 266, 253 | 117, 114 |
| Choice of hop | 521, 333 | 420, 334 | 434, 288 | 326, 287 |
| Link queues and the writer | 380, 282 | 136, 123 | 392, 360 | 157, 153 |
| Wire time, deferral and evidence | 456, 428 | 324, 308 | 456, 374 | 430, 356 |
| All copies | 306, 222 | 184, 136 | 355, 202 | 248, 154 |
| Loads at the wake-up | 113, 134 | 146, 157 | 94, 116 | 135, 122 |
| **Sum** | **2,092, 1,695** | **1,330, 1,171** | **1,997, 1,593** | **1,414, 1,186** |

**The aim is missed:** that is 16 to 19% less, not a third. Most of the gain is in waits for memory; the instruction count fell by only 1.3%. None of it was measured on Zen 3, which drops prefetches.

The **simulated** `bench/tail_latency.py` prints the same 103 lines before and after, for one seed and the default policy.

## What is left

- A reservation takes about 30 ns, and a packet needs six. By itself in a loop, with a warm cache, it still takes 18: whether the record fits its gap is random.
- A choice of hop has no instruction with over 3 ns. It is a chain of about 600 instructions, and with 512 racks most packets also update their rack's shares.
- A link's queue is a linked list, whose misses cannot overlap: 35 ns in the swing, and 80 when the batches are long. An array would add cold stores for each link, which is what the acknowledgments' queue first lost by.
- An aggregation switch's heap overflows its huge page by 600 KB. A second page, with ten of the arena's chunks, took 2% off the transit tiers and half of their page faults, for up to 2 MB each.
