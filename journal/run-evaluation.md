# Evaluating a run of 4 million flows

## Problem
`suvi run` of the 30 s reference swing spent 25 s after the traffic and took 2.5 GB. The targets were 5 s and 1.2 GB, with the same files and verdicts,
and with no work moved into the traffic, where the switches need the cores.

## Where the time went
A scratch program rebuilt the hosts' records from a **simulated** swing and evaluated them. Seconds, one run each, on 16 cores that other jobs also used:

| | Offered load | Verdicts | All of `EvaluateRun` | Writing |
|---|---|---|---|---|
| Before | 1.85 | 4.8 | 8.1 | 3.3 |
| Racks, balance windows, sorts and CSV chunks on up to 12 threads; JSON without a tree | 0.53 | 1.7 | 3.0 | 0.78 |
| `LoadSteps` reads `pair_loads` in place, and keeps its flags by window | 0.27 | 0.84 | 2.1 | 0.66 |

The last row does not touch the first and last columns, whose change is noise. Its prefix sums had looked cheaper than adding ten bins, but each of 261,000 rack
pairs had two blocks of its own, and their cache misses were 18% of the profile.

`pair_loads` is still most of `evidence.json`. A sparse or binary form was not built: the field is part of the released format, and it is written beside `flows.csv`, which takes longer.

`flows.csv` and `summary.json` were byte-identical before and after these two rows, and `evidence.json` equal as JSON, on that swing and on three simulated runs with up to 31,761 balance violations.
Its keys are no longer sorted.

## Memory
Real processes on 32 cores, one run each. The time includes the drain.

| | Mbit/s | After the traffic, s | Peak, GB |
|---|---|---|---|
| The two rows above; the hosts and the collector end before the evaluation; records are moved | 5 | 4.1 | 1.39 |
| The evidence is streamed, CSV chunks are 7 MB rather than 43, and the hosts end before the offered load is computed | 7.5 | 5.0 | 1.34 |

The guess that the evaluation still set the peak was wrong. Sampling `/proc` showed 1.30 GB during the traffic, of which 0.22 is the switches' shared state, and a
step of 0.28 GB in the first phase at 95%. The last change frees a blocked host's unsent frames once they are written, sizes the timer heaps at the start, leaves out three tables
when no flow has a dependency, and fixes malloc's mmap threshold for the evaluation: a column of 4 million values is just under its adaptive limit of 32 MiB, and stayed in a thread's arena.
These were not measured apart. On 16 overloaded cores the run then had 0.92 GB after 15 s, and reached 1.26 GB after 70 s of growing backlog.

## The hosts' CPU time
They take 83 s in the 5 Mbit/s swing, 58 of them in the kernel: one `recv` (29% of the profile) and one `send` (19%) for each host and interval.
8 pods on 8 cores at 7.5 Mbit/s for 12 s; each figure is one run, beside its own baseline:

| Variant | Hosts' CPU, s | Baseline | Outcome |
|---|---|---|---|
| Huge pages for the heap | 7.6 | 7.5 | No gain |
| Each thread pinned to its ToR's core | 8.6 | 8.7 | The median round trip rose from 75 to 99 ms, before there were send groups |
| A third of the threads | 7.9, 8.0, 7.6 | 8.7, 8.0, 8.3 | The elephants' round trip rose from 77 to 98 ms in the last two |
| A sixth of the threads | 7.3 | 8.0 | The same |
| **Prefetching the host's byte series** | | | `AddBytes` fell from 2.7% to 0.8% of the profile |

What was kept saves about 2% of the hosts' time. Reading or writing less often would change the traffic that they are meant to offer and time.
