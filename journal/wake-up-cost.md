# The fixed cost of a batch, a datagram and a probe

## Problem

Storage on `small` with 1 ms probes cost 19 µs a packet, against 16 in 0.4.0, and a short probe period on `reference` 36 against 29. A packet of the main job has 0.4 datagrams and 0.04 wake-ups, which together take a third of its time.

Figures are from four cores of a shared Zen 5 virtual machine. Unless they say otherwise, one fabric's switches alternate between two builds, and a second run swaps them; equal builds differ by 0.3%. The cases:

| Case | Fabric and load |
|---|---|
| *Storage* | `small` slowed down 8 times: 90 Mbit/s, 8 ms probes, storage at 80% |
| *Swing* | 4 pods of `reference` in real time |
| *Main job* | The swing on `reference`, slowed down 5 times |
| *Probes* | `reference` slowed down 8 times, with the equivalent of 25 ms probes, `uniform` at 50% |

## One code address for all switches

An aggregation switch of `small` spent 35 µs in user space on a batch of 18 packets, with a flat profile. That is a processor that waits for instructions, and not for data. [process-layout.md](process-layout.md) had found that fixed addresses save 3%, and had given that up for ASLR.

| CPU time against `-static-pie` | Storage | Swing |
|---|---|---|
| `-no-pie` | -5.0% | -4.8% |
| The same position-independent file under `ADDR_NO_RANDOMIZE` | -5.4% | -4.5% |
| **That file, which moves itself to a random address that all switches share** | -4.2% | |
| Link-time optimization, with equal addresses on both sides | -0.4% | +0.1% |

**Wrong guess:** that part of the gain was the vtables, which a position-independent process relocates into pages of its own. The second row has them, and gains as much. So it is the branch predictors, which are indexed by virtual address: 26 switches on a core trained 26 copies of each branch, and evicted each other's.

| How to share an address | Why not |
|---|---|
| `-no-pie` | Every attacker knows the address |
| A random address at build time | It lasts for the build's life, and whoever can read the file knows it |
| `ADDR_NO_RANDOMIZE`, with a random stack limit that shifts the mappings | The stack and the heap become predictable, and Docker's filter refuses the flag |
| A server that forks the switches | They would lose their command lines, and share the stack protector's value |
| A second start of the C library from `main` | Its thread storage, `rseq` area and tunables would point into the first image |

The entry point now moves the program with `mremap` before the C library starts. A switch that has died gets an address of its own, so that crashes cannot be used to guess one. **Costs:** an address that leaks from one switch holds for the others of its machine, as among the
forked workers of a server; and `gdb` takes the old address from the kernel's copy of the auxiliary vector.

## The code on two shared huge pages

A switch wakes with an empty TLB, and its hot functions lie on about a hundred pages. The entry point now aligns the address to 2 MB and calls `MADV_COLLAPSE` for the first 4 MB, in which the link order puts the switch's code and the C library. The page cache has them once for the machine.

| CPU time | Storage | Probes | Main job |
|---|---|---|---|
| All 17 MB on a tmpfs with huge pages | -1.8% | -1.1% | |
| 4 MB, without the C library: CMake had dropped `-lc` as implicit | -0.4% | -1.6% | |
| **4 MB with it** | -1.3% | | -1.3% |

It needs a file system with huge pages in its cache, or `CONFIG_READ_ONLY_THP_FOR_FS`; otherwise the call fails and nothing changes. The alignment leaves the address 25 random bits. The kernel gives a program 28, or 19 if it aligns it. A switch's resident file pages stay at about 4 MB.

## System calls for datagrams

| CPU time | Probes | Main job | Storage |
|---|---|---|---|
| `syscall` instead of glibc's cancellation wrappers, for the sleep, the poll, sends and receives | -0.3% | +0.3% | |
| No clock reading after each send | -0.1% | | |
| One `sendmmsg`, with copies of the datagrams up to 2 KB; a larger one is gathered, and ends the call | 0.0% | -0.7% | |
| With copies up to 8 KB | -1.0% | -0.5% | |
| With copies of all, in a buffer of 64 KB | -1.3% | -1.3% | -0.3% |
| **With copies up to 32 KB** | -0.9% | -1.0% | |

A saturated fabric with datagrams of 60 KB changed by +0.7% in the last row, which one pair of runs does not resolve. Kernel TCP had a median of 8.6 Gbit/s against 8.7 in six runs each, which ranged from 7.9 to 10.0, and the small flows' p99 changed by -1.7 to +2.3% in nine pairs. **Wrong guess:** that the wrappers cost the 1% that the profile shows for them. They are only the first code to run after the kernel has returned.

Paged buffers, by a `UDP_SEGMENT` message on each datagram above 4 KB, were tried again with the single copy: 0.0% on the main job, and -0.2% on storage.

## Fewer descriptors in each poll

