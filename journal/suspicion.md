# One link monitor, and routes ranked by trust

The link monitor remains. The distance vector and its rules have been [replaced](loop-free-routing.md).

## Problem

A neighbor that was silent for 5 periods lost its session, and with it both vectors and every queued copy. Beside busy neighbors, under overload
and between machines nearly all such silences were lateness, and the reaction cost more than the lateness did. Two ToRs that ran for 3 ms in
every 60 never finished a handshake.

Figures are **simulated** unless stated. *Spikes* is the reference shape with 4 pods on 12 machines, 11 ms probes, a permutation at 55% and the
delays measured between 96 machines. *Slow tiers* are the 48 cases of `slow_machine_test.cc`.

## The monitor

A probe carries a timestamp, an echo and the echo's delay, all as varints. That is 4 to 8 bytes more than before, and no field can wrap. The
delay makes the proof as fresh as an arrival, so a quiet link is overdue after 1.25 periods and a batch, against 1.5 and two batches.

| Tried | Outcome |
|---|---|
| A round trip over 5 periods is always late | A link with a constant 20 periods idled beside a full one, which breaks `balance`. A lasting round trip is now only degraded |
| The 70% load floor for such a link too | It hid from the shares that the link was idle: 584 violations. The floor is only for loss |
| The silence timeout and the probe interval follow the latest round trip | One spike stretches both. They follow the lowest recent one |
| Sessions, or routes, end when echoes stop | A very lossy only path lost packets while its datagrams still arrived. Both end on a silence of all datagrams |

## What a silent link carries

| Rule | Outcome |
|---|---|
| Nothing; copies wait for the next echo | Safe for `failover`, but each slow switch costs two gaps: 23 slow tiers fail |
| Everything, at once, when no better path is known | 17 fail. With real processes, a ToR whose good neighbor restarted sent to a link that had been cut 24 periods earlier |
| **That, except just after the route moved there, on long links, while a detour is announced, and under jitter** | All slow tiers pass, with the probation below |

Letting a copy whose next hops it had all visited take a silent link rescued few copies (3.1% resent, against 2.8 to 3.0%), and broke `failover` in
7 of 14 runs with overlapping faults. It was taken back.

Holding only a route whose hops are all new was too little: after a second failure, the first dead hop rejoined the second at the same level. Each new hop is now held.

Under spikes `failover` still failed in 4 of 6 seeds, by up to 24 periods. Blocking late links and the timeouts above changed nothing. The cause was that
a switch took jitter only from links that were up, so in its own spike it saw none. With jitter that outlasts a silence, all 6 pass, within 7.2 periods.

## Detours that vanish

A copy on a detour cannot return through the switch that sent it there. If the short path recovers first, the copy is stuck. And when all paths to a
rack fail at slightly different times, the last one is offered as a detour and counts to infinity, ranked above the true but silent path.

| Spikes, seeds 1 and 2 | Copies without a hop | Resent | Slowest flow of 6 s |
|---|---|---|---|
| Offers wait half a round trip if the remaining path is in doubt | 16,481; 16,217 | 3.1%; 3.1% | 16.6; 22.0 |
| 10 periods in that case | 9,474; 8,368 | 2.2%; 2.2% | 13.5; 17.3 |
| 10 periods in any case but an improved route | 3,439; 5,910 | 1.4%; 1.9% | 10.7; 16.5 |
| Always 10 periods | 0; 0 | 0.66%; 0.92% | 8.6; 9.8 |
| Twice the measured jitter (with a wider reorder window from here on) | 2; 131 | 0.16%; 0.23% | 10.5; 13.7 |
| And no probation under jitter | 0; 9 | 0.15%; 0.16% | 6.9; 7.8 |
| **And the wait is announced** | 0; 0 | 0.15%; 0.19% | 6.3; 6.7 |

Deleting the half round trip of the first row fails 2 slow tiers.

