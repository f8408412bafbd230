# What limits one switch on one core

## Problem

The first run of `switch-bench forwarding` gave 2.2 million 64-byte packets per CPU-second in transit against a target of 5, and
0.57 million 1,400-byte packets against a socket-only bound of 1.9. A saturated ingress ToR moved 0.06 to 0.3 million.

`perf` showed no expensive logic. Its samples fell on the first instruction that touches a packet in each function, and
one lookup in the 512 KB flowlet table cost 330 ns: on this virtual machine a cache and TLB miss costs as much as a whole
small packet should. A batch read all its input before it wrote any output, so packets left the cache in between, and
each occupied a slot of 1.7 KB whatever its size.

## Options

Each change alone, in million packets per CPU-second: the median and range of three alternating runs of 0.3 s, with
`ingress_buffer=1024`. Compilers and simulations shared the machine and its cache, so only large differences mean anything. The
bound was 1.9 to 3.2 for 1,400 bytes.

| Change | Transit, 64 B | Ingress, 64 B | Egress, 64 B | Transit, 1,400 B | Kept |
|---|---|---|---|---|---|
| None | 3.7 (3.5-4.8) | 0.52 (0.48-0.63) | 1.4 (0.9-1.5) | 0.79 (0.67-1.23) | |
| Send a link's queue as soon as it fills a datagram | 5.8 (4.3-6.2) | 0.63 (0.53-0.84) | 1.2 (0.6-1.4) | 1.25 (1.25-1.42) | Yes |
| 320-byte slots for small packets | 5.1 (5.1-5.5) | 0.75 (0.61-2.37) | 3.0 (2.6-3.5) | 0.92 (0.74-0.95) | Yes |
| Copy small records into one buffer before `sendmsg` | 5.0 (4.4-5.0) | 0.62 (0.51-0.96) | 0.8 (0.5-2.2) | 0.72 (0.65-0.79) | No: a second copy, for a gain in one column |
| Prefetch the next free slot and queue entry | 4.2 (3.9-4.8) | 0.74 (0.56-0.78) | 1.2 (1.1-2.3) | 0.70 (0.63-0.98) | No: within the noise |
| Huge pages for the pools | 5.1 (4.6-5.1) | 0.62 (0.60-0.69) | 1.4 (0.01-3.9) | 0.77 (0.70-0.86) | No: 2 MB steps in each of 832 processes |
| All five | 4.6 (4.6-6.1) | 1.6 (1.4-2.8) | 3.1 (3.0-5.8) | 1.36 (1.16-1.36) | |

None of them moved a ToR's rate with 1,400 bytes beyond the noise. The run at 0.01 was not profiled; the suspect is the
resequencer's insertion, which is linear in the number of held packets.

Writing to hosts in mid-batch, every 400 KB, gained nothing at the egress: 0.75, 0.76 and 1.00 against 0.76, 0.79 and 1.04.

## What was left then

A saturated ToR keeps its whole ingress buffer full, and cycles through it in FIFO order, so every packet is cold at each of
the four times that it is touched. That buffer is sized to ride out a failure at the link rate, which for the benchmark's links means
28 MB per port; it is now capped at 4,096 packets. A smaller `ingress_buffer` trades that slack for speed. The structural fix is to keep packet metadata in dense
arrays by sequence, apart from the payloads, so that acknowledgments and resequencing never touch a packet's own page.

## Kernel TCP on TAP ports

The slowest flow of a 64-flow permutation first took 1.5 to 1.6 times the ideal, while the mean took 1.2. `ss` showed a round trip of
46 ms over a fabric whose own was 7 ms. A TAP device takes frames at any rate and releases the socket's memory at once, so
TCP filled the device's FIFO, and the acknowledgments of the host's incoming flow waited behind that.

| Option | Slowest flow / ideal, four runs |
|---|---|
| No shaper on the host | 1.47 to 1.58 |
| The same with `ingress_buffer=4096`, which ended all refusals | 1.50 to 1.57 |
| `tbf` at 99% of the link rate on the host | 1.31 to 1.40 |
| Both | 1.29 to 1.35 |

Loss at the ingress buffer was the first guess, and was wrong. `suvi netns add` installs the shaper, as the kernel baseline's hosts have one.