The control listener and the neighbors' epoll instance joined the one descriptor of the host listeners. A switch whose links are all direct no longer polls the group's socket for records, which only strangers reach. An aggregation switch polls 3 descriptors instead of 5, and a ToR 11 instead of 14.
That saves 1.3% with short probes, 1.7% on an idle fabric, and 0.9% on six switches with 1 ms probes in real time.

## Misses that every wake-up has

| CPU time | Probes | Main job | Storage |
|---|---|---|---|
| **The links' flooding state and vector blocks are fetched at the wake-up, and the vectors before new loads are advertised** | -2.1% | -1.2% | |
| The vectors at the end of every period instead | -1.4%; +0.7% on an idle fabric | | |
| **One load for each page outside the heap, before the clock is read** | -1.4% | -0.5% | -1.0% |
| Only the vDSO's pages; with the vtables, the data and the stack; only the state file's | -0.2%; -1.3%; -0.8% | | |
| A send queue of 32 KB instead of 64 | 0.0% | | |

Neither runs if the batch interval is under 3 ms. With 1 ms probes and a core for nearly each switch, the second changed nothing.

## The compiler

| CPU time, with equal code addresses | Main job | Storage |
|---|---|---|
| `-march=x86-64-v2`, which mainly replaces calls for `popcount` | -0.6% | |
| `-march=x86-64-v3`, against v2 | -0.3% | |
| Profile-guided optimization, trained on the swing and on this storage run | -0.7% | -4.1% |

None was adopted. The first two would exclude QEMU's default processor, and the third still needs a build that compiles twice and runs a fabric.

The switch's constants on the code's huge pages, by a linker script, saved 0.3 to 0.5%, and were left out.

## Why 1 ms probes cost more than in 0.4.0

Two versions cannot share a fabric, and separate runs differed by 15%. So both fabrics ran at once on the same cores: six switches in real time at 500 Mbit/s, and `small` slowed down 16 times. The switches' µs for each packet:

| | 0.4.0; 0.5.0 | 0.4.0; with this file's changes, and the others of that day |
|---|---|---|
| Real time | 12.7; 14.8, and 13.7; 16.6 | 13.9; 14.3, and 14.1; 14.6, and 13.6; 14.1 |
| Slowed down | 14.9; 17.0 | 16.1; 16.3, and 16.7; 16.9 |

**Wrong guess:** that idle cores buy extra wake-ups. 0.5.0 woke at most 10% more often, and sent as many datagrams. The real-time gap of 17 to 21% was:

| Cause | Part of the CPU time |
|---|---|
| User time, a fifth more in the ToRs and two fifths more in transit. It is spread over classes, custody and runs | 10% |
| ... of which short runs: a `malloc` at each hop, and a hash lookup in each release of any packet | 3.5% |
| The heartbeat threads' runs, on a machine that is only slightly late | 3 to 8% |
| Their timer and the CPU clock, in each period. The timer is the core's earliest, so setting it reprograms the hardware | 2.5% |
| A descriptor table that two threads share, which makes each system call count references | 1.5% |

**The aim, to be cheaper than 0.4.0, is missed here by 3 to 4%.** The heartbeat's timer and CPU clock remain, and so does a sixth more user time in the ToRs. The shared code address and the prefetches gain little where a switch has a core to itself.

Runs of two packets were too short for the arena and too long for the pool. The arena now keeps them from 2 KB on, and a packet records whether it has a long buffer. The first saved 2.1% at 500 Mbit/s, and both 2.0% on two racks at 700; the second was not timed by itself. A run between two hosts of one rack is still copied to a `malloc` buffer.

With the equivalent of 16 ms probes on `reference` (`bench/main_job.py probes --slowdown 8 --period-ms 16`, one run each), 0.4.0 took 38.3 µs a packet, was `cpu_limited`, and took 8,267 link ends down. The new code took 27.3 and none. Much of that is the long cycle of [overload-feedback.md](overload-feedback.md), which sent 0.98 datagrams a packet instead of 1.40.

## What is left

With short probes, a transit switch spends 37% of its time in `sendmmsg`, 13% in `recvmmsg`, 6% in sleeping and polling, and 41% in user space, where no function but the copy has 2%. The kernel's part is mostly misses on the receiver's socket, which no process can prefetch.

| Not adopted | Why |
|---|---|
| A third loopback address for routine probes, past the socket group's program | Two fabrics at once: -3.3% when idle. Under load a probe travels with data. It needs one more socket, and a second deferrable descriptor where some links are remote |
| A connected socket for each link, which keeps its route | Not built. The route costs about 0.6 µs, and a model with one sending socket for each link had cost 1 µs more for each datagram |
| The sender's time instead of the kernel's timestamp | Not built. It could save 0.27 µs a datagram, under 1%, and needs a field in each header |
| No `rseq` area, which the kernel may write at a wake-up | -0.6% with short probes, and +0.4% in real time |
| No second poll after a blocking one | Not built. A loaded switch sleeps instead of blocking, and polls once |
