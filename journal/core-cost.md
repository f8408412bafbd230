# What the core costs a packed ToR

## Problem

On the reference swing, a ToR's user time was 32% of all switches' CPU time, and custody had added 3.6 to 5.3% where 3% was the target. The profile was flat, and
its samples sat on first loads: about 15% of that time is instructions, by an estimate from Cachegrind, and the rest cache and TLB misses.

## Method

Runs differ by 10%, so each comparison was made within one fabric. A wrapper gave each switch its own build, or its own set of changes by an orthogonal design. One 12 s swing
on 8 pods and 8 cores then measures up to 12 changes, each by itself. Unused columns of the design show a noise of 0.3% for ToRs, and 0.5 to 1.5% for the 64 aggregation switches.
Figures are of one tier's CPU time; ToRs have about 60% of the total. Each cell lists its runs.

## Kept

| Change | ToR | Remark |
|---|---|---|
| The flowlet table's storage grows with its live entries | -1.1% | Aggregation -1.3%. Lookups give the same results |
| Prefetch a confirmed packet's record, and erase up to 15 in one later commit | -1.0, -0.5, -0.8, -1.0% | |
| Prefetch the ToR's fixed state at a wake-up: ports, undo log, counters | -1.5, -1.1, -1.6, -1.4% | |
| Prefetch the next packet object | -0.1, -0.7, -0.6, -0.6% | Aggregation -0.5 to -2.0% |
| Prefetch the next channel objects and accounts | -1.0, -0.3, -0.4, -0.7% | |
| Deferred records wait in packets, which the egress keeps without a second copy | -0.4, -0.6% | At most 65,536 records wait, where 64 MB did |
| Prefetch the headers and channels of all due deferred records first; their heap and map too | -1.8, -1.7%; -0.8, -0.9% | With the next row, -3.3 and -3.1% |
| A free list for the fair queues' senders, in place of a `pmr` pool | -0.4, -0.8% | |
| The first 2 MB of the custody file on a huge page (`MADV_COLLAPSE`) | -1.9, -2.1% | Measured after the file had grown. A ToR touched 67 of its small pages in each interval |
| A rack copies the previous rack's ranks and capacities if their inputs are equal | Not measured alone | With the previous row, -4.3% on 32 pods, in one run that includes the page faults |

Collapsing the huge page costs about 10 ms on this virtual machine. Done when the file first grew, it made the 12 s run 2% *dearer*, so it is done at the start.
The rows for the commits, the huge page and a part of the fixed state take back 3 to 4 of the 6 to 9 points that custody had cost a ToR. Of the rest, leaving out the packet's checksum would save 0.6, and the delivery records 0.6.

## Earlier prefetches

Each was turned off in one run, and all stay.

| Without the prefetch of | ToR | Aggregation | Spine |
|---|---|---|---|
| The links | +0.4% | +1.4% | +0.5% |
| The routes (three runs) | 0.0 to +1.2% | +0.6 to 1.8% | +1.8 to 2.8% |
| Live packets; active channels | +1.2%; +1.6% | | |
| Each record's state | +1.7% | +2.2% | 0.0% |
| The next buffer | +1.8% | +5.3% | +6.0% |
| The next custody slot; an accepted packet's channel and route | +1.2%; +1.6% | | |
| The policy's shares | +0.4% | +0.9% | |
| The next packets of queues, and delivery records (five hooks together) | +1.0% | | |

## Not kept

| Change | Result |
|---|---|
| Choose the hop before the copy, so that no load waits for its stores; the same for a packet's sender | No gain. The wait moves to the next load |
| `rep movsb`, `prefetchw`, or prefetching two or three buffers ahead | Spines gain 1% from the last, and ToRs lose 0.3% |
| Prefetch incarnations, all accounts, more of each channel, more packets, or a deferred payload | Each within the noise |
| Unreceived packets in an array, so that a report chases no pointers | +0.9 and +0.8% on the swing. Saturated, one function fell by 1.6% of all samples, and loss detection rose by 0.7% |
| Fair queues stay FIFO up to 32 packets, not 8 | -1.3, -1.5%, but a short flow could wait 58 ms longer at 5 Mbit/s |
| `MADV_POPULATE_WRITE` for each new chunk | -0.3, -0.5%, but a restart with 160,000 packets took 0.22 and 0.26 s, against 0.19 and 0.21 |
