# Pinning switches to cores

## Problem

The reference preset puts 26 switches on each of 32 cores. A pod's switches exchange most of their
datagrams with each other, so keeping a pod on one core should save cache misses and cross-core
wake-ups. But a pinned switch cannot leave a core that something else has taken.

## Options

Pinned: whole placement groups go to the least loaded core while that stays within 1.1 times the mean
port count, and the remaining switches fill the gaps. Unpinned: `suvi up --no-pin`. All runs are on
the reference preset, on one 32-core virtual machine, in alternation.

| Condition | Measure | Pinned | Unpinned |
|---|---|---|---|
| Idle, beside compilers | Switch CPU, cores | 5.09, 5.15, 5.12 | 5.71, 5.81, 5.15 |
| | Worst switch's p99 lateness, ms | 93, 12, 16 | 8, 8, 3 |
| `uniform` at 70% for 6 s, with scheduling priority over other work | Switch CPU, s | 146.7, 159.9 | 149.9, 167.6 |
| | p99 completion time, s | 6.19, 6.20 | 6.19, 6.19 |
| | p99 lateness, ms | 5.8, 5.8 | 2.9, 8.2 |
| `storage` at 70% for 6 s, the same | Switch CPU, s | 82.8, 88.8 | 87.4, 91.4 |
| | p99 completion time, s | 3.34, 3.73 | 3.33, 3.75 |
| | p99 lateness, ms | 0.72, 0.72 | 0.18, 0.26 |
| `uniform` at 80% for 6 s, overloaded by compilers and simulations | False link failures | 110,933; 64,308; 9,789 | 43,075; 40,624; 4,649 |
| | p99 completion time, s | 34.2, 22.9, 12.1 | 25.5, 22.2, 14.0 |

The other work varied from run to run, so the overloaded rows show only a direction. In their first two
pairs the fabric collapsed with and without pinning, and left 28 to 157 of 4,096 flows incomplete: a fault
of the protocol under overload, which pinning made worse but did not cause.

By itself, pinning saves 2 to 5% of switch CPU under load and 1 to 11% when idle, and does not change
completion times. It costs lateness wherever other programs compete for the cores.

## A wrong first version

The child set its own affinity before `exec`, and the launcher waits for each `exec`. Switches start pod
by pod, so each `exec` queued behind the pod's other starting switches. `up` took 6.3, 4.1 and 4.2 s,
against 1.4 to 1.5 s unpinned. Setting the affinity from the parent after the `exec` gives 1.7 to 1.9 s.

## Choice

Pin from 16 switches for each core on, where CPU time limits the link rate that a machine can carry.
The threshold itself is not measured. On a machine that also does other heavy work, use `--no-pin`.

## The hosts of `suvi run`

Their threads were free to move, so most frames crossed between cores on their way into and out of a ToR. Each thread now has the cores of its ToRs. The switches' cores in a short swing:

| | Free | With the ToRs |
|---|---|---|
| 8 pods, two fabrics at once, then with their cores swapped | 4.67, 4.86 | 4.35, 4.27 |
| 32 pods, one run each | 22.8 | 21.6 |

One thread for each pod instead of six gained nothing on 32 pods (22.0). A core that is slower than the others can no longer shed its hosts.

**That was taken back.** The full swing at 7.5 Mbit/s overloads this machine. With pinned hosts it was still running after 9 minutes, while a third of the CPU time was idle: `PathSearch::Run` led the profile,
27% of the packets had been resent, and 134,000 were given up after `hold_timeout`. With free hosts, two runs ended 22 and 11 s after the traffic, and lost nothing. One run does not prove that pinning was the cause, and the
[feedback under overload](overload.md#a-backlog-that-sustains-the-overload) remains. The likely cause of that loss is [fixed](bugs/long-batch-ends-sessions.md), and no later run has lost a packet; the pinned run was not repeated, so this is not proven. With 0.4.0, `uniform` at 80% beside 96 busy loops delivered all of its 8.2 million packets (one run). The price at 5 Mbit/s is about 2% of the CPU time, and 25 ms of the median round trip.
