# Pausing one destination of a TAP device that has one queue

## Problem
A device that existed before `up` has one ring. 0.5.0 always read it, and dropped a socket's excess. [The fix for that](bugs/existing-tap-device-is-never-paused.md) stopped reading it, so one slow destination stopped all flows: an independent tester, a model, got 6 to 265 of 1,445 datagrams to a healthy rack in 15 s.
Its journal entry said that the only alternative was to drop. That was wrong: the ring is one, but the qdisc in front of it need not be.

## Options
Only the last was built.

| Option | Outcome |
|---|---|
| A larger store in the ToR | It passes a test with a finite burst. A blocking socket fills any store |
| A second, multi-queue device, to which an egress program redirects | All of the created devices' machinery would apply. But a capture on the user's device would miss what it sends, and a move to another namespace would cut the two apart |
| `prio` with a `plug` in each band | An exact pause. The development kernel has neither qdisc |
| A `tbf` with [credits](tap-credits.md) in each class | Only a plug wakes a bucket. And a stopped class makes the destination's other flows wait for its whole backlog in the ToR: 50 s at 1 Mbit/s (computed) |
| The steering program as the classifier, with its choice of empty queues | No collisions, but the ToR would have to learn each frame's queue through one ring, whose drops would shift that record |
| **An `htb` with 32 lanes by a hash of destination and protocol, whose rates the ToR sets** | The ToR computes a frame's lane itself, and a flow never changes it, so order needs no argument. The qdisc's own timer wakes a lane |

## The rule
Nothing happens below half of the backlog at which the ToR stops reading. Above it, every 50 ms, a lane whose backlog would last over 200 ms gets 37 to 75% of the rate at which that backlog drains. It gets its full rate back once the backlog lasts less.
So a fast flow is never slowed, the destination never idles, and a flow that shares the lane waits for the send buffers at about half of the destination's rate, which is less than it waited behind those and the ring before.

A lane is not stopped but slowed, to at least 32 KiB/s, so that the rest of a fragmented datagram comes within the 5 s for which the port holds its beginning. Routed IPv4 packets have a FIFO of their own, which is never slowed, so a forwarded flood cannot fill a socket's. For IPv6 that [reordered flows](bugs/routed-ipv6-changes-lane.md).
Before Linux 7.2 the `htb` is the queue of the credits' bucket, and the plug that wakes that is the queue of an unused class.

## Results
The testers' scripts, one run each.

| Case | Before | Now |
|---|---|---|
| Datagrams to a healthy rack beside a slow one, and their longest gap | 6 to 265 of 1,445; 8 to 15 s | 1,464; under 0.05 s |
| Backlog beside 20 broadcasts a second | 19,800 frames | 2,147 |
| Datagrams lost in six changes of the MAC address | 0 | 0 |

The new tests also pass on Linux 6.1, under QEMU.

## Limits
- One destination in 32 shares the slow one's lane, as do all classes for one destination and protocol.
- Each time that a slow lane refills its backlog, the ring can stop for up to 100 ms. It stops for longer if five slow lanes fill the store at once, if a destination takes less than 32 KiB/s for minutes, or if the kernel lacks `sch_htb`.
- An announcement passes the frames in the lanes, which [first restored the former address](bugs/lanes-restore-former-address.md).
