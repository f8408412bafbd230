# The tools with 32 million flows

## Problem

`large` has 3,328 switches, 32,768 hosts and 4.2 million pairs of racks, and its swing 32 million flows. `workload` took 31 CPU s on one core, `simulate` 72 s for one packet, and `run` had never been tried. It failed at once.
`bench/large_fabric.py` now runs all of it, with faults. P is the probe period.

## What broke or grew too fast

| Cause | Change | Its own gain |
|---|---|---|
| `run` needed 34,292 descriptors, and the limit was 20,000 | Each thread of hosts has its own descriptor table, as in the port holders | It runs, with about 1,700 for each table |
| A ToR asked `sock_diag` twice about each new connection, and each query walks all Unix sockets | The socket's namespace cookie, and a query that the kernel refuses at once | The walks took 237 CPU s of the first full run, and saturated 32 cores before its traffic. In the next, 3 cores were busy then |
| One thread parsed the flow file | Blocks of 512 KB are parsed at once, and committed in order | 10 million rows on 4 shared cores: 4.5 to 3.2 s, for 45% more CPU time |
| One thread formatted it | The same for ranges of rows; permutations are drawn in compact arrays | The file is byte-identical |
| The balance verdict searched from each rack in each window, three times | One search serves 64 racks, as bits of a mask | Together with the next two rows, `report` of 4 million flows on 4 cores: 9.4 to 5.3 s, with the same summary |
| A JSON tree of 700 MB of evidence | Its three long arrays are cut out, and parsed in pieces | |
| Sorts of 32 million values, ideal times and `flows.csv` on one or two threads; a copy of 4.9 GB of text | All threads; a mapping; bounded heaps for the page's lists | |
| A machine kept 80 bytes of state for each flow of the whole fabric | A bitmap with ranks selects its own | See [below](#several-machines) |
| A simulated round lasts one link delay, and had one switch | In a fabric of over 1,024 switches, groups of 128 share their probes' phase | 1,536 switches on 4 shared cores: 15.1 to 11.2 s |

A block of a CSV file may begin inside a quoted field. Counting quotes would not tell, since a comment may have an odd number. So each block presumes that it does not, and from one that ends inside a field the rest is parsed as a whole.
A SAX parser would have saved the tree but not the time, and simdjson would have been a new dependency for one file.

On a virtual machine, page faults were the largest serial cost: 19 CPU s for the 4.5 GB of `run`'s tables. Large tables are therefore populated by all threads before one fills them.

## Result on 32 cores

Of the two complete runs below; `simulate` ran once. The roofline is the command's files at 1 GB/s, at which one thread filled the page cache here, or its CPU time over the cores if that is more.

| Command | Wall s | CPU s | Peak GB | Roofline, s | What remains |
|---|---|---|---|---|---|
| `workload` | 8.1, 9.0 | 19, 21 | 2.0 | 1.6 | One sequence of random numbers draws all permutations, so a seed keeps its file |
| `run`, until it connects | About 14 | About 45 | | 1.6 | Page faults, and the check of the ids |
| `run`, after the traffic | About 32 | About 100 | 10.0 | 5.6 | Half is the writing of 5.6 GB to the disk, with `fsync` |
| `report` | 20.8, 24.8 | 112, 111 | 9.1 | 5.6 | Serial passes over the flows and the evidence |
| `simulate` of the start and one packet | 13.1 | 87 | | 5.4, on its 16 threads | The delivery of datagrams is serial |

## The swing

`bench/large_fabric.py` runs 180 s with P = 0.8 s and links of 300 kbit/s. The busiest rack swings between 20% and 95%, and has 4.6 times the weight of the quietest. The plane dies at 45 s.

| Run | Packets; lost | Verdicts | Memory, GB | Switches' CPU s | Slowest failover | Stolen time |
|---|---|---|---|---|---|---|
| 8 pods on 4 shared cores, P = 0.4 s, 600 kbit/s | 24 million; 0 | Five pass | | 407 | 2.1 P | |
| All 64 pods, a random ToR restarted | 149 million; 0 | Four pass; `fallback` not exercised | 57 | 4,416 | 4.4 P | 0.7% |
| The same at P = 0.4 s and 600 kbit/s, for 160 s | | Not finished after 270 s; no result | | | | 34% |
| **All 64 pods, the busiest ToR restarted**, and later changes of the switches | 149 million; 0 | **Five pass** | **50.8** | 3,712 | 4.5 P | 0.1% |

`fallback` compares two sampled packets of one flow, and the restarted ToR had too few. So the script now restarts the busiest one, at its peak. That gave only two comparisons, so another seed may still give none. `balance` passes because no link was over 90% beside a cold path;
with a fault every 6 s, it judged no single window. The longest delivery gaps were 14.8 and 11.8 s, with a ToR dead for 8 s.

All 64 pods on 4 shared cores at P = 2 s were overloaded: no flow had completed after 123 s, and the run was stopped. The switches' memory grows by 13 GB with the first packets, as each ToR reaches every host.

## Several machines

One of 256 machines, alone in a network namespace on 4 shared cores, has 13 switches and sends 125,504 of the 32 million flows. `up` takes 1.5 s, and `run` is ready after 15 s. It needed 4.5 GB from then on, and more for the evaluation.
Its peak is now 3.8 GB while it reads the file, of which 1.6 GB is the file's mapping.

**Each machine still parses the whole file, and keeps 61 bytes for each flow.** Dropping the other machines' rows was not built. The digests, the check for duplicate ids and the jobs' bounds could be summed while reading.
But a wait at a spine names a flow of two other machines by its hash, and only the whole table turns that into an id; and the release of a silent machine's dependents follows the whole graph.

`bench/many_machines.py swing` with two pods of `large`, on 8 namespaces, delivered 1.7 million packets of 200,000 flows without a loss, and its results merged. [On 64 machines](large-on-many-machines.md), that reading is the slowest step.
