# A budget for control traffic

P is the probe period, and H is `hold_timeout`. Real processes ran on three cores of a busy virtual machine with Linux 7.3, once each unless a cell has several figures.

## The problem
Control work had budgets by elapsed time and by the emulated link rate. Neither says what the machine or the underlay has, so a shortage made control work take all that was left:

| Shortage | What took the resource | Delivered |
|---|---|---|
| [A CPU quota](bugs/heartbeats-take-cpu-quota.md) | Heartbeat threads, 90% | Nothing |
| [250 ToRs on a core](bugs/many-racks-starve-aggs.md) | The ToRs, 99% | Under 1% |
| [A slow underlay, and a dead machine or a partition](bugs/heartbeats-fill-slow-underlay.md) | Streams of heartbeats, and then probes | Nothing |

## CPU time
`medium` with P = 100 ms gets 30% of the CPU time that it uses when idle, and its hosts send 3,840 packets in 30 s. *Credit* is the CPU time for which the thread may preempt.

| Option | Heartbeats' part of the CPU time | Received | A flow's longest gap, s |
|---|---|---|---|
| 0.4.0, without heartbeats | 0 | 3,870; 3,753 | 3.3; 2.1 |
| 0.5.0: credit of 10 ms, from elapsed time and half of the batches' CPU time. Beyond it, equal weight | 77% | 2,302 | 23 |
| No credit from elapsed time | 70% | 1,949 | 32 |
| ... and a credit of 1 ms | 57% | 2,358 | 23 |
| ... and beyond it a quarter of the weight, and of the batches' time | 33 to 34% | 3,632 to 3,702 | 12 to 19 |
| ... a ninth of the weight | 23% | 3,810 | 12 |
| ... nice 19, and no new credit | 5% | 4,168 | 9.8 |
| Beyond the credit, one ordinary run in each second | 20% | 3,852 to 4,016 | 8.8 to 11 |
| No heartbeat at all | 0 | 3,878; 3,806 | 4.4; 3.0 |
| Suspension, with four runs in each H | 10 to 11% | 3,992 to 4,152 | 7.5 to 10.8, at the start |
| **Suspension, and the batches pay for its runs** | 5 to 6% | 4,053; 4,103 | 11.5; 10.2, at the start |

**The wrong guess was that a smaller share would do,** and that the kernel could enforce it by weights. Too few heartbeats keep no link up. They also do harm, by reading of `LinkMonitor`: a link that has had one counts as late, and its switch then no longer excuses its own stall. With a fifth of the CPU time for them, 7,900 link ends went down, and without them 1,500 to 3,200.

So on a machine that is short of CPU time, `HeartbeatBudget` is all or nothing. Its credit is 32 periods of heartbeats, after which the neighbors avoid a starved switch anyway. The batches earn it with half of their CPU time, and by being on time. The second keeps the stream to a dead neighbor going on an idle switch, where it can cost more than the batches. Without credit, the switch behaves as in 0.4.0, and its thread runs only for the streams: if an eighth of the batches' CPU time has paid for the last run, or if the switch has sent no probe for H/2, and then in each H/4. Suspended heartbeats are charged what they would have cost. Otherwise they would return whenever the credit was full, and stop delivery again.

