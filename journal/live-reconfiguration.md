# Changing a running process

## The problem

`apply` gave a new process to every switch whose configuration differed. One link's rate changes the limits of all switches, so it replaced 40 of 40 processes, one at a time: 24 minutes at 512 racks, by extrapolation. It was also an upgrade, since each new process ran the installed program.

## The choice

`DiffersOnlyInLiveFields` divides the switches in two. Those that differ only in rates, delays, prefixes, neighbors' addresses or classes read their configuration again on a request, in parallel. The others get a handover, one at a time, to the program that they already run. A rollback applies the old configurations in the same way.

A switch can refuse the request, and then gets a handover:

- **Its buffers would have to more than double.** They are allocated once, and resizing them with packets in custody would be a second implementation of the handover.
- **Its prefixes change during a recall.** A ToR remembers only one former plan of senders.

An explicit list of steps was not built. Each step is already idempotent, because it compares a switch's configuration with the target.

## Hosts in any rack

Host indexes followed the racks' order, so only the last rack could grow. Renumbering would change addresses under running applications. `host_indexes` states the exceptions instead: running hosts keep their indexes, new ones get the next, and `applied.yaml` records the result.

## A bug that the test found

A recall skips its channel's sequences. With two recalls in one process and a restart afterwards, it skipped them twice, and packets were confirmed without being delivered. `RecallTest.EachPacketIsWrittenOnceAndInOrderWithoutANewProcess` found it, and passes 12,000 seeds with the fix.

## Measurements

A rate change now replaces 0 of 40 processes, in 0.2 s.

`bench/apply_time.py` at 512 racks, P = 400 ms, on four cores that the fabric itself overloads: 6.6 and 5.9 s for a rate (832 switches updated, none replaced), and 10.6 s for a prefix, which includes a wait of 10 P. Of that, 3.6 s was CPU time for formatting and parsing each configuration's JSON about eleven times. `config_files.h` now does each once, in parallel. With P = 1 s, a rate change then took 3.0 s and 1.4 s of CPU time on a loaded machine. The target of 1 s is missed.
