# Work and memory for each rack

Each switch has a route to each of R racks, and each link a vector over them, so any pass or table is quadratic over the fabric. P is the probe period.

## Problem

On 32 cores, 2,048 idle racks took 2.1 CPU s in each period until about 60 P after their start, and 1.3 s later. A third of the first figure was `UpdateSlowHops`, `GetMeanLoad` and `UpdateOverflow`: one late or slow link makes a switch rank
every rack again. The switches had 20 GB of anonymous memory and 13 GB of files.

## Changes

Sizes are computed for 2,048 racks. The gains in CPU time were not measured one by one.

| Change | Effect |
|---|---|
| Hops, capacities and loads are computed once for each *run* of racks with equal inputs. Differences between the neighbors' values are cached for each 64 racks | A pass compares two routes for each rack, instead of reading every port's vector. A simulation with six faults at 85% load gave byte-identical results |
| The best load of 32 racks is a minimum over 16-byte blocks | A few SIMD instructions for each hop and block |
| A rack whose best paths are all under 75% skips the overflow control | No load is read for each rack and port |
| A vector ends before its delays and capacities until one is not zero, and a block's state takes 8 bytes | 24 KB for each link end become 3 to 20 KB. **A wrong guess:** the saving was to be 1.9 GB, but links come up one by one, so the start itself gives many vectors capacities |
| One entry of a probe carries up to 64 equal blocks of delays or capacities, in six unused bits of its index | A capacity that changes for all racks, as after a spine's loss, takes 72 bytes instead of 4,608. Those were 9 to 15 P of a link's budget, in which loads were late too |
| A wire records only the time of its last send to each rack. Its byte count had no reader | 3.2 GB of state files become 1.6 |
| The balance tables are mapped instead of cleared by `calloc`, above 512 KB | Up to 2.7 MB for each aggregation switch and class, until traffic reaches each rack |
| A map entry takes 64 bytes, with a short body inline and its hash recomputed | 104 bytes before |

## Not built

| Option | Why not |
|---|---|
| One route for each run, with an index for each rack | Each changed flag would split or merge runs, and the overflow control keeps state for each rack |
| Capacities as differences from the previous rack | Blocks arrive one by one, and a partial sum is no valid capacity |
| A sparse file for the send times | A full file system would then kill the switch with SIGBUS |

## Limits

On a busy machine, links get different delay levels, which splits the runs of the racks behind them. The start remains quadratic: each switch stores two entries of each other one, and offers them to each neighbor.
