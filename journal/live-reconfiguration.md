# Changing a running process

## The problem

`apply` gave a new process to every switch whose configuration differed. One link's rate changes the limits of all switches, so it replaced 40 of 40 processes, one at a time: 24 minutes at 512 racks, by extrapolation. It was also an upgrade, since each new process ran the installed program.

## The choice

`DiffersOnlyInLiveFields` divides the switches in two. Those that differ only in rates, delays, prefixes, neighbors' addresses, keys or classes read their configuration again on a request, in parallel. The others get a handover, [in waves](#waves-of-handovers), to the program that they already run. A rollback applies the old configurations in the same way.

A switch can refuse the request, and then gets a handover:

- **Its buffers would have to more than double.** They are allocated once, and resizing them with packets in custody would be a second implementation of the handover.
- **Its prefixes change during a recall.** A ToR remembers only one former plan of senders.

Each step is idempotent, because it compares a switch's configuration with the target. Only the handovers are an explicit plan: the other steps each depend on the one before, so a list of them would add no parallelism.

## Hosts in any rack

Host indexes followed the racks' order, so only the last rack could grow. Renumbering would change addresses under running applications. `host_indexes` states the exceptions instead: running hosts keep their indexes, new ones get the next, and `applied.yaml` records the result.

## A bug that the test found

A recall skips its channel's sequences. With two recalls in one process and a restart afterwards, it skipped them twice, and packets were confirmed without being delivered. `RecallTest.EachPacketIsWrittenOnceAndInOrderWithoutANewProcess` found it, and passes 12,000 seeds with the fix.

## Measurements

A rate change now replaces 0 of 40 processes, in 0.2 s.

`bench/apply_time.py` at 512 racks, P = 400 ms, on four cores that the fabric itself overloads: 6.6 and 5.9 s for a rate (832 switches updated, none replaced), and 10.6 s for a prefix, which includes a wait of 10 P. Of that, 3.6 s was CPU time for formatting and parsing each configuration's JSON about eleven times. `config_files.h` now does each once, in parallel. With P = 1 s, a rate change then took 3.0 s and 1.4 s of CPU time on a loaded machine. The target of 1 s is missed.

## Where a second went

A profile of a rate change on `reference` showed 1.9 s of CPU time, 1.1 s of it in the main thread. I had expected the switches' configurations to dominate, but those already ran in parallel. Each row is that change's own part of the profile; only the sums were timed.

| Cause | CPU time | Change |
|---|---|---|
| The stored topology's JSON was formatted seven times and parsed five times | 400 ms | `TopologyTexts` are passed on: twice each, and the formatting in parallel |
| The rollback's configurations were formatted in advance | 180 ms | Only when it runs |
| `fallocate` on state files that had their size | 100 ms | Skipped |
| Each configuration file was read about five times | 60 ms | Read when its inode or time has changed |
| 64 requests waited at a time, each for a batch | None; 13 rounds | 512 at a time |
| A new prefix waited 10 P for a previous owner that it did not have | None; 0.65 s | Only an attached host that loses an address is waited for |
| The counters of all transit switches were copied, to find removed racks | 50 ms | Skipped, after the timing below |
| `directory_iterator` over 14,000 files, three times | 45 ms | `readdir`, after the timing below |

`bench/apply_time.py` on 32 quiet cores, P = 50 ms, alternating; stolen time 0.05 to 2.8 s in a run:

| Change | Before (6cad3aa3), s | After, s | `large`, P = 400 ms, one run |
|---|---|---|---|
| Slow a link | 1.32, 1.17, 1.25 | 0.77, 0.71, 0.80 | 6.7 |
| Restore it | 1.18, 1.14, 1.18 | 0.72, 0.79, 0.72 | 6.0 |
| Add a prefix | 1.84, 1.76, 1.77 | 0.75, 0.71, 0.72 | 5.0 |
| Move it, with the wait | 1.88, 1.78, 1.82 | 1.38, 1.36, 1.38 | 10.4 |

`large` has 8 times the links and 8 times the period, and takes 7 to 9 times as long. Each configuration still lists all racks, so the parallel part grows with switches times racks.

Taking a prefix from an attached host missed 1 s: it could answer its last packets for 10 P and a round trip after the last update.

