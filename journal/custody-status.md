# Hosts read custody from the ToR

## Problem

A host cannot tell a packet that waits from a lost one. It inferred that from its port's totals, with a rule for each kind of recurring notice, and [steady traffic still hid a silent destination](bugs/steady-traffic-prolongs-silence-timeout.md).
It also queried every flow that was a second late. At three times the load that 8 cores carry, queries added 3.7 million packets to 7.65 million, and cut an otherwise stable fabric from 640 to 452 MB/s.

## Options

| Option | Why not, or why |
|---|---|
| No query while the port has any old packet | The prototype. One dead destination defers the queries of all flows, and their dependents |
| A count for each port and destination | 4 MB for each ToR at 32,768 hosts, and a cache miss for each packet. A count above 0 also does not show age |
| The age of each channel's oldest packet | It needs a scan of the queues, which grows with the backlog. `queue_time` is also overwritten in the link's queue |
| **A periodic scan of the accounts** | Chosen. Each packet has the index of the scan after which it came, and each account the bytes that came since. A difference from its size is a packet that has outlasted a scan |

Only held or lost pairs are written, into 1,024 buckets and one entry for each port: 19 KB at any size. A collision can only make a host wait longer, or forget a wait as the port's totals did. Both new fields fit in padding.
The packet path has one store, one addition and one comparison more. The scan visits each live channel's accounts, every 500 ms by default.

The times are the ToR's own, so a stopped ToR extends nothing, and the thread that asked the kernel for each ToR's state every 20 ms is gone.

## Requests and data

Frames that wait in the host's socket are in no ToR. A paused port therefore counts as holding every destination, and queries and pings get one frame in five while data is ready. The wait of a destination's first ping for such a port is no silence.

**Cost:** If a pair always has a packet that is over a scan old, a flow that lost its last packets is reported only when that backlog ends.

## The hosts' threads in `SCHED_BATCH`

A thread of that class preempts no other when it wakes. Six `reference` pods at 22.5 Mbit/s on 4 cores of a busy shared machine, with heartbeats and the fact above, were offered 1,296 MB/s, at least five times what they carry. The runs alternated:

| Class | Goodput, MB/s | Finished within 30 s |
|---|---|---|
| Default | 95, 88, 83, 81; 90, 81, 91 | 0 of 7 |
| The whole process, by `chrt -b` | 200, 192, 177, 195 | 4 of 4 |
| **Only the hosts' threads** | 153, 215, 254 | 2 of 3 |

The threads that inject faults and poll the wires keep the default class, since their delay costs evidence. On `small` at 20 Mbit/s, an all-reduce step took 37.9 ms by default and 38.1 ms with the whole process in that class, as means of
five alternating runs that each spread over 2 ms. A first trial without heartbeats, near the cores' capacity, showed no difference: 235 to 396 against 291 to 383 MB/s.
