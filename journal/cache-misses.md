# Cache misses of a packed switch

## Problem

The reference swing at 5 Mbit/s saturated 32 cores, and the switches cost twice the socket-only bound.
The profile was flat, and every sample sat on the first load of some object. With 26 switches on a core,
each wakes with nothing in the cache or the TLB. On this virtual machine, under load, a dependent load
over 1 GB costs 730 ns, a cold copy of 1,450 bytes 330 ns in address order and 760 ns at random, and a
hot copy 25 ns. By a count from the code, one small flow's packet touched about 45 cold lines at its
two ToRs.

## Method

Two fabrics of 8 pods ran at once on 12 cores each, at 70% load with 133,000 open flows, and then
swapped cores. Each row is measured against the row before it; where it names several changes, only
their sum was measured. Identical programs differ by 2%.

| Change | ToR | Aggregation | Spine | Kept |
|---|---|---|---|---|
| Pools fill the lowest free slot; packets apart from buffers; small slots for acknowledgments | 0% | -4% | -5% | Yes |
| 2 receive buffers rather than 8 | -1% | -1% | -3% | Yes |
| Prefetch the next free buffer | -4% | -7% | -7% | Yes |
| Compact channels: a 16-entry resequencer window that grows, no arrays to clear, deadlines in one array; prefetch of each record's channel | -9% | -3% | 0% | Yes |
| Write to the hosts before reading them, so that the ingress reuses hot buffers | -2%, and 15% less memory | | | Yes |
| Prefetch all live packets, channels and routes at a wake-up; choose the hop from the received bytes | -3% | -2% | +1% | Yes |
| Batches of 25 ms rather than 20 | -7% | -8% | -6% | Yes |
| Link-time optimization without a PLT | -2% | -2% | -1% | Only for a saturated switch (`switch-cost.md`) |
| Huge pages for all pools and the heap | -4% | -4% | -3% | No: 6.4 GB against 0.4 |

The batch interval was measured in one separate pair of runs, before the other changes. Together the changes take 25% off, and the swing
is no longer CPU-limited.

## Wrong guesses

- Huge pages halve the cost of a random load in isolation, so they seemed the main lever.
- The prefetches first did little, because GCC had deleted them: it removes a loop or a call whose only
  effect is `__builtin_prefetch`. An empty `asm volatile` keeps them.
- Forwarding from the receive buffer without a copy was worked out, not built. It touches as many cold
  lines as one hot receive buffer and a copy, and needs a second `iovec` for each visited list.

## What is left

A switch at 60% load spends 390 µs of each batch in the kernel and 250 µs in user space, against the
bound's 300 and 20. No user function has more than 16 µs. About 80 µs of the difference is the payload:
the bound resends one hot buffer, and a switch must gather a batch of different packets. The rest is one
or two misses each in the flowlet table, the shares, the wire's counters and the channels. A flowlet
table that grows with its load would save about 2%, and polling the listeners through one descriptor 1%.

## The reference swing before these changes

Version 0.1.0 was CPU-limited at 5 Mbit/s in all three runs: 7.6 to 13.6 GB of memory, probes at up to 4% of
a link, 0.85 to 6.8% of the bytes resent, and delivery gaps of 6 to 35 s. Its permutation was 2.63 times
faster than under `ecmp`. Timed alternately at 60% load, three runs each, its switches took 23.5 to 24.0
cores, and commit 722fc76 took 16.4 to 18.3.

## Returning memory

In a 30-minute soak the ToRs' mean memory rose in steps from 7.4 to 12.4 MiB, because each pool kept the pages
of its worst peak. Filling the lowest slot first leaves the unused pages at the end, so one `madvise` every 10 s
returns them. The same soak then stays near 8.5 MiB, with peaks of up to 10.9 after faults.