## Batches that fit the cache

The layout changes in `cache-misses.md` did nothing for a saturated ingress ToR, whose batch still read
every port's whole buffer before it sent anything. Million packets/s; single runs on a busy machine,
except the last row, which has medians of five alternating runs on a quiet one:

| Change | Ingress, 64 B | Ingress, 1,400 B | Egress, 64 B | Egress, 1,400 B | Transit, 64 B | Transit, 1,400 B |
|---|---|---|---|---|---|---|
| Before | 0.22 | 0.23 | 1.43 | 0.44 | 4.7 | 0.96 |
| At most 384 KB from the hosts in a batch, and delivery after as much; sockets take turns | 0.99 | 0.48 | 2.22 | 0.65 | 4.0 | 0.79 |
| Poll for some intervals after a large datagram | 1.29 | 0.44 | 2.23 | 0.75 | 4.7 | 0.81 |
| `-O3` with link-time optimization, against `-O2` | 1.62 to 1.67 | 0.67 to 0.66 | 2.82 to 3.36 | 1.09 to 1.09 | 4.70 to 4.61 | 1.12 to 1.22 |

Delivery in mid-batch had gained nothing earlier, because one socket was drained before the next, and so
nearly every packet waited for a predecessor. Polling targets the cost of waking a blocked receiver,
which fell from 15-20% of a transit switch's time to 9%. It first applied from 48 KB, which an ingress
ToR's datagrams just missed; with 16 KB, and twice as many intervals, its 1,400-byte rate was 0.67 against
0.47, in benchmarks on two different machines.

The ingress profile is now flat: 12% choosing among eight hops, 7% the flowlet table, 8% acknowledgments.
A transit switch could append records straight to a datagram for each link, with no packet object. That
was not built: it is a second forwarding path, which must be undone when a hop fails before the batch ends.

## After exact wires, fair queues and the new recovery

Together these cost 15 to 35% of each role's rate. The profile was flat again: a packet takes about 10,000 instructions over
five switches in the simulator, which has no link-time optimization, and no function has more than 4% of them.

The changes below remove the profile's largest entries. The shares are of one switch's samples, on a busy machine.

| Change | Share before | After | By itself, million packets/s in three runs (without it) |
|---|---|---|---|
| Copy many small pieces into one before `sendmsg` | Kernel copy at 64 B: 9% ingress, 13% transit, 19% egress | 1 to 2%, and 1 to 5 points more in `memmove` | Transit, 64 B: 3.51, 3.04, 2.89 (3.88, 3.58, 2.56) |
| The resequencer scans only what a release can affect | 11% of the egress | Not lower at 64 B, where random flows have distant predecessors | Egress, 1,400 B: 0.77, 0.79, 0.46 (1.02, 0.81, 0.65) |
| Prefetch the next packet of fair and link queues | 12% of the ingress in the first reads of header and flowlet | 2% | Ingress, 64 B: 1.10, 0.88, 0.75 (1.11, 1.07, 0.78) |
| An ingress ToR sends a full link queue at once | 10% in the link queue | 4% | Ingress, 64 B: 1.06, 0.65, 0.64 (the same) |
| Search a wire's gaps from the last result, no `rep stos` for a new packet, no branch on hop scores, the sender from the port | 1 to 4% each | | Ingress, 64 B: 1.19, 0.83, 0.89 (the same) |
| Stage at most 256 KB for a host | 9% of a saturated fabric on 8 cores | | Saturated `small`, Gbit/s: 22.8, 10.7, 14.8 (23.1, 10.8, 12.1) |

**No change shows a gain by itself, and some read lower.** The host's other tenants took more CPU time as the benchmark went on,
and the single changes always ran after the baseline, so those runs cannot resolve 10%. A repetition must shuffle the order. All changes
together, directly after the baseline, in the quietest round and the two others:

