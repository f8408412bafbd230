# Counting instructions in CI

## Problem

Between 0.1.0 and 0.2.0 the packet path grew by a third, and no check noticed. CPU time varies by more than 10% between runs on a shared
machine, so it cannot gate a commit.

## Decision

`bench/instruction_count.py` runs Cachegrind on a simulated 2 s swing of two reference pods, and divides by the delivered packets. The count
includes the simulated hosts, the checker and the result files, and no kernel time or cache misses. It therefore shows that work was added, not
what that work costs. Hardware counters were no option, since many virtual machines lack them.

## Recorded figures

Each rise needs a row with its reason.

| Instructions for each packet (simulated) | Reason |
|---|---|
| 21,917 | Release 0.2.0 |
| 22,788 | Flooding the map once after the start. A run with one packet takes 350 million instructions against 226, which is 871 for each packet of the swing. The measured count is 23,357: source routes, the ledger and the lag measurement use 2.5 of the 3% |
| 24,865 | [Custody that outlives the process](custody-commits.md#cost): 23,342 before and 25,419 after, so 2,077 for a checksum and about five record changes for each packet |
| 26,016 | The fixes in [bugs/](bugs/). Weighting acknowledgments by capacity and the other balance fixes take 265; the other 886 were not attributed |
| 27,036 | Counts [by port](bugs/other-traffic-fails-accounting.md) and [by flow bucket](bugs/wipe-hides-loss.md), together with other fixes: 26,328 before |
| 29,029 | 27,215 before, on the same machine. Estimated from the differences by class: [wait samples](wait-samples.md) with their collection and output about 600; the simulator's models and heartbeats about 300; the transport's [limits under overload](overload.md), custody status and digests about 400; exact wires, wider stamps and the rest about 500 |
| 31,513 | 28,922 before; both without `rep movsb`, which Cachegrind counts for each byte. By class: the choice of hop 900, for wider port sets and credits by pod and class; classes and runs at the edge 870; the simulated hosts' classes, larger counters and the rest 660; links 160. There, [the scheduler](link-scheduler.md) added most of 1,000, and [a leaner transit path](transit-path.md) took it back |
| 30,141 | Lowered after shares and credits became vectors. [The ToR's pipelines](edge-pipeline.md) add about 300 for fewer cache misses |

With the later fixes of 0.4.0 the count is 26,329, within the 3%.

[The prefetches](core-cost.md) trade instructions for cache misses. With them and one send group the count was 25,721, which failed the check. About 190 of those cleared the pools' slots at the start, needlessly.
Without that it passes, so the recorded figure stays, although the packet path is no shorter.
