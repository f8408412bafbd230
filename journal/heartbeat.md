# Liveness that does not depend on load

P is the probe period.

## The problem
Probes leave at the end of a batch. With 44 switches on a core, an equal share is 5.7 ms in each dead interval, so a longer batch took links down. Floods, detours and unrouted records then multiplied the work: 26.6 record hops for each delivery instead of 5.9. With 12 reference pods on 8 cores and 2,592 MB/s offered (one run each):

| Change, by itself | MB/s | Link failures |
|---|---|---|
| None | 143 | 73,019 |
| Flap damping | 175 | 44,060 |
| Probes first, and bounded input in each batch | 66 | 36,444 |
| Timeouts 16 times as long, which breaks `failover` | 288 | 0 |
| A prototype's heartbeat thread | 640 | 11 |

The first and the last row had quieter traffic hosts than the others, whose baseline was 153 MB/s. The prototype counted any arrival as life. It had no authentication, missed a one-way cut, and kept a hung switch alive.

Four kinds of keepalive already deferred a link's removal: one within a long batch, repetitions after a stall, bursts on a silent link, and hellos during a recovery. Five known issues lay in the gaps between their conditions.

## The design
`HeartbeatAgent` is core code without I/O. The daemon runs it in a thread, and the simulator beside each switch.

| Question | Choice | Rejected |
|---|---|---|
| When to send | Only while a batch is late or a link has no echo. The batches postpone a timer in each period, so a healthy switch's thread never wakes | Always, as BFD does: 12,288 more datagrams and 832 wake-ups in every two periods on the reference preset |
| What is a proof | An echo of the receiver's own timestamp, as for probes. Both ends send on a timer, and each echoes the other's last | Requests and replies: twice the datagrams, and a wake-up for each |
| Sharing with the batches | Atomic values with one writer each | A mutex. A batch that is preempted while it holds one would silence all links |
| Socket | One more in the endpoint's `SO_REUSEPORT` group, selected by the first two bytes | A second port, which users would have to open |
| Authentication | SipHash-2-4 under a key for one direction of one link, without a nonce. Timestamps have a random origin in each process. A tag names the session | The session's cipher: no session exists during a recovery or after a removal, and its state belongs to the other thread |
| Hang or wait? | Without progress, a hung thread sleeps or uses CPU time. The agent reads its CPU clock and its status in `/proc` | A timeout on progress, which is the old fault again |
| Priority | `SCHED_FIFO` 1, else nice -20, else only a short time slice | |

Three rules came from the promises.

- **A heartbeat keeps a link up, but never brings it back.** The neighbor's flags may have changed during the outage, and only a probe carries them.
- **Heartbeats count only while one end is late.** Otherwise the stream would make a link that loses 90% look up. Loss, delay and jitter on a healthy machine are judged as before.
- **The thread preempts within a budget:** half of the batches' CPU time, and 0.25% of the elapsed time. With P = 1 ms, 832 real-time threads would need 6 million datagrams a second (calculated), and no batch would run. Beyond the budget the thread competes like the batches, and the probe period falls back as before. [A later budget](control-budget.md) replaces this one.

Lateness reached routing in four more ways, each closed while heartbeats run: a probe's round trip includes both batches, which made the link degraded or down; a switch flooded its own stall; the wait in the socket caused the probe fallback; and a full socket made the link lossy.

## The stream
A link without an echo sends 2,048 heartbeats in each `hold_timeout`, whatever its session or grade. Each period's are equal copies in one system call, so they cost one MAC at each end. The simulated tests of four known issues passed at the first attempt, and `IsRemovedLinkNeeded`, `IsNeighborStarved` and the keepalives' limits are gone. Hellos are still repeated, but only on a link that heartbeats cross in both directions.

The price is that a removed link never becomes quiet: 410 datagrams and 15 kB a second by default, in 20 system calls. An earlier attempt with bursts of hellos was rejected for that reason, but a hello has over four times the bytes.

## Wrong guesses
- **"A wake-up is cheap."** The first thread also woke on arrivals, at most twice a period. With 208 switches on 4 cores at 3.3 times their capacity, the threads took 13% of the CPU time, 72 µs for each wake-up. `perf` showed context switches at two thirds of the cost of the sends. An active thread now sleeps until its next round. A heartbeat can then wait 2 P to be read, so it counts for one period longer.
- **"A late switch that hears nothing is like a paused one."** A switch trusts a repeated echo of its latest probe, since it has sent no later one. Behind an outgoing cut, a ToR with one batch in 30 P so kept the link for up to 28 P (simulated). Its own heartbeats now end that trust.
- **"A resumed switch is late."** Its heartbeats could bring no link back, and only cost time. After a silence of the dead interval it sends none until its next probe.
- **"Lateness may last for any time."** A switch without a core [kept its traffic](bugs/starved-switch-blocks-detour.md) although another path existed.
- **"A thread beyond its budget should wait."** A starved batch earns nothing, and each check for new credit cost what the wait had earned. With 88 switches on a core, 234 link ends went down, and the trace showed no other cause. The thread now only gives up its priority.
- **"One more thread is free."** Under a limit of 32 tasks, `suvi up` failed, because the first switches' threads took the tasks of the last switches. A first process now creates its thread after 2 s or with its first data. A switch without one runs the agent between the steps of its batch.

