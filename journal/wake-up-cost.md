# The fixed cost of a batch, a datagram and a probe

## Problem

Storage on `small` with 1 ms probes cost 19 µs a packet, against 16 in 0.4.0, and a short probe period on `reference` 36 against 29. A packet of the main job has 0.4 datagrams and 0.04 wake-ups, which together take a third of its time.

Figures are from four cores of a shared Zen 5 virtual machine. Unless they say otherwise, one fabric's switches alternate between two builds, and a second run swaps them; equal builds differ by 0.3%. The cases:

| Case | Fabric and load |
|---|---|
| *Storage* | `small` slowed down 8 times: 90 Mbit/s, 8 ms probes, storage at 80% |
| *Swing* | 4 pods of `reference` in real time |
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

The entry point now moves the program with `mremap` before the C library starts. The address has 33 random bits, against the kernel's 28. A switch that has died gets an address of its own, so that crashes cannot be used to guess one. **Costs:** an address that leaks from one switch holds for the others of its machine, as among the
forked workers of a server; and `gdb` takes the old address from the kernel's copy of the auxiliary vector.
