# The ToR's packet path

## Problem

On 32 EPYC cores a packet of the reference swing takes 7.7 µs of user time in its two ToRs. 0.4.0 takes 6.9, and a model without recovery, windows or balancing 1.4. The target was 3, and **it is missed**. The profile is flat: no function has over 4%.

## What a ToR does

From counters and Callgrind in one real ToR, in swings on 3 and 6 pods:

| | |
|---|---|
| Instructions for each packet, at both ends | 16,000. The choice of hop takes 2,100, links and wire times 1,300, custody 1,800, and copies 1,100 |
| Code that runs in every other wake-up or more | 3,500 lines, or 223 KB |
| Packets in a batch at the peak | 85 to 180 in each direction, so the payloads alone fill a 512 KB cache |
| Sent in the batch that accepts them; written in the batch that takes their record | 99%; 80 to 92% |
| Records that wait for their ready time; that wait for a predecessor | 6 to 10%; 45 to 67% |
| Acknowledgments for each packet; those that leave in a later batch than their last arrival | 0.3 to 0.5; 72 to 83% |
| Packets that find their channel without another in flight | 22 to 32% at the peak, 65% between peaks |

## Zen 3 drops prefetches

The earlier rounds prefetched all live packets and channels at each wake-up, and measured that on a Xeon. On the EPYC the misses remained. So a small program flushed N random lines, requested them in one burst, waited 6,000 cycles, and then read them as a dependent chain.
Cycles for each line, the burst + the chain:

| N | Nothing | EPYC, `prefetcht0` | EPYC, loads | Xeon, `prefetcht0` |
|---|---|---|---|---|
| 24 | 3 + 303 | 3 + 11 | 23 + 5 | 18 + 7 |
| 48 | 2 + 291 | 5 + **138** | 19 + 4 | 11 + 6 |
| 96 | 2 + 297 | 3 + **194** | 17 + 13 | 10 + 5 |
| 512 | 2 + 294 | 3 + **230** | 14 + 14 | 9 + 6 |

The EPYC keeps 24 prefetches and drops the rest; `prefetcht1` and `prefetchw` behave alike. The Xeon waits instead. A burst therefore needs `LoadBytes`, and a prefetch must be spread over other work. The slot of one full packet has 25 lines.

## Decision

| Part | What it does |
|---|---|
| `RunPipeline` | Arrived records, accepted packets and due timers are arrays. Each stage prefetches what the previous one has found, three items ahead: the table entry, the channel and its rack, the packets |
| Egress | It visits only channels that hold packets or owe a report. It used to scan all active ones three times in a batch |
| Acknowledgments | They wait in one buffer. A table by sequence names the packets of a report, so that those load together and not along their list. A confirmation reads no payload |
| Channels | One that a report leaves idle is destroyed at once, and its warm slot is reused. An idle channel takes 32 bytes, not 72. Fair queues, the array of accounts and a saved window exist only where they are needed |
| `Packet` | Two cache lines, not three |
| `WorkingSet` | The host ports' state is listed before a sleep, and loaded at once after it |

## Each change by itself

One fabric runs several builds, each on an equal share of its switches, so all see the same machine. Two equal builds differ by 0.2%. The figures are the ToRs' user time against the previous row.

| Commit | Change | 32 pods, EPYC | 4 pods, Xeon |
|---|---|---|---|
| ac6d0c40 | Pipelines, the egress's lists, `Packet` | -11.7, -9.4, -8.6% | -4.8% |
| b4a77bbd | Idle channels, fair queues on demand, loads for bursts, the buffer of acknowledgments | -5.2, -4.5% | Not measured |
| aa8a5ad9 | `MADV_POPULATE_WRITE` for each new custody chunk | +0.4, +1.6%; kernel time -0.2, +0.1% | Not measured. **Removed** |
| 62e35c7f | One account within the channel; no narrow store before a wide load | -0.6, -0.7% | Not measured |
| 9ee45352 | `WorkingSet`; frames are staged in two passes; the incarnation comes from the rack's path | Not measured | -1.3% |

The EPYC runs lost 9.5 core-seconds to the hypervisor in the first, and 0.3 in the next two together.

The first two rows together, in other work:

| Work | Before | After |
|---|---|---|
| Saturated `small` on 4 Xeon cores, user µs a packet in half of the ToRs, four runs | 1.30, 1.43, 1.47, 1.61 | 1.24, 1.35, 1.43, 1.56 |
| Three permutation steps on `small`, ms; simulated, mean of six seeds | 265.86 | 265.86 |
| p99 of flows up to 15 KB in `storage` at 80%, and in `rpc` at 50%, ms; likewise | 8.92; 4.250 | 8.95; 4.253 |