## Results
`LateBatchTest` gives switches one batch in 3 to 30 P (simulated). No link goes down and no map changes, and a kill, a pause and each kind of cut are still left within 10 P.

On real processes, with 208 switches (6 reference pods) on 4 cores of a busy virtual machine, P = 50 ms, and one run each:

| Case | Result |
|---|---|
| Uniform load of 0.5, over three times the capacity | No link down, with `SCHED_FIFO`, with only the short time slice, and with neither. The threads take 10 to 13% of the switches' CPU time |
| Load 0.35, with a kill, a pause, a cut and two one-way cuts | `failover` passes, with 5 of 5 faults judged, within 8.2 P. Only the 36 failed link ends go down |
| The same as an unprivileged user | `failover` passes, with 5 of 5 judged, within 8.1 P. Three healthy link ends go down too |
| Load 0.15, at the capacity, twice alternately with 0.4.0 | 235 and 226 MB/s without a link failure, against 192 with 9,481 failures and 287 with 104. The threads take 10 and 12%, so they lower the peak |
| The main thread is stopped | Its links are down after 3 to 6 P, and after 4 to 8 P under overload |
| The main thread spins | 4 to 9 P, and 15 to 22 P under overload |
| 160 switches with P = 10 ms, whose probes alone fill the cores | 3 link failures instead of 318, but the threads take a third of the CPU time |

Linux 6.1 was not run. The code needs no later interface, and the run with neither setting used no time slice of its own.

**A healthy fabric pays more than the 1% that was intended.** Its threads do not wake, but the batches' system calls run on a cold cache. Two fabrics of 112 switches ran side by side on the same cores, with and without heartbeats, four times. Idle, the CPU time rose by 5 to 8%. At a load of 0.2 it rose by 2 and 4% in the two runs without a late batch, and by 4 and 6% in the others. The cost is for each switch and period, and these switches have half the links of the reference preset's. `perf` on the idle fabric:

| Part | Share | Attempt or idea |
|---|---|---|
| Postponing the timer | 4.4% | Every second period would do only if lateness could be noticed after 3 P, which leaves a neighbor no time to read the heartbeat |
| Reading the CPU clock | 2.7% | Tried without, in the commit "Sample no CPU time in a healthy switch": a spinning switch was then left after 11 P |
| Reference counts of a shared descriptor table | 2% | Not tried: a table of the thread's own, whose sockets would outlast the switch's lock at an exit |

Under overload most heartbeats are not needed: 90% of the recorded stalls were under 4.6 P. A later start saves half of them, but [takes healthy links down](saturated-swing.md#later-heartbeats). They now run [on demand](control-budget.md#heartbeats-on-demand).

## Late without missing a probe
Of 48 simulated fabrics that got three times their cores' capacity at once, 7 took one to three healthy links down. A trace of each such link's probes showed that neither end had missed one, so no heartbeat ran:

| Cause | Heartbeats now also start | Seeds with a link down |
|---|---|---|
| The receiver's socket overflowed, and dropped probes with the data for 4.6 P | After an overflow | 1 of 48 other seeds |
| Both ends ran every 1.5 P, with long batches. An echo then took 4.2 P, and a repeated one counts as 1 P older | When a batch is P/4 late, and a link that is up has had no echo for 2.5 P | That seed passes too |

Starting them at any lateness was not tried, since the threads take a tenth of a saturated machine. Starting them for any old echo would make a lossy link look up.

## Limits
- **A loss near 100%.** A cut must show within `hold_timeout`, and n datagrams are all lost with probability p^n, which is also all that a cut shows. The 1,536 copies of the last three quarters fail once in 5 million silences at 99%, and once in five at 99.9%. The same certainty at 99.9% needs 15,400 for each dead neighbor, and at 99.99% 154,000: 5.5 MB on each of its links. Every rate only moves the limit. Such a link delivers under one datagram in 100, so its packets would wait for minutes anyway.
- **A lost carrier without `CAP_NET_ADMIN`.** Another program's packet during the outage leaves an unresolved ARP entry. Linux then queues all datagrams to that next hop, and repeats its request after a second. An unprivileged process can neither change the entry nor send ARP itself, and the neighbor hears exactly what a long outage would give it.
- **A busy loop on an overloaded core.** Until it has used more CPU time than a legitimate step, it differs in nothing from a switch that waits. With P/4 as that limit and a share s of a core, heartbeats end after P/(4s). The link is then left within 10 P if s is over about 1/12, and was left after 15 to 22 P among 52 busy switches on a core. A lower limit would take long steps for hangs.