A slow switch looked trusted for 5 periods after each run, and lured copies with routes that it could not withdraw: gaps of 0.9 s where 51 ms were
due. A link now keeps its level until echoes have lasted for 3 periods. That alone took the failing slow tiers from 15 to 9, and not holding a route
right after an own stall took them to 0. Behind spikes the same probation cost 40% of the flows' time, because there the routes are current.

When each level of silence outranked any distance, every step between levels started a count to infinity among slow switches, and one campaign seed
sent all its acknowledgments after such a route for good. The middle levels now add 2.5 links each. With the last level treated the same, a dead link hid a longer slow path; the level
for 125 periods did so too, and [now outranks any distance](campaign.md#the-last-failures-in-100000-seeds).

## Loss

Two cumulative sum tests replace the moving averages, the comparison with peer links and the flap score. A fixed threshold of 2.5% needs no peers, because
overflow now catches links that fall on either side of it by chance. Loss from 1 to 2.5% is no longer avoided.

Overflow and detours conflict: once the switch at a lossy link takes a detour through its upstream neighbors, they can no longer overflow onto it. So a
degraded link ranks as 1.5 links longer, which admits a triangle's detour and no Clos detour, and only loss over 30% is left for any path. 500 datagrams
cannot tell 25% from 30%, and the balance promise needs the former. The balance sweep failed 0 of 400 seeds.

## Overload

Real processes, the reference swing with 8 pods on 8 cores at 20 Mbit/s, which offers 2.4 times the peak throughput. One run each, on a shared machine.

| | Links down | Resent | Longest gap, s | Run, s | Peak, Gbit/s |
|---|---|---|---|---|---|
| Overdue neighbors are avoided | 4,629 | 1.04% | 13.9 | 24.9 | 7.95 |
| **An overloaded switch ignores that level, and delays detours** | 1,485 | 0.002% | 3.0 | 14.4 | 7.86 |

Neither lost a packet or a session. With 1 ms probes, 4 pods on 4 cores come up in 15 s and deliver 1 s of traffic in 10 s. Probes did not slow down
there then, because the round trip leaves out the wait in sockets. With 8 pods on 8 cores, 2 s of traffic did not finish within 150 s.

## Scheduler autogroups

Real processes, `small` on 5 cores beside 60 busy loops.

| Autogroups | Longest gap at 1% load, s | Links down | Saturated |
|---|---|---|---|
| One for all switches | 3.2 | 1,814 | 1 s of traffic did not finish in 2 minutes |
| **One for each** | 0.06, 0.08 | 0, 11 | 0.2 s of traffic in 4 s, with gaps of 0.39 and 0.46 s |

Packed switches keep sharing one. Their nice values count only within an autogroup, and an unprivileged process may set an autogroup's only ten times a second.

## Balance behind spikes

`balance` failed in every seed. The first guess was that overdue and degraded hops were avoided for too long. It was wrong: the idle planes were truly silent for most
of a window, and went unused in the intervals between. A switch whose path had recovered withheld it for 10 periods from the hops of its own detour, which were all its upstream neighbors.

| Spikes, seed 2, each change by itself | Violations |
|---|---|
| Before | 245 |
| Lateness never makes a link degraded | 259 |
| That, and overdue hops are not avoided | 265 |
| Route changes neither reset nor pause the multipliers | 113 |
| **A route that has become shorter is offered at once** | 0 |

What remained were links within one machine at 92% beside usable ones at 72 to 83%. The shares started again at each route change, and took spikes for queues.

| With that change and the smaller budget, seeds 1, 2, 3 and 6 | Violations |
|---|---|
| Nothing more | 6, 0, 5, 0 |
| Under jitter, round trips hardly correct the queues | 0, 0, 7, 0 |
| Under jitter, no hop is overdue or degraded for lateness | 0, 1, 1, 0 |
| **The first, and under jitter the multipliers keep converging** | 0, 0, 0, 0 |

Overflow now follows the mean load of the hops that take traffic; before, one idle overdue hop prevented it. Replacing overflow by a load floor in the shares was considered and not built: at the
default gain, a cost of 70% against 50% needs about 50 updates to empty a hop, and the other policies would keep using lossy links.

## The probes' share

Behind spikes, probes took 3.8 to 4.3% of a 5 Mbit/s link. A smaller budget alone would delay withdrawals, because each carried all changed loads and capacities, up to 1.4 KB with 512 racks.
Those now wait in a queue of their own. A budget of 1.4% gave 2.0% in all, and **1.2%** gives 1.7 to 1.8%, with failover within 7.0 periods.

## A period that is too short

With 1 ms probes, 96 real machines collapsed. Slower probes alone do not help while the timeouts still count milliseconds, so the switch's whole period now follows its delay. In periods, the median
machine at 1 ms looks like the worst one at 11 ms, where `failover` must hold. No threshold separates them, so the period grows only up to the automatic one, and defaults never change.

| 1 ms probes | Real: 8 pods on 8 cores, 1 s of traffic | Simulated spikes: 12 racks, slowest flow of 2 s |
|---|---|---|
| The default period | 1.5 s | 2.3 s |
| Before | Did not finish | 13.1 s in another shape, whose default took 3.5 s |
| The period doubles up to the delay | 3.7 s | 5.3 s; 6.4 s in that shape |
| Reorder window, queue and stall timeouts grow too | | 5.7 s |
| **It goes to the maximum at once, and a window without probes changes nothing** | 1.2 s, 1.2 s | 4.6 s |

The cost: a switch that has fallen back fails over in its longer periods. The last simulated run fails `failover` by up to 15 periods of 1 ms. It also fails `balance`, as it did before.

## Size

The aim was a smaller mechanism, and it was missed. The lease, the flap score, the renewal and hop exclusion are gone, but letting routes survive silence needs rules for when such a route may be used.
Wire sizes and table sizes are not counted, and counts of rules involve judgment.

| Area | Named constants in 0.1, and now | Rules |
|---|---|---|
| Liveness and lease, with probe pacing, ranking and restarts | 5, 19 | 12, 29 |
| Link quality | 11, 7 | 7, 5 |
| Load and overflow | 7, 5 | 4, 4 |
| Overload | 6, 6 | 4, 5 |
| Shares and hop exclusion | 33, 28 | 18, 16 |
| Queues, windows and recovery | 21, 22 | 26, 21 |
| Fair host ports | 0, 2 | 0, 4 |
| **Total** | **83, 89** | **71, 84** |

## Left open

- Behind spikes, 0.12 to 0.35% is resent without faults, and 0.31 to 0.43% with them.
- `failover` forbids a silent link, so `balance` must still fail where the links that answer cannot carry the load under 90%.
- With 1 ms probes behind spikes, flows take twice as long as with the default period.
- Switches that are slow together trust each other, so a stale trusted route can still count to infinity among them. It delays a lone packet in a few of 100,000 campaign seeds.
- Ranking by the worst link is not isotonic: a switch that takes a trusted path of 15 links cuts off the neighbors that could only use its short, lossy one.

## Route churn on an overloaded machine
The swing of 4 million flows at 5 Mbit/s takes 1,088 CPU-seconds, against 793 in release 0.1.0, and is `cpu_limited`. In one profile of it, on a contended host and
with the tiers' phases turned off, computing and advertising routes took about 11% of all samples: `ComputeRoute` 4.9%, `Advertise` 2.6%, `GetPathCapacity` 1.6%.
Every change of a link's state recomputes each route that uses the link, so lateness causes work that causes lateness. Keeping the overdue ports as a mask
that is applied when a hop is chosen would remove most of it; that was not tried. Ending the phases at a lower load was tried twice, but the host's contention hid any effect.
