# The kernel's half of a packet's cost

## Problem

On 32 EPYC cores, a packet of an 8 s reference swing took 25.3 µs, against 23.9 for 0.4.0. The kernel had 12 of them. The same packet took 14.6 µs on 8 pods and 8 cores of that machine, and 11.4 on 4 cores of a Xeon. ToRs woke a third more often than in 0.4.0,
the fabric sent a tenth more datagrams, and a run had a million page faults. The target was 14 µs.

**It is missed.** The sections below show that the sockets alone take 6 µs there with every byte in the cache, and that the number of their messages is fixed by the latency.

## Where the kernel's time goes

`perf record -e cpu-clock -g` on all 32 cores, in ns for each packet. A packet has 0.36 datagrams, and about 0.3 writes to a host's socket.

| | ToRs | Aggregation and spines | Hosts | Heartbeat threads |
|---|---|---|---|---|
| Sending datagrams, without the copy; with the system calls' entry | 1,020 | 2,070 | | 450 |
| Receiving them | 390 | 550 | | 150 |
| Their copies | 620 | 1,690 | | |
| Hosts' sockets; their copies | 990; 550 | | 810; 300 | |
| Polls, and `SIOCOUTQ` | 320 | 70 | 140 | 40 |
| Context switches, timers and sleeps | 290 | 180 | 50 | 70 |
| Page faults, and growing the custody file | 340 | 90 | 40 | |

So a datagram costs 11 µs besides its copies, and a write to a host 6. No function other than the copies has over 1.3% of a packet's time.

## Why 32 pods cost more than 8

Small loops, on that many of the machine's cores at once; ns for each thread:

| Threads | 1 | 8 | 16 | 32 |
|---|---|---|---|---|
| 6,000 independent additions | 1,022 | 911 | 1,170 | **1,380** |
| A dependent load within 4 MB for each thread | 18 | 18 | 33 | **63** |
| Copying 1 KB within 4 MB | 37 | 29 | 40 | **142** |
| Copying 1 KB within 32 MB | 64 | 219 | 399 | **850** |
| A datagram of 64 bytes to oneself; of 11,776 | 4,944; 6,360 | 5,221; 6,916 | 5,711; 7,350 | 6,248; 8,229 |
| 11,776 bytes through a Unix stream socket | 4,721 | 5,608 | 6,604 | 8,126 |

The rise is the machine's, and no lock's: plain additions slow down by half, as they do on two threads of one physical core. Each thread's part of the last cache also falls below 4 MB, and all threads share 38 GB/s of copies from memory. The guest is shown one thread for each core and one cache,
so no placement can take account of either.

With hot caches, 0.36 datagrams at 9.2 µs (timestamps add 0.27 to the table, and the socket group 0.64) and 0.3 host writes at up to 8.1 are 5.7 µs for each packet. This processor's mitigation of speculative returns (Safe RET) is the likely reason that even trivial kernel functions show in the profile: the
Xeon takes 2.1 µs for the datagram that takes 4.7 here.

## The differences from 0.4.0

They are effects of overload. The swing's peak needs a packet in 13.8 µs on each core, so both versions are `cpu_limited` and deliver 81 to 86% on schedule. On 8 pods, which are not, the heartbeat threads used no time at all, and there were 46,000 page faults.

| Symptom | Cause |
|---|---|
| 376,000 more datagrams, 120,000 more wake-ups, 0.85 to 1.2 µs | Heartbeats. The ToRs take nearly all of the lateness, by their [weights](scheduler-weights.md): 93 ms at p99, against 46 in the other tiers |
| A million page faults | The late ToRs' buffers grow to 12 MB each. 58% are in the copy of a packet to a new buffer, 10% in receive calls, and 9% in new channels |
| 0.8 µs in routing | 30,000 suspicions of late neighbors. Each withdraws flags, so most batches of every switch emptied its forwarding table and checked its queues |

## Each change by itself

Equal swings on this machine took 23.0 to 26.5 µs, which hides any of these changes. So one build had a switch for each, and a script set them all at random every 150 ms during a steady load of 40%. Each setting was followed by its complement, and a least-squares fit of 207 pairs gives the
effects on the CPU time of all processes, hosts included. The standard error is 0.11 points, and the hypervisor took 0.56 s of 1,567. On 4 pods and 4 shared Xeon cores it is at least 0.5.

