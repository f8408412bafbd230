# Custody that outlives the process

## Problem
A ToR that was killed at line rate lost 1,500 accepted packets, where its links held 12. `suvi restart` lost none, but copied every packet to its successor, and
paused the hosts for 1.02 s with 160,000 held. [custody-file.md](custody-file.md) has the host ports' half of the solution.

## Options
Only the chosen ones were built, so the others have reasons and no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Where packets live | In slots of a mapped file, from which they are also sent, so storing one adds no copy | A ring: one dead destination pins its tail |
| What is stored | 32-byte records, from which a start rebuilds queues, windows and accounts | The queues themselves: every link and timer would be a commit point, and a part of the format |
| Copies at the egress ToR | Only which sequences were written. The ingress ToR has the rest | Storing them: a second checksum for each packet, to save a retransmission |
| Atomicity | An undo log, and one store that also publishes the counters | An order of stores for each case: a packet's record and its counters are in different files, so no single store covers both |
| Damage and old copies | A sum of the records' hashes, kept beside the counters and updated with each change | A checksum in each record with a commit counter: it misses one old or zeroed page among current ones |
| Next sequence of a channel | One bound for all channels, raised once for each window | One record for each channel, written for each packet |
| Handover | The same recovery | The exported state, a second format that only `suvi restart` tested |

## An ordering trap
Packets 1 and 3 are one flow, and 2 is another flow of the same bucket, so the chain is 3, 2, 1. The egress ToR releases 1 and 2, the port's fair queue writes 2 first, and the
ToR dies. After the recovery 2 is resolved, so a resent 3 would pass 1. Up to the highest restored sequence, a predecessor therefore counts only once all below it are released.

## Cost
Simulated, by `bench/instruction_count.py`: 23,342 instructions for each packet before, and 25,419 after.

| Part | Instructions for each packet |
|---|---|
| Record changes, each with its undo entry and two hashes | 560 |
| The packet's checksum, with Valgrind's AVX2 | 540 |
| Commits and their counters | 270 |
| Slot allocation, and the prefetch of the next slot | 210 |
| The delivery log | 160 |
| Building and reading records in the channels, and the rest | 340 |

The first version took 25,685. GCC 12 compiles `std::ranges::copy` from const bytes to an inline loop, and `memcpy` saved 266.

On real processes, a 15 s swing on 3 reference pods ran beside the same swing of the version without custody, on the same 8 cores of a shared machine. The target is 3% for all switches.

| Version | ToRs' CPU time | All switches' |
|---|---|---|
| Each read is copied to the input file; 4 runs | +9.0 to 13.4% | +4.5 to 9.3% |
| Frames are taken from the read buffer, and the delivery log's channel is prefetched; 4 runs | +6.2 to 9.1% | **+3.6 to 5.3%** |

What is left is mostly cache and TLB misses. In shares of a ToR's samples, the first write to a slot has 1.6%, record changes 1.5%, the delivery log 1.0% and the checksum 0.8%. Two attempts failed:

| Change | Result |
|---|---|
| Prefetch all live records at a cold wake-up | It cost 1.0% of a ToR and saved 0.6%: a batch touches only some of them |
| Let the egress copy into spare slots, so that the ingress reuses warm ones, as it did before | 0.0 and 0.2% more. The misses only moved to the egress |

## Tests
The simulator throws from the barrier between any two ordered stores, so a kill can fall at each of them, also in a recovery. `suvi campaign --variant crashes` from seed 1,000,001:
50,000 seeds with 940,191 faults, and none failed (simulated). From seed 3,000,001, with narrower excuses, 3 of 50,000 lost a packet within a rack to `hold_timeout`, after a pause or a stall of its ToR.
All 50,000 pass since such a ToR keeps its own rack's TCP acknowledgments. Each of the 16 mutants of custody's rules fails a test. `PortKillTest` and `bench/tor_crashes.py` kill real processes.
