# Traffic hosts: identity, completion and cost

## Problem

The hosts are the evidence for order, loss and completion time, so they must be exact for 1-byte
payloads and 4 million flows, must end whatever the fabric does, and must leave the cores to the 832
switches that share them. All figures are from one shared 32-vCPU machine, so they are noisy.

## Where a packet's identity lives

| Option | Why not, or why |
|---|---|
| A header in the payload | A flow's last packet can have 1 byte, and padding would change `size_bytes` |
| The UDP checksum field | Captures would show every packet as damaged |
| **Ports and IP identification** | Chosen. The port pair is the flow's index plus an offset from the run id, which also rejects earlier runs' packets. The identification and the first two payload bytes hold the sequence number |

Payloads are slices of one 17 KB random table, so writing is a `memcpy` and checking a `memcmp`. The
comparison was 0.08% of the machine's samples at the reference load. The price of the run offset is
that `ecmp` hashes differently in each run, as it would with ephemeral ports.

## When a flow is incomplete

- A fixed timeout after the last send was rejected by arithmetic. In a 63-to-1 incast at 5 Mbit/s a
  sender gets 7 packets a second, so a few hundred buffered packets outlast any useful timeout.
- Reporting a gap when the last packet arrives is quick, but is wrong on a fabric that reorders, and
  says nothing if the last packet is the lost one.
- Chosen: a query on the flow's own 5-tuple, whose answer is final because the fabric keeps order, and
  pings on another 5-tuple to tell a slow destination from a dead one.

Across machines, one notice for each flow and waiting machine would be 16,256 times 99 packets for a
128-host all-to-all on 100 machines. Each machine instead reports its part of a job once, from a log
that the others can poll.

## When a machine may leave

A machine that has heard every other machine's finish can still be sent polls, queries and their
replies. If its hosts have left, those count as `host_disconnected`, and `accounting` fails by a packet
or two. That happened once on 96 machines, 6.5 s after the last local packet. Two loopback machines,
default `hold_timeout`, one run of each pause and three of the test. The pause is `suvi fault pause` of a
ToR whose host still polls, and ends as a failed port rather than as `host_disconnected`:

| Idle time before leaving | Pause of 4.5 s | Pause of 11 s | The stalled `suvi run` of the system test |
|---|---|---|---|
| 1 s | fail | fail | fail |
| 1 s + `hold_timeout` | pass | fail | fail |
| **The silence timeout, 14 s** | pass | pass | pass |

The second row assumed that no packet waits longer than `hold_timeout`. That timeout bounds only the
time without progress, and a stalled host process is outside it. The silence timeout is the bound that the
hosts already use for a live machine. It lengthens each run on several machines by 8 s. A closing
handshake would save that time, at the cost of two more rounds between all pairs of machines, and would
need the same timeout for a dead machine; it was not built.

The idle wait had a side effect. `cpu_limited` divides the switches' late time by the run's duration, so
a 5 s run on several machines would have needed almost four times the lateness to be flagged. Late time is
now measured only until 1 s after the last packet.

## Threads

The first runner had enough threads to be half busy: 12 on the reference preset. On saturated cores
the scheduler gives each runnable thread an equal share, so a thread with 340 hosts got the share of
one switch. A 16 s swing with 1 million open flows, one run each:

| Threads | Hosts' lateness, p99 | Switches' lateness, p99 |
|---|---|---|
| 12 | 371 ms | 23 ms |
| 168, each pass at most 0.5 ms | 46 ms | 46 ms |

Late hosts had been throttling the fabric. With punctual ones the same run overloaded the switches and
exposed a loss to `hold_timeout` in them, which is what an open-loop generator is for. In the 60 s
reference run the hosts used 3.4 cores against the switches' 26. Their profile is flat: context
switches, socket copies, and one cache miss for each table that a packet touches.

## Cache misses and polling

Six pods of the reference shape on six cores, a 30 s swing at 4 Mbit/s with 375,000 open flows
(`bench/reference_fabric.py --measure swing --pods 6`). The hosts took 22 us for each host and batch
interval: 59% in the kernel, and the rest nearly all in cache misses. The switches evict the hosts'
state between two passes, and a dependent load from memory took 760 ns on the loaded virtual machine.
Writing and comparing payloads was under 2%. The last column is the hosts' part of all CPU time.

| Variant | Runner CPU, s | Share |
|---|---|---|
| Before | 25.9, 26.7, 26.9, 26.2 | 15.5 to 15.8% |
| A: `ppoll` instead of epoll, a separate heap for short timers, prefetching the flows of received frames | 25.3, 24.6 | 14.7, 15.0% |
| A, with transparent huge pages for the flow tables | 24.3, 24.7 | 14.5, 14.5% |
| The same, and prefetching each host's state before its read | 22.5, 23.7 | 13.4, 14.0% |
| The same, with each thread pinned to its ToRs' core | 25.0 | 14.6% |
| **A, and prefetching for all hosts of a pass together** | 24.2, 23.2 | 14.2, 14.0% |

The three parts of A were not measured separately. Huge pages were dropped: they saved 2% of the
hosts' time, but faulting them in was six times slower there, and loading 4 million rows went from 2.2
to 3.8 s. Pinning was expected to keep the ToR's frames in the cache, but a core moves several times
its L2 cache in one interval. Two thirds of what remains is one `recv` and one `send` for each host and
interval, which only a longer interval would reduce.

## Socket depth and pacing

The guess was that a shallow send buffer costs throughput after a ToR stalls, because the ToR's shaper
can catch up for a probe period while the socket holds two batches. It does not. `small` preset, four
alternating runs, in batch intervals:

| Send buffer | Catch-up | Lookahead | Permutation step / bound | Storage p50, ms |
|---|---|---|---|---|
| **2** | **1** | **1** | 1.090, 1.085, 1.083, 1.155 | 5.5, 6.0, 5.7, 5.4 |
| 22 | 1 | 1 | 1.130, 1.095, 1.142, 1.177 | 5.4, 5.9, 6.2, 5.5 |
| 22 | 20 | 1 | 1.105, 1.107, 1.167, 1.279 | 5.6, 6.0, 8.7, 6.2 |
| 22 | 20 | 4 | 1.118, 1.102, 1.169, 1.194 | 6.1, 6.2, 6.2, 5.9 |

Nothing was gained, so there is no setting.

## Generators

- `storage` first stopped when the busiest link reached the load. With the web-search distribution one
  write did that, and the workload had 20 flows. It now also has at least the expected number of writes.
- Open flows first had 256-byte packets: 11 each, and 0.75 million packets a second at 10% load. They
  now keep the default size where three packets fit. `--packet-bytes 256` gives the harder case.
- Offered load first spread a flow between its first and last packet. For flows of three packets that
  turned a flat 10% into a ramp, so slow flows are now counted burst by burst.

## Loading 4 million rows

| Change | Numeric ids | Textual ids |
|---|---|---|
| An array for numbers, a hash map from text otherwise | 1.85, 1.88 s | 3.7, 4.9 s |
| A prefetched set of 4-byte indexes for text, and reserving the table | 1.80, 2.33 s | 2.6, 3.7 s |

The numeric column shows that reserving gained nothing by itself, so it was removed.

| Flows | `workload` CPU, memory | `validate` CPU, memory |
|---|---|---|
| 0.4 million | 0.36 s, 40 MB | 0.27 s, 58 MB |
| 4 million | 3.1 s, 265 MB | 2.2 s, 477 MB |
| 40 million | 37 s, 3.1 GB | 22 s, 5.3 GB |