| Change | 32 pods, EPYC | 4 pods, Xeon | Verdict |
|---|---|---|---|
| Records go to a second loopback address, past the `SO_REUSEPORT` group and its program | **-1.03%** | -2.8, -2.0, -1.6% | Kept. It gains nothing where `net.core.rmem_max` needs several sockets |
| `SIOCOUTQ` and its `poll` every 100 ms, not 10 | -1.00% | -0.5, -2.7, -1.3% | It would loosen `unread`. The batch's own poll now validates the sample, which saves half of the calls; that was not timed |
| The `Link` objects are loaded at a wake-up, [not prefetched](edge-pipeline.md#zen-3-drops-prefetches) | **-0.44%** | +1.5, +1.6, -0.5% | Kept: the EPYC is the machine that runs out of CPU time |
| Paged buffers for UDP, through `UDP_SEGMENT` | -0.56% | +1.3, +2.7, +0.9% | No |
| Loads for the payloads that have waited in a queue | -0.36% | +1.1, -1.1% | No: the whole effect was in the hosts, which it does not touch |
| The traffic hosts on their ToRs' cores | -0.26% | -1.6% | No: a busy pod could not shed its hosts. The commit is "Run the traffic hosts on the cores of their ToRs" |
| `SCHED_BATCH` for the switches | -0.18% | -0.9, -0.4% | No, but see below |
| No `MSG_CONFIRM`; no source address in the receive call | -0.12; -0.09% | | No |
| Loads for the links' other state; for all routes; for a host's frames; for queued headers | +0.05; +0.41; +0.10; +0.02% | | No |
| Prefetches for the payloads that have not waited | 0.00% | | No |

Three changes are not in that experiment:

| Change | Result |
|---|---|
| Shares and credits of four ports in one vector, with bit-identical results | In transit on 32 pods, `UpdateMultipliers`, `UpdateShares` and `RecordPacket` fell from 161 to 114 ns a packet. `ChooseHop` did not (158, 176): most of it reads each link's queue. One profile each |
| A rack takes the forwarding group of the previous one with the same hops and capacity hash | `GetPathCapacity` in transit fell from 114 to 33 ns. `FindOrAddGroup` stayed at 195, which is probably the miss of the route |
| Profile-guided optimization, two builds within one fabric on the Xeon | 6.4% less user time, and 3.9% less in the switches. Not adopted: the build would compile twice and run a fabric in between. On the EPYC its training run failed, so there is no figure |

## Under overload

Whole 8 s swings at 5 Mbit/s, one run for each figure; the hypervisor took at most 0.17 s in each.

| | µs a packet | On schedule, % | Longest delivery gap, s | Resent |
|---|---|---|---|---|
| As it is | 22.2, 21.8 | 87.8, 88.4 | 1.8, 2.1 | 7,187; 9,157 |
| Transit switches run once in two intervals while their input has `kOverloadFlag` | 21.8 | 88.6 | 3.1 | 27,485 |
| No link of a late neighbor is overdue | 22.0 | 84.4 | 1.6 | 41,376 |
| `SCHED_BATCH` with slices of 10 ms, so that no batch is preempted | 21.9, 21.3 | 85.2, 89.1 | 1.5, 1.1 | 1,577; 314 |

The first variant also lost in the **simulator**, with 2 pods on 2 cores: 70.3% on schedule against 74.8 at 20 Mbit/s, and 87.6 against 88.6 at 16. Its commit is "Let transit switches yield their core to overloaded ToRs". The last one deserves more runs, and a check of the small flows' delay.
Heartbeats that end 2 periods after the last late batch, not 8, took 0.91 µs against 0.81 to 1.25, which resolves nothing.

## The link rate, the probe period and memory

One run each, of 0.4.0 and of d35d49e0 with the second address. An unloaded 8 s swing has 98.4% on schedule, because of its last round trip.

| | On schedule, % | µs a packet | `cpu_limited` | Aggregation switches and spines, MB |
|---|---|---|---|---|
| Swing at 3.5 Mbit/s | 98.7; 97.8 | 21.4; 22.5 | Neither | 1,203; 1,194 |
| At 4 Mbit/s | 98.6; **91.5** | 21.2; 23.3 | The second | 1,321; 1,846 |
| `uniform` at 50% for 4 s, 50 ms probes | 98.9; 98.6 | 25.4; 28.6 | Neither | 1,097; 1,025 |
| 36 ms probes | 99.0; 99.3 | 31.2; 34.3 | Neither; 2 and 111 links went down | 1,100; 1,040 |

So the rate that holds was **lower** than 0.4.0's, and neither version's shortest period was found. In the later version's light runs, the median ToR had one stall of 93 to 131 ms. Its size fits the walk over all Unix sockets that each accepted host then caused, which 23a55811 has removed since. These rows were not measured again.

## Wrong guesses

- **That misaligned pieces make the kernel's copies slow.** A hot `rep movsb` of 1,450 bytes takes 32 to 52 ns at any alignment, and eight pieces cost a datagram 0.2 to 0.5 µs more than one. The copies take 300 ns because they miss.
- **That a pod's data could pass from tier to tier in the cache.** A pod moves 2 MB through each stage at the peak, and its core has 512 KB. One host thread for each rack took 24.6 µs, and one for each pod 24.4, against 24.3 and 25.6 for free threads.
- **That equal weights would spread the lateness.** The aggregation switches then starve instead, with twice the memory and longer gaps (8 pods on 4 Xeon cores).
- **That 127.128.0.1 was a safe second address.** Two machines of a test differed in just that bit.
