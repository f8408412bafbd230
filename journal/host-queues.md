# Queues between a Linux host and its ToR

[Backpressure](pausable-ports.md) has since replaced the shaper. The ToR's side is still as described here.

## Problem
Release 0.1.0 gave a namespace's device a `tbf` shaper with one FIFO, and refused what exceeded the ingress buffer. With CUBIC
elephants on the Redis hosts, a replicated `SET` took 35 ms at the median and 46 ms at p99, against 4 ms when idle, and 317
packets were refused in 4 s. TCP keeps two or three segments of each flow in a qdisc, and makes them up to 64 KB long when the
round trip is short, so a shorter `batch_interval` made the FIFO longer.

A TAP device cannot push back: the driver orphans each buffer when it queues it, which releases the socket. So there are two
cases. If the host's own link is the bottleneck, only a qdisc can hold the socket back. If the fabric is, the ToR can only delay,
mark or drop.

## Options for the host's side

| Option | Outcome |
|---|---|
| `fq_codel` or `fq` under the shaper | Not built. The test machines' kernel has only `htb`, `tbf` and FIFOs, so it could not be tested, and `fq_codel` drops |
| Only smaller segments (`gso_max_segs`) | Not enough by arithmetic: 32 flows of two 3 KB segments are 16 ms at 100 Mbit/s |
| No shaper, and a fair queue in the ToR alone | A UDP sender would no longer block, which the manual promises |
| The ToR changes the shaper's rate, like a pause frame | Not built. It needs the kernel's RTNL lock, which other programs hold for many milliseconds, and it pauses every flow |
| **`htb` with 272 classes and a classic BPF hash** | Chosen. A class's small guaranteed rate acts as FQ-CoDel's list of new flows |

Other protocols than TCP have their own 16 classes, without ports. With shared classes a ping would meet one of 32 elephants in
12% of the runs, and with ports a fragment could pass its own flow. Two TCP flows still share a class once in 256 times.

## The ToR's side
`TapInputQueue` empties the device's FIFO in each batch and schedules flows as FQ-CoDel does. It also serves devices that have no
shaper. A flow that has its share of the ingress buffer waits there, where it used to be refused.

- **ECN in namespaces.** With `tcp_ecn=0`, CoDel refused 188 packets in the 64-flow permutation and 37 in three all-reduce steps.
  With `tcp_ecn=1` it refused none, at the same speed (1.08 and 1.09; 1.21 and 1.20 times the ideal).
- **Only TCP that exceeds its share of the ingress buffer is dropped for delay.** UDP would not slow down. The first version also
  dropped TCP that only waited for the host link, which would have cost packets after a pause of the ToR. The price: on a device
  without a shaper, a CUBIC flow without ECN can fill the queue, though it delays only itself.
- **A flow with ECN is never dropped for delay.** The first version looked at each frame, but TCP sends retransmissions and bare
  acknowledgments as not ECN-capable.
- **Marks follow CoDel's schedule.** The first version marked every frame that had waited 5 ms, so that any stall of the machine
  would have cost CUBIC 30% of its window.
- **A queued frame's link time starts when it was queued**, not when its batch runs. Before, each wake-up that was over 1 ms late
  added to a backlog that drained at 1% of the link rate. The sign was that 2% of an all-reduce's packets were still marked after
  marking in the ingress channels had been turned off.

## The 64-flow permutation
Its slowest flow took 1.09 times the ideal with CUBIC and 1.07 with BBR while switches ran fixed batches of 500 µs, and 1.13 to
1.16 and 1.12 in a later build with adaptive batches. The wait for the rest of a segment is not the cause: with 16 flows on 8 cores
it lowered the mean from 1.070 to 1.063. A `batch_interval` of 250 µs in place of the automatic one raised it to 1.07 to 1.09, with
1.7 times the datagrams. Headers, acknowledgments, the shaper and slow start make about 1.06 the floor.

## Where a ring step's time goes
A step of OpenMPI's ring sends 1 MiB, which takes 87.7 ms at 100 Mbit/s. It begins with a rendezvous: a 40-byte request, and a
64-byte answer from a host that is itself sending. Captures in one host show:

| Part of a step | 0.1.0 | Now |
|---|---|---|
| Request to answer, during which the link is idle | 11 ms: the answer waits in the receiver's FIFO | 2 to 4 ms |
| The end of the data crosses the fabric | 3 ms | 3 ms |
| Link headers, acknowledgments and the shaper's 1% | About 6% | About 5% |

The wait in the FIFO is why faster switch links did not help 0.1.0. What remains adds up to about 1.10 on a fabric with equal
capacity at every tier, where headers make the switch links the bottleneck. On top of that, each step waits for the slowest of
16 flows, and OpenMPI's ranks spin on the cores that the switches need. With switch links of twice the rate and a shaper at 100%,
one run took 1.09 times the ideal; another with the usual shaper, on a machine whose CPUs were often taken away, 1.18. gloo, which
keeps several chunks in flight and does not spin, took 1.10 on equal links.

## Measured with real hosts

The scripts are in `bench/real_hosts`. They need root and `scripts/install-packages hosts`. `--baseline PROGRAM` alternates with
another build, `--linux` with the same graph of Linux routers (ECMP, `tbf` with the same 2 ms burst, but no link delay), and
`--congestion-control bbr` replaces CUBIC. Figures are ranges of three trials on a 32-vCPU AMD EPYC virtual machine, or one trial if
there is no range. An ideal counts a flow's Ethernet frames at the host link's rate, and nothing else.

| Script | Figure | 0.1.0 | 0.2.0 | Linux | Goal |
|---|---|---|---|---|---|
| `mpi_all_reduce.py` | OpenMPI ring all-reduce of 16 MiB on 16 hosts, over the ideal | 1.38 | 1.26 | | 1.10, missed |
| The same on 8 busy cores | | 1.34 to 1.42 | 1.36 to 1.45 | 2.3 to 4.1 | Half of Linux's, missed in one trial |
| `mpi_all_reduce.py --kill-spine` | Over the bound without that spine; TCP retransmissions | | 1.13; 4 | | 1.15; 0, missed |
| `gloo_all_reduce.py` on 8 busy cores | The same with PyTorch's gloo | | 1.10 | | |
| `redis_replication.py` | `SET` of 1 KB and `WAIT 2`, p99 in ms: idle | 4.7 | 4.9 | | 4, missed |
| | With elephants on other hosts | 5.0 | 7.4 | | 6, missed |
| | With elephants on the same hosts | 46 | 11.5 | | 12 |
| `tcp_throughput.py` on 10 cores | 8 hosts in 4 racks, Gbit/s in all | 3.4 to 3.5 | 8.4 to 8.6 | 64 | 3 times 0.1.0, missed |
| `tap_forwarding.py` | One flow through one ToR on one core, Gbit/s | 1.4 to 2.3 | 6.2 to 10.5 | | 3 times 0.1.0, missed in one trial |
| `tcp_permutation.py` | Slowest of 64 flows, over the ideal | 1.14 to 1.19 | 1.13 to 1.16; BBR 1.12 | | 1.10, missed |
| | Refused packets | 675 to 1,584 | 0 | | 0 |
| `host_queue_delay.py` | Ping from a host that sends 32 flows, p99 in ms | 55 | 2.5 | | 10 |

The links alone take about 2.8 ms of the Redis request. The figures that use most of the cores depend on getting them: while the
hypervisor withheld up to half of the CPU time, the all-reduce without a spine took 2.3 to 3.4 times its bound, and Redis's p99 with
elephants was 15 to 19 ms (0.1.0: 37 to 63).
