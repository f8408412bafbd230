# Pages, linking and system calls of a packed switch

## Problem

In the reference swing 26 switches share a core, and each wakes with an empty TLB. The profile was flat, but
`clock_nanosleep`, `clock_gettime` and `steady_clock::now`, which do almost nothing, had 2.9% of the samples. Each is the first
touch of a page, which costs about 1 µs under nested paging. So the number of pages matters, and not only the number of cache lines.

## Method

One fabric of 8 pods ran an 8 s swing on 8 cores. A wrapper in place of `suvi-switch` gave each switch one of the builds, or
a random set of changes and in the next run its complement. The figures are changes of CPU time from `/proc/PID/schedstat`, over two to six
runs. For ToRs the standard error is 0.1 to 1 points, and for aggregation switches 0.5 to 1.8. Whole runs of one build differed by up to 14%.

The method has two blind spots. It misses what a change saves at the neighbors. And a build that only one in eight switches ran
cost 6% more by that alone, since the others did not keep its code in the cache, so builds need equal shares.

## Kept

| Change by itself | ToR | Aggregation |
|---|---|---|
| Dense tables and each pool's lowest 512 slots on the heap; link-time optimization of custody and runtime | -1.4% | -1.3% |
| That heap on huge pages | -6.0% | -6.1% |
| A static executable at fixed addresses | -8.1% | -5.4% |
| ASLR again (`-static-pie`), the default | +3.2% | +2.3% |
| Host listeners behind one epoll descriptor | -1.4% | |
| Prefetch of the delay line's next entry, while it held the deferred records; removed with them | -2.6% | |
| Prefetch of whole records that waited in a link queue, before the kernel copies them | -0.8% | -0.8% |
| The same for a write to a stream port | -1.0% | |

`cache-misses.md` had rejected huge pages at 6.4 GB, because each sparse pool got its own. Now the pools' first slots share one or two, and the
rest of each pool is still returned to the system. The allocator remains glibc's. Its tunable `glibc.malloc.hugetlb` was not tried: it
needs an environment variable from every launcher, and faults huge pages in while the switch runs, which can wait for compaction.

Shared libraries with `-no-pie` were 4.2% slower than the static executable, and 1.8% with a static libstdc++. The Debian package keeps
shared libraries. Debian's static libxxhash lacks the choice of vector width, so custody makes that choice itself.

The older prefetches were removed one at a time, and all stay. They save: the next free buffer 1.8% of a ToR and 8.5% of an aggregation
switch; the wires' per-rack counters 0.6% and 2.3%; each record's state before a datagram is handled 0.6% and 3.0%; the next header in a link queue
0.1% and 2.4%.

## No gain

| Change by itself | ToR | Aggregation |
|---|---|---|
| The stack on the huge page | -0.3% | +0.1% |
| The state file on a huge page, for 2 MB more | -0.5% | -0.3% |
| The code on a shared huge page | -0.5% | -0.8% |
| 2 MB alignment of the position-independent executable | +0.5% | -0.4% |
| Prefetch of the code's page table entries | +0.8% | +0.5% |
| Prefetch of the wires' shared counters; of their last gaps | -0.1%; -0.2% | -0.5%; -0.8% |
| Prefetch of the receive buffers; of the host read buffer | +0.2%; +0.5% | -0.6% |
| The constructors' small objects in one block; its prefetch at each wake-up | 0.0%; -0.1% | +0.7%; -0.2% |
| 16 gaps in a wire's schedule rather than 64 | 0.0% | -0.2% |
| 1 or 4 receive buffers rather than 2 | +0.2%; +0.7% | +0.4%; +1.5% |
| One copy and `sendto` rather than a gather list | -0.1% | -0.3% |
| `MADV_POPULATE_READ` for each new custody chunk | +0.1% | |
| `-O2`; `-march=x86-64-v2` | +0.3%; +0.2% | -1.5%; -2.7% |

The probe socket's BPF program costs the senders 0.95% of all CPU time. Clearing `SO_REUSEPORT` on the data socket bypasses it, and was done while under a quarter of the
datagrams were probes. Those probes then caused 4 to 10% more wake-ups, which cost about as much.

## The heap at full size

One run of 32 pods on 32 cores, a 12 s swing, with a quarter of the switches for each row. CPU time, and mean memory at the end:

| Huge pages of a ToR and of a transit switch | ToR | Aggregation |
|---|---|---|
| None | +6.9%, 5.1 MB | +3.1%, 3.5 MB |
| 6 and 4 MB | 0, 8.1 MB | 0, 5.4 MB |
| The same with 1,024 slots of each pool | +1.5%, 9.0 MB | +0.8%, 5.8 MB |
| **4 and 2 MB**, chosen for memory | +2.4%, 7.3 MB | +1.8%, 4.8 MB |

A dump of the heaps showed a bug in that run: the chunk that pads the heap up to the huge page reached into it, and wasted up to 2 MB of it. It is fixed.

## Saturation

`small` on 16 cores, 80 MB from each host, one run each. CPU µs for each packet, user and kernel:

| | Gbit/s | ToRs | Aggregation | Spines | Hosts |
|---|---|---|---|---|---|
| Sockets without a protocol, offered 38.4 | 38.0 | 1.5 | 1.3 | 0.6 | 0.8 |
| 07cec71 | 20.4 | 1.62 + 2.13 | 0.62 + 1.55 | 0.28 + 0.69 | 0.93 |
| With the custody file | 19.3 | 2.15 + 2.50 | 0.69 + 1.55 | 0.33 + 0.67 | 0.86 |
| With huge pages and static linking too | 20.7 | 2.01 + 2.52 | 0.56 + 1.56 | 0.25 + 0.68 | 0.87 |

85% of the bound allows about 5 µs for each packet. The kernel and the hosts alone take 5.6, so no saving of user time reaches it. In a later series, with 22.6
and 23.9 Gbit/s as the baseline, 2 ms batches carried 26.1. `ingress_buffer=256` removed nearly all of the ToRs' 400,000 page faults, but carried 20.6.

With all kept changes, three alternating runs carried 18.5, 21.4 and 21.6 Gbit/s, against 20.3, 20.4 and 24.0 at 07cec71. The ToRs cost 4.2 to 4.8 µs
against 3.4 to 4.0, and have twice the page faults, 88% of them in the copy of a packet to a new buffer.