With all changes, and with the vector shares of the same days, in alternating swings of 4 pods on the Xeon. At most 0.02 core-seconds were stolen in each:

| | 0.4.0 | af4bbbe3 | 0a35caa3 |
|---|---|---|---|
| ToRs' user time, µs a packet | 4.12, 3.75, 4.21 | 5.40, 4.88, 5.03 | 4.53, 4.48, 4.95 |
| A ToR's anonymous and shared memory, MB | 6.7 | 7.6 to 8.0 | 7.6 |

So a ToR still takes more of both than in 0.4.0. Its two huge pages of heap and one of custody are 6 MB in each.

A later 5 s swing on 4 pods showed where the 1.1 MB are: 0.7 in packet buffers beyond the heap, which hold the records that the full arena refuses; 0.2 in the state file; and the rest in the input files and the map of the fabric.
The heap has 1.1 MB unused there, but none on 32 pods, where more buffers on it would displace the channels from the huge pages. So it stays. On 32 pods, an idle ToR has 7.0 MB against 6.9. After one overloaded 4 s swing each, it had 12.9 against 9.4, with 276 and 145 core-seconds stolen.

With these changes, `bench/tor_crashes.py` killed ToRs 1,104 times among 1.9 million packets. None was lost, and the counters were exact.

## Tried without a commit

Each is a line or two, measured on the Xeon only. The first four ran on 7 pods with a noise of 1%.

| Change | ToRs' user time | Remark |
|---|---|---|
| Reads of 20 KB from a stream port, not 44 | +0.3% | 0.4 MB less in the input files. A late batch has less input that is already dated |
| Loading the next frame from an input file at once | +0.9% | |
| No `WorkingSet` | -0.8% | It stays for the EPYC, where the lines that it lists took about 270 ns a packet. Its gain there is unconfirmed |
| No load of the live packets at a wake-up | -0.8% | |
| **Link-time optimization** | -1.7, -2.3%; with wider inlining -2.6% | It has never been active: the project's `-fno-lto` disables the linker plugin despite the later `-flto=auto`, so the earlier figures for it measured only `-O3` and `-fno-plt`. A link would take 100 CPU-seconds rather than 0.5, and of the tests only `bench/tor_crashes.py` has run on such a build (2,078 kills, no loss). **Its flags are removed**: the gain is under 1% of a packet's cost, and the simulator's kills between any two stores would not cover the program that runs |

## Wrong guesses

- **That a batch is small, and its fixed cost dominates.** Most packets arrive in batches of over 80, where whatever was fetched at the wake-up is gone before it is needed.
- **That failed store forwarding costs 6%.** That many samples sit on a wide load after narrow stores, as when a struct is returned. But such a load only waits for older stores that have missed the cache. Without it, the next full store queue does.
- **That page faults are cheaper in bulk.** A million faults take 0.4 µs a packet, but the time is in allocating and clearing the pages.
- **That it is only misses.** With both threads of each core busy, 14,000 instructions take about 2.5 µs by themselves (an estimate).

## Two rules that stay

| Rule | Without it |
|---|---|
| A channel that a later one has overtaken at full uplinks sends one packet anyway (`overtaken_count`) | Every test passed, since none covered it. But the class scheduler does not order the channels of one class. Beside six flows that fill two uplinks, a flow of 300 KB that has only one of them took 165 and 239 ms in the two models, against 39 and 41 (simulated) |
| A backlog's window grows slowly (`RecordBacklogArrivals`) | The simulation tests and 2,800 campaign seeds gave the same verdicts, but [three cases with slow switches](classes-at-the-edge.md#backlogs) had stopped for longer. They were not run again |

## Not built

| Option | Reason |
|---|---|
| Reading frames straight into the custody file, with one checksum and commit for each read | All copies take 250 ns, the checksum 90 and the commits 140, of which about half would go. The kernel would then write the cold memory, as it does for [the arena](transit-path.md#wrong-guesses). One held packet would pin its whole read, and a frame has 18 bytes of headroom where a record needs 58 |
| A second kind of channel in one cache line, for traffic without a backlog or a loss | An estimated 250 ns, for a second copy of the window, loss and give-up rules. Once idle channels are reused warm, a channel's lines miss only at its acknowledgment |
| Limiting a read to what the port will take, so that no rest moves to the input file | An estimated 240 ns under overload. A frame's link time starts at its read, so a late batch would leave the host link idle |
| Acknowledgments for several channels in one record | Two channels of a batch rarely share both racks |