That a thread beyond its budget should wait was [tried before](heartbeat.md#wrong-guesses), and took links down. That version ran whenever it had earned a little, which is the row with one run in each second.

**Cost:** a suspended switch loses its links between its batches, as in 0.4.0. Its streams then have at most 512 copies in each H instead of 2,048, and fewer while its batches run.

### A shortage that other programs cause
**Here the first budget did harm.** `bench/overload_curve.py busy-all --pods 4 --duration 8` runs six busy loops on each core for 10 s. The threads had `SCHED_FIFO`, so they took their time from the loops, and a suspension gave the batches nothing. A compiler loaded the machine's other cores in most runs.

| Option | Link ends down | Longest delay, s | Normal after, s |
|---|---|---|---|
| 0.5.0 | 0 in 5 runs | 10.6 to 11.0 | 6.8 to 14.6 |
| Never suspended | 0 | 10.7 | 10.2 |
| Only the batches earn credit | 3,423; 3,766 | 15.3; 15.6 | 10.3; 13.3 |
| ... but a run is free if it begins within 1 ms and takes under 1/400 of the time | 2,905 | 15.2 | 11.1 |
| **A real-time thread also earns 1/400 of the elapsed time** | 0 to 16 in 8 runs | 10.3 to 11.4; once 14.0 | 6.8 to 22 |

The free runs also failed under the quota, with 397 to 3,217 packets, probably because throttled threads wake together and look punctual. They inferred what `sched_setattr` reports: a real-time thread is charged to neither a quota nor a scheduler group's share. Where the kernel refuses that policy, as in a cgroup under `CONFIG_RT_GROUP_SCHED`, the batches still earn all credit, and 4,020 to 4,077 packets arrived under the quota. Three of the eight runs logged each exhausted budget and had none, with 0, 3 and 8 link ends down. The guess is the spines' nice 6: with at most 3, as in 0.5.0, two such runs had none down. In a third, one agg with 24 ports needed more than its 1/400, and was suspended for 2 s, with 39 link ends down. So that part should grow with the ports.

Two options were not built. A part of the cores that is divided by ports needs the machine's number of switches, which `max_probe_period` implies only while it is `auto`. And a suspension only while the cgroup is throttled would have left the same bug behind a low `cpu.shares`:

| An ordinary thread | 0.5.0 | Now |
|---|---|---|
| 30% of the idle CPU time by `cpu.shares`, beside a busy loop: packets of 3,840; link ends down | 22; 0 | 4,046; 6,582 |
| `busy-all` without `CAP_SYS_NICE`: link ends down; longest delay, s | 2,527; 13.8 | 3,342; 14.6 |

There the heartbeats do take the batches' time, so links and delivery exclude each other. Delivery ranks higher, and the suspension stays. `KnownIssueTest.SwitchWithSuspendedHeartbeatsKeepsItsLinksUp` shows its price.

### One starved switch
A switch that alone is late crowds out nobody, so its suspension only took links down. The agent knows from its neighbors' answers whether they are late. While half of those on its machine are timely, an exhausted budget only ends the thread's priority, as in 0.5.0. Keeping the priority too would let the real-time threads of one core's spines take all of it. With a ToR's main thread at `cpu.shares` 2 beside six busy loops for 8 s, both its link ends went down before, and none does now or in 0.5.0: with `SCHED_FIFO` at P = 20 ms, and without privileges at 50 ms.

### A deeper shortage
The same fabric with about a tenth of its idle CPU time, 3% of a core. **0.4.0 is still better here.**

| Option | Heartbeats' part | Received |
|---|---|---|
| 0.4.0 | 0 | 2,432; 3,489, with longest gaps of 26 and 18 s |
| 0.5.0 | 86% | 0 |
| Suspension, with four runs in each H | 53% | 1 |
| **The batches pay for the runs,** except after H/2 without a probe | 34% | 333, in the last 6 s |
| ... and the suspended thread has nice 19 | 25% | 685 |
| ... or the thread's own wait for a core costs 8 or 32 times its credit, so it stops after a few rounds | 26 to 29% | 1,217; 375 and 518 |
| ... and no run at all while suspended | 3% | 2,945 |
| The thread never runs | 0 | 3,683 |

Four runs in each H were a budget by elapsed time again. So are the runs after H/2, and here most batches are further apart than that. They stay because they keep the sessions of a single switch that gets no CPU time. The credit's length was a wrong guess for the gap at the start: with 30% of the CPU time it lasts 7 to 11 s even if the heartbeats end after a few rounds, 7 s with only the runs after H/2, and 3 to 6 s if the thread never runs. The fabric is then near the point at which the work of its link failures takes all CPU time, so a few percent matter.

## Weights
2 pods of 252 ToRs with 2 aggs each, on 2 cores, with P = 135 ms. A busy loop takes half of each core after 4 s; until then 60,000 packets arrive in a second. All rows have the suspension.

| Nice: ToR, spine (aggs 0) | Cores: ToRs, their heartbeats, aggs | Packets a second, after 30 s |
|---|---|---|
| 3, 3: as in 0.5.0 | 0.55, 0.27, 0.02 | 408 |
| 11, 2: the square root of the rate, without its limit | 0.55, 0.15, 0.09 | 751 |
| 19, 19: by ports alone | 0.37, 0.19, 0.25 | 460. A spine has two fast links, and ran no batch for 13 s |
| **19, 2** | 0.37, 0.19, 0.25 | 29,266 |

A switch has two kinds of work: packets, by its ports' rate, and probes and system calls, by their number. Its weight now follows the larger one, each relative to the busiest switch, which gives 19 and 3 here. The [square root](scheduler-weights.md#the-square-root) was a fit to the reference preset, whose ToRs have half of a spine's ports. They keep nice 3, and its aggs get 1 instead of 2, which is nearer to their measured 1.5 times a ToR's CPU time.

### Beside programs in the same session
Weights can only fall without a privilege, so the fabric as a whole has become lighter. 96 ToRs and 4 aggs on 3 cores, without `CAP_SYS_NICE`, with P = 21 ms and six busy loops on each core in the fabric's session. One agg is paused, which takes 50 link ends down.

| Nice of a ToR: batches, heartbeats | Link ends down | Slowest failover, P | Longest delivery gap, s |
|---|---|---|---|
| 3, 3: 0.5.0 | 50; 50 | 2.6; 4.1 | 0.30; 0.19 |
| 13, 13 | 1,099 | 24.4 | 0.89 |
| **13, 3** | 56; 50 | 4.9; 4.7 | 0.49; 0.45 |

So a switch starts with at most 3, and its main thread takes the rest once the heartbeat thread exists. The 504 racks then deliver 30,000 packets a second or more, and 22,000 without privileges. Not built: negative values for the aggs, which would undo the fix for unprivileged users; and a session of the switches' own, which does nothing in a cgroup.

## The underlay
A silent link gives no feedback, and 2,048 copies in each H are what tells a loss of 99% from a cut. Loss ranks above delay, so a stream keeps its rate until there is a sign of a queue:

- Another link of the switch measures a one-way queue of over 2 P twice in a row. `SendRate` keeps data below that.
- The link's own socket has over 4 KB waiting in the machine. That also works when all remote neighbors are silent.

The stream then has one copy in each period, like the probes that the underlay has carried before, and doubles in each H/4. Not built: a lower rate after the link's removal, which would hide a very lossy repair and leave the first H as it was; and the highest rate that the link has carried, which on an idle link weakens the promise without any shortage.

On real processes, a spine with a saturated underlay kept its session on a link that lost 98% for 35 s at P = 50 ms, as in 0.5.0.

Probes keep a full queue full, whatever has filled it: links flap, and each change sends more probes. **Simulated**, with P = 1 ms. *Recovery* is the time until delivery resumes after the queues of 250 P have filled, if the load takes 70% of the underlay. *Too slow* is an underlay that carries 75% of the probes, without a fallback; 83 packets a second is the target.

| All probes of a link wait up to 2.5 P | Recovery, s | Too slow: packets a second; round trip, P | Other tests |
|---|---|---|---|
| Only beside waiting data (0.5.0) | 1.4 to 1.6 | 4; 250 | |
| ... or for twice the queue's delay less P | 0.4 to 0.6 | 1; 6 | The fallback never begins, and a saturated underlay carries less |
| ... or while the queue exceeds 2 P | 0.4 to 0.6 | 0; 8 | Pass |
| ... and for 16 more probes | 0.4 to 0.6 | 40; 2 to 5 | Flows start 12% later after a fallback |
| ... and for 64 more | 0.4 to 0.6 | **120**; 2 to 4 | The fallback never begins, links are silent for 65% of the time, and `failover` fails |
| ... or while the queue exceeds 5 P | 0.4 to 0.6 | 0; 10 to 23 | Pass |
| **... or while it exceeds 10 P** | Under 0.83 | | Pass |

Any lower threshold can hold the round trip under the 10 P at which the fallback begins, and still leave data nothing. At 10 P no failover deadline applies.

A later fix [spaces probes that alone exceed the underlay](bugs/probes-fill-underlay.md).

## Heartbeats on demand
Near the cores' capacity, heartbeats took 4 to 7% of the CPU time. [Later starts](saturated-swing.md#later-heartbeats) had failed, and nobody had counted the gaps. In a saturated step of `reference` on 4 cores:

| Gaps between a switch's probes above | 2 P | 3 P | 4 P | 7 P |
|---|---|---|---|---|
| ToRs, `--slowdown 8 --mbit 14`, % | 2.0 | 0.5 | 0.3 | 0.02 |
| ToRs, `--slowdown 3.5`, % | 7 to 13 | 4 to 8 | 2 to 5 | 0.2 to 1.5 |
| Aggs, likewise | 1 to 2 | 0.1 | 0 | 0 |

**The hold was the cost, and not the start.** One gap above 2 P started heartbeats on all links for 10 P, and the neighbors answered for 5 P more, so 2% of late periods kept most links busy. Now the batches publish each link's deadline. A late switch sends *requests* from about 2 P before it, and the neighbor answers each once. The hold only says whether an answer counts.

| Heartbeat threads, µs a packet; single runs on a noisy machine | Before | Now |
|---|---|---|
| `probes --pods 4` at 20 ms | 3.4; 5.7 | 0.1 |
| `step --slowdown 3.5` | 2.0 | 1.2 |
| `swing --slowdown 3.5` | | 0.4 |
| `step --pods 6 --mbit 25` at 25 ms, with a third of the gaps above 2 P | 2.6 to 2.7 | 2.8 to 4.3 at first; 1.3 with fewer wake-ups, in a faster run |

So the cost vanishes near the capacity, and not far beyond it, where the links do need heartbeats. What remains is mostly wake-ups.

A trace of both ends of each link that went down showed why later starts had failed:

| Cause | Change |
|---|---|
| [A false hang](bugs/accepting-tor-counts-as-hung.md) | Fixed |
| An agent on its timer read a request after up to 2 P | It reads in each period. Reading at each link's deadline helped only the end that was in danger |
| A repeated echo makes a link 1 P older at once, and a late switch causes such echoes itself | Not while its own heartbeats run. The sender also records that it has repeated an echo, and then starts 1 P earlier; guessing that from the probe's age missed preempted batches |
| The agent inferred the time of the last probes from `late_time`, and took a switch for paused | The batches publish that time |
| A batch lost its core between publishing a later time and setting the timer | The thread sets it |

Not built, by a count of datagrams and wake-ups:

- **Only the waiting end asks,** and needs no timer. Two late ends then have no proof when one resumes.
- **An on-time neighbor's probes carry the echo.** They wait in the late switch's own sockets, under the session's cipher, so its agent could not show that it hears them.
- **A round in every 3 P.** The answer must still be read in time, so it saves datagrams and no wake-up.
- **One `sendmmsg` for a round, or no read of `/proc`.** Neither shows in the threads' profile.

### What a healthy switch pays
| Change | Gain |
|---|---|
| A descriptor table of the thread's own. Starts and handovers already wait for the whole process's exit | 0 to 1.4% in four paired runs |
| The timer and the CPU clock in every second period: the commit "Postpone the heartbeat timer only in every second period" | 0.0 to 0.3%, and reverted |

## A quota, again
`medium` as above, which needs 0.24 cores when idle. Cells are packets in 16 s of 2,048, or in 24 s of 3,072 for 0.024 cores, and a flow's longest gap in s.

| Cores | 0.07 | 0.035 | 0.024 |
|---|---|---|---|
| 0.4.0 | 1,846; 2.2 | 1,270; 11.5 | 1,689 to 2,147; 16 to 17 |
| The thread never runs | 1,922; 1.3 | 1,309; 11.2 | 1,749; 16.9 |
| Suspended from the start, with a timer | gap 3.7 | | 3 |
| The thread's wait ends the credit, and the batches wake a suspended thread | 1,775; 5.9 | 982; 14.3 | 986; 23.9 |
| ... and it has the default time slice | 1,850 to 1,913; 4.3 to 5.8 | 1,314; 10.5 | 1,698 to 2,015; 18 to 22 |
| **... but [only long waits count](bugs/slow-switch-suspends-heartbeats.md)** | Gaps of 4.1 to 7.6, at 0.06 cores | 1,189; 14.6 | 609; 23.9 |

The gap at the start was not the floods, which were the guess: the map takes 8% of a profile of those seconds. It had three causes.

- **The credit.** 32 periods of heartbeats are over 4 s of the quota. Each run of all threads is still 0.2 s of it at 0.07 cores.
- **A runnable thread costs time without running.** This kernel lets each task of a throttled group start once in every 100 ms, for about 7 µs. For 112 threads that is 0.008 cores, so a suspended thread must sleep, and the batches now set its timer. The main threads pay the same, which is why no version delivers at 0.01 cores.
- **A waiting thread's time slice of 100 µs shortens all slices.** The batches were cut into pieces and never slept: an agg slept 5 times in 16 s instead of 89.

An absent answer no longer has to mean a late neighbor: a heartbeat says whether its sender is on time, and a suspension ends when half of them are. The first keepalive comes after 2 H/3 instead of H/2, which at 0.024 cores had cost a sixth of the packets. A session that is about to expire wakes the thread that must read it.

The 504 racks above now carry 34,000 to 77,000 packets a second beside the busy loops, together with this release's other changes. `busy-all` took 3 and 0 link ends down with `SCHED_FIFO`, and 4,078 without.

## What is left
There are two budgets, for CPU time and for the underlay, and probes obey only the second. A real-time thread's part of the elapsed time does not shrink with the number of switches on its core, so 400 of them can take all of it, as in 0.5.0. Further:

1. **The start of a CPU shortage** still costs each thread two or three runs. That stalls all switches beyond the dead interval, where 0.4.0 can stay under it. A cgroup's throttling count would be known before the first run.
2. **At a tenth of the idle CPU time, 0.4.0 still delivers three times as much.** The start's runs push the gaps to where keepalives begin, which then take a fifth of the time, and half of it at 0.01 cores.
3. **The simulator has no `HeartbeatBudget`,** so no suspension shows in virtual time.
4. **An on-time switch never asks.** If its neighbor's batch is preempted for over a period after a repeated echo, the link can still go down: 1 of 64 `overload` seeds at one commit, and none of 48 at the last.
5. **Far beyond the capacity** a thread still wakes about once in a period. An on-time switch's batches could answer in its place, if the agent's state had two writers.
6. **A stream starts at its full rate,** and [its missed copies fill a shallow queue](bugs/heartbeats-fill-shallow-queue.md). Beyond the sending machine, a switch whose remote links are all silent sees no sign.
7. **Not changed, and not traced:** a policer without a queue, a queue of tens of seconds, and the links that go down on an underlay that data saturates: 5 to 7 ends in `bench/saturated_underlay.py`.
