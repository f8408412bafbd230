# Pausing a TAP host before Linux 7.2

## Problem
Without `IFF_BACKPRESSURE`, the driver releases a socket's memory when a frame enters the ring, and drops what a full ring cannot take. [The throttle](pausable-ports.md#linux-before-72) of 0.5.0 was open by default: a paused or dead ToR could not apply it,
and 1/64 of 10 Gbit/s was still faster than a slow ToR. Debian 12's own kernel lost 3,767 of 25,000 datagrams in a pause, and 90% of large datagrams at 10 Gbit/s.

## Options
Whatever holds the packets must be closed by default, and open only by an act of the ToR.

| Option | Outcome |
|---|---|
| A second queue with a `plug` for each queue, which the steering program selects beyond a limit | A prototype delivered 60,000 of 60,000 datagrams. But a plug releases a whole epoch, which can be all send buffers of the host, so no ring is long enough. It doubles the descriptors, `plug_change` takes no lock, and it needs eBPF |
| `prio` with a direct band and a plugged one, and a classifier under the qdisc's lock | Not built. No more descriptors, and the same unbounded epoch |
| A bucket with a small rate, whose timer polls for new tokens | The timer fires only when a packet is due, so each poll leaks a packet |
| **A `tbf` of 1 byte a second, whose burst is the credit** | Any change of a bucket fills it, under the qdisc's lock. One FIFO for each queue, so order needs no argument, and no eBPF |

A change does not wake the bucket, and blocked senders send no packet that would. A dummy packet would show in captures and in every count. The only request that schedules a queue without emptying it is a plug's release, so the bucket's
queue is a plug that always stays open. On a kernel without `sch_plug`, the bucket leaks at 1/64 of the link's rate, which is the former throttle, now on by default.

## The credit
- **Safety needs no count.** A credit is renewed only when the ring was seen empty after the previous renewal, so a ring holds at most two credits. A new process needs no stored state. The count of spent tokens only starts a renewal early,
  at half of the credit; if it is wrong, the check of the qdiscs' backlog, every 100 ms, asks for one.
- **Bytes, not packets.** The first idea was a large `overhead`, so that each packet costs the same. But the kernel cuts `UDP_SEGMENT` behind the bucket, into up to 128 entries. The bucket charges each segment's headers, so 42 bytes for each entry is exact.
  That makes a credit at most 333 KB. TCP's segments stay whole, so its queues do count packets, 7,936 of them, and seldom need the RTNL lock.
- **Not for all kernels.** A congested queue takes the RTNL lock twice for each credit, and stops while another program holds it. `IFF_BACKPRESSURE` costs nothing, and some kernels that have it lack `sch_plug`.

## Results
Debian's Linux 6.1.197 under QEMU's software emulation with three processors, so the runs show losses and no speed. Nothing was late or repeated.

| Datagrams lost | 0.5.0, [earlier runs](pausable-ports.md#results) | Now |
|---|---|---|
| A pause of 2 s, of 25,000 | 0 to 3,767 | 0 |
| Three senders to one host, of 60,000 | 0 | 0 |
| 30 kills, of 120,000 | 0 to 6,618 | 0, 0 |
| The launcher and a ToR, of 15,000 | 0 | 0 |
| 60 KB datagrams at 10 Gbit/s, of 9,600 | 8,663 to 8,773 | 0 |
| 600 sockets, of 120,000 | Not run | 0 |

As before, the receivers of the kills wait five times as long as on real processors. With their usual 1.5 s, they gave up during the first restart in two runs, and no loss was counted.

## Limits
A host that turns TCP segmentation off can put 45 entries into the ring for the price of 5, and TCP resends what overflows.