| Option | Outcome |
|---|---|
| The ToR ends that permit by itself | Rejected: the old owner could still send after `apply` has returned |
| Skip the wait for a host that has received nothing | Not built: it helps the benchmark, but no prefix that is in use |
| **Update the old owner's ToR first, and count 10 P from then** | Chosen. That ToR permits the replies to all later packets by itself, so the round trip goes too, and the other 511 updates overlap the wait |

The command's main thread needs 0.3 s of CPU time before the first update, of which no part is over a fifth, and 0.05 s afterwards. With the wait of 0.5 s, that leaves the target at best barely met.

It has not been shown to be met. Three alternating runs of two rounds each had 32 cores, from which the hypervisor took much time, and every change missed 1 s:

| | Taking the prefix, s | The other changes, s | Stolen time in each run, s |
|---|---|---|---|
| Before (415dadfc) | 1.68 to 1.85; in one run, an `apply` failed | 1.0 to 3.1 | 582, 92, 115 |
| After | 1.43 to 1.71 | 1.2 to 6.4 | 339, 181, 126 |

A switch that gets no core for 5 s fails the `apply`, whatever `--timeout` is.

## Waves of handovers

A new setting needs a new process in each switch, and most of a handover is the watch that follows it. `PlanHandoverWaves` groups independent switches. Their processes still start one after another, which keeps the transaction in one thread, and are then watched together. A new `hold_timeout` on `reference` takes 29.6 s, or 36 ms for each switch (one run, with a watch of 3 P and a round trip); the watches alone would take about 250 s in sequence.

## Gaps during a key rotation

At 70% load, with two uplinks for each rack and P = 20 ms, a rotation's longest delivery gap missed the target of 10 P. I suspected the waves, but af4bbbe3 has the same gaps. `events --all` showed handovers 4.5 P apart within one gap, while the earlier processes still hashed. Each figure is one rotation, on a shared machine:

| Watch after a handover | Longest gap, P | Duration |
|---|---|---|
| 3 P, af4bbbe3 | 18.1, 14.8, 18.8, 19.2 | |
| 3 P, with waves | 12.0, 12.8, 16.4, 19.1; `bench/operate_machines.py`: 8.3, 11.8, 19.3 | 5.7 s |
| 10 P (chosen) | 12.8, 7.2, 7.6, 11.2, 6.6, 9.4; the benchmark: 12.2, 12.8, 6.7 | 14.5 s |

Handovers still missed the target in about half of the rotations, and lost nothing. Keys now [change in the process](#keys-in-the-running-process), but a new setting still takes this path. `restart` drains a transit switch before its handover, and `apply` does not; that is the next thing to try. It needs leases that end separately, since `EndDrains` would also end those of removed links.

I had assumed that these gaps need real timing, but the simulator shows them. With one handover after another at 70% load, 13 of 20 seeds exceed 10 P, with up to 16.6 P (simulated); that is the expected failure `ConsecutiveHandoversUnderLoadPauseNoHostForTenPeriods`. Nine changes of `hold_timeout` on real processes had gaps of 4.7 to 9.2 P.

## Keys in the running process

Each direction of a session has a secret, derived from the sender's first key and the session's nonces. A new key needs another secret, and the receiver must know from which datagram on.

| Option | Outcome |
|---|---|
| Keep the session's secrets, and use the new key for the next session | Rejected: a session can last for months, during which the old key still decrypts it |
| End each session | Not built: every link of a machine is down for a handshake, three times in a rotation |
| A key phase bit, as in QUIC | Not built: it changes the wire format, and the ends would have to agree on which key a phase names |
| **The receiver derives a secret for each key that it accepts** | Chosen. The header's session hint already depends on the secret, so it selects one without a new field |

The sequences and replay windows belong to the session, and continue. So even a key that returns, as in a rollback, repeats no nonce and accepts no earlier datagram. One pair of secrets in 64 has equal hints; the receiver then decrypts twice, once, and afterwards tries the working key first. With one key, the data path is unchanged.
The heartbeat thread takes the keys from a ring of two entries, so neither thread waits.

`bench/operate_machines.py`, three runs on three cores of a busy machine: the rotation's longest gap is 1.4, 1.5 and 1.3 P, and it takes 1.1, 0.8 and 0.9 s instead of 14.5 s.

A machine that drops the old key too early now names `key_file` only once the session has expired, after `hold_timeout`. Ending the session at once would also hit a correct rotation whose last two steps follow within one period.
