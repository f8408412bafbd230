# What the stream ports and the traffic hosts cost

## Problem

On 32 Zen 5 cores, a packet of the reference swing took 15 µs. The hosts' sockets had 1.5 of the ToRs' 2.8 µs in the kernel, and the traffic hosts took another 1.9.

Figures are from 3 shared cores of that machine. The ToRs' are from one fabric of 832 switches, slowed down 9 or 11 times, whose switches alternate between two builds; equal builds differ by 0.3%. The hosts' are from two fabrics of 2 pods that ran at once on the same cores, where equal ToRs differed by 0.2 to 0.5%.

## Where the time goes

`strace` and `perf record -g` of a loaded ToR with 8 hosts. An interval has two wake-ups, and 67 packets in each direction.

| Call | In an interval | µs each | Of which |
|---|---|---|---|
| The ToR's write | 12 | 3.6 | Allocating and charging the buffer 48%, the copy 13% |
| Its read | 8 | 4.6 | Freeing and uncharging 49%, the copy 32% |
| `SIOCOUTQ` | 12 | 1.1 | |
| `ppoll`, links and control included | 2 | 8.6 | |
| A host's read; its write | 8; 8 | 5.2; 2.9 | Freeing 51%; allocating 62% |

Several suspects were innocent. No read found nothing, no port got two writes in one batch, and each `sendmmsg` has one message, whose `msg_len` is custody's commit. The input file takes only what the port cannot take yet.
The cost is for each socket buffer, and most of it is cache misses in the kernel's objects, which a process cannot prefetch. So only fewer messages help.

## Each change by itself

| Change | Gain | Kept |
|---|---|---|
| One write in an interval, not a second one for the frames that crossed their link after the delivery phase | 2.1% of the ToRs, 5% of the hosts; the step stayed at 1.15 to 1.16 times its bound | For hosts that read in batches (`DeliveryPacer`); the others would wait longer |
| The ports' state is loaded before the samples, not after them | 1.0 and 1.6% of the ToRs | Yes |
| A connection's unread writes are within it, not in a deque's block | 0.3 and 0.9% of the ToRs, together with the next row | Yes |
| The driver's shared counters and commits are loaded too | -0.2 and 0.3% | No |
| `SO_MEMINFO` for `SIOCOUTQ`, which avoids the ioctl's security hook | -0.2% twice | No: "Read a stream socket's queue with SO_MEMINFO" |
| The heartbeat thread has its own descriptor table, so that no call counts references | 0.7 and 0.2% of the ToRs, 0.2% of the aggregation switches | Yes, as a part of the work on heartbeats |
| The memory budget reads no `memory.stat` where that can show no limit | A cold measurement takes 250 to 300 µs, not 450. Each ToR makes one in each second in which its buffers grow, so all do as a step begins | Yes |

### The traffic hosts

Their checks are unchanged. The first two rows together save 4.4% of the hosts' CPU time in a 30 s swing: 1.92 µs a packet against 2.01.

| Change | ns a packet in its functions, one profile each | Kept |
|---|---|---|
| Slow flows' timers are sorted in bulk (`TimerQueue`), and not popped from a heap of hundreds | 117 to 60 | Yes |
| The digest's bucket is prefetched with the packet's flow | 61 to 5, and 3 more in the prefetch | Yes |
| Huge pages for the whole heap (`glibc.malloc.hugetlb=1`) | 1.99 µs in all, with and without | No |

The machine was 16% faster during the second profile, so those figures overstate the gains.

### Following the long cycle

A ToR that is short of CPU time runs once in two intervals, and its hosts still run in each. So a flag in the shared state told them, and they then ran once, in the half of the cycle that the ToRs leave free, and two intervals ahead of their links.
Alternating runs in real time on 3 cores:

| | As it is | Following |
|---|---|---|
| Hosts, µs a packet, in the steps on 5 pods; means of 11 | 1.60 | 1.41 |
| Those steps, at the cores' capacity, over their bound | 1.30 (1.21 to 1.45) | 1.29 (1.24 to 1.38) |
| Steps on 6 pods, far beyond it | 1.71, 1.74, 1.53 | **1.51, 1.56, 1.43** |
| 7 s swings on 5 pods at 5.5 Mbit/s: on schedule, % | **98.4, 97.8, 98.5** | 98.1, 97.8, 97.7 |
| Their CPU time, µs a packet | 12.1, 11.8, 12.2 | 12.4, 12.3, 12.2 |

The hosts see each packet up to an interval later, and near the capacity nothing makes up for that. It is removed; the commit is "Let the traffic hosts follow their ToRs' long cycle". It has not run on 32 cores.

## What stands in the way

| Part | Why it stays |
|---|---|
| One `SIOCOUTQ` for each write: 0.14 µs a packet | A close with unread frames frees them all, so only an earlier sample bounds `unread`. `POLLOUT` is free, but shows only that under a quarter of the buffer is used, which is more than a batch. A lone write needs no sample until the next one, which under load is the same number of samples. An edge-triggered `EPOLLOUT` would cost the host a callback for each read |
| The buffers' sizes | `unix_stream_sendmsg` derives the head and the pages from the write's size, and the framing has no padding |
| 0.35 µs in the hosts on 32 cores, in `page_counter_charge` and `page_counter_cancel` | Version 1 of the memory cgroup counts kernel memory without batching, in one counter for each level, and all hosts run in the same stage. On 3 cores it is under 0.1. Spliced pages would avoid it, but each host would write to a cold ring; not built |
| The ToR's poll of its hosts at the delivery phase, about 0.08 µs | Traffic hosts have no input then, but another client's frames start on their link when they are read. The write needs the same cache lines; not tried |
| The hosts' poll, 0.16 µs | Most of it is the first miss of each socket, which the read would otherwise take (by the profile; not tried) |

## TAP ports

`bench/real_hosts/tcp_throughput.py` on 3 cores, alternately with 0.5.0. Before any work on speed, the medians of five trials were 7.6 Gbit/s against 7.7; later, those of ten were 7.5 against 7.0. Trials range from 6.4 to 9.8, so the rebuilt queues cost nothing that this resolves.

## Wrong guesses

- **That a slowed fabric scales everything.** The monitors of `suvi run` poll every 20 ms, a memory credit lasts 1 s, and a blocked port is queried every 50 ms. In a slowed step they looked like 0.4, 0.4 and 0.5 µs a packet. In real time on 32 cores the monitors take 0.02, and five runs in real time, two of them saturated, made 17 queries in all. So a later first query and a stored inode of the peer were not built.
- **That the load of the ports' state was too large.** It takes 60 ns a packet for 27 lines of each port. The few lines that were touched before it took 95.