| Role | Version 0.1 | Before | After |
|---|---|---|---|
| Transit, 64 B | 4.57, 4.71, 2.47 | 3.88, 3.58, 2.56 | 4.33, 3.63, 2.38 |
| Ingress, 64 B | 1.73, 1.39, 0.90 | 1.11, 1.07, 0.78 | 1.27, 1.07, 0.78 |
| Egress, 64 B | 2.84, 2.43, 1.52 | 2.17, 1.58, 1.37 | 2.25, 2.38, 1.45 |
| Transit, 1,400 B | 1.05, 0.92, 0.82 | 0.92, 0.85, 0.67 | 0.89, 0.89, 0.67 |
| Ingress, 1,400 B | 0.67, 0.58, 0.52 | 0.45, 0.42, 0.40 | 0.44, 0.43, 0.38 |
| Egress, 1,400 B | 1.13, 1.07, 0.83 | 1.02, 0.81, 0.65 | 0.99, 1.00, 0.78 |
| Saturated `small`, Gbit/s | 21.9, 10.0, 10.0 | 23.1, 10.8, 12.1 | 23.7, 10.6, 10.6 |

So most of the loss remains, and the ingress ToR's third at 1,400 bytes is unexplained. The wrong guess was that a profile from 8
shared cores stands for 32 free ones: there the neighbors are slow and queues are long. The next step is a profile of that row on a quiet machine.

### The length of an elephant's flowlet

The slowest flow of a simulated permutation on `small`, in ms, for three seeds:

| Link rate, step | 1 packet | 50 µs of the link | Longer |
|---|---|---|---|
| 1 Gbit/s, 5 ms | 6.65 to 6.76 | 4 packets: 6.65 to 6.76 | 8: 7.07 to 7.15; 16: 7.15 to 7.44 |
| 1 Gbit/s, 20 ms | 21.47 to 21.64 | 4: 21.65 to 21.75 | 8: 21.97; 16: 22.47 (one seed) |
| 2 Gbit/s, 10 ms | 11.65 to 11.76 | 8: 11.76 to 11.96 | |
| 4 Gbit/s, 5 ms | 6.98 to 7.14 | 16: 7.08 to 7.15 | |

`auto` is therefore 50 µs of the ToR's slowest link, and at most 16 packets. The asymmetric step at 1 Gbit/s goes from 1.088 to 1.090 of its
bound. On real processes at 2 Gbit/s, 16 packets carried 7.8 and 7.9 Gbit/s on 8 cores against 6.6 and 7.2. On 32 cores, 8 packets carried
23.7 against 23.1.

### Not kept or not built

- A batch footprint of 192 or 96 KB in place of 384: the ingress at 1,400 B fell from 0.51-0.61 to 0.40-0.51 and 0.22-0.38.
- `ingress_buffer=512` carried 7.4 Gbit/s on 8 cores against 6.6 and 7.2, but gives up the slack for a failure.
- Sends from the receive buffer in transit could save the copy and its prefetch, 8% at 1,400 B. The kernel takes 77% there.
- The traffic hosts take 9% of a saturated fabric's CPU time.

## System calls in one batch

| Call | Count |
|---|---|
| `clock_nanosleep`, and `ppoll` without a timeout | One each. An idle switch first blocks in `ppoll` |
| `recvmmsg` | One for every 2 datagrams or GRO trains |
| `sendmsg` on UDP | One for each link that has output, and for each further 64 KB. It uses GSO on a small underlay MTU |
| `recv`, `sendmsg` on a stream port | One of each for a port with traffic |
| `read`, `writev` on a TAP port | One for each frame, or for each large TCP segment |

A switch has one UDP socket if `net.core.rmem_max` lets it hold what the links deliver in a dead interval. Otherwise it opens
up to one per link, all on the same address and port. With a neighbor on another machine, each link also sends on a socket of
its own, so that datagrams that wait for a dead machine's ARP reply block no other link. One more socket receives the periodic
probes, which wake no switch.

## How `switch-bench forwarding` measures

Eight pairs of hosts send 100,000 flows as fast as backpressure allows, from ingress ToRs through transit switches to egress ToRs.
The tier under test is one switch on a core of its own, and the other tiers have eight each. Links run at 10 Gbit/s, with a batch
interval of 100 µs and a probe period of 10 ms. The rate counts packets that hosts received, and a lost or reordered packet fails the run.

The bound is one thread that receives 64 KB messages and sends them on, with GSO and GRO on the small underlay. Its bytes per
CPU-second, divided by the IP packet size, are about 2 million 1,400-byte payloads.
