# What the randomized campaign found

## Design
Each kind of trouble is switched on in only some seeds. With everything on at once, a ToR crash or a
short `hold_timeout` would excuse every loss. Half of the seeds therefore have a `hold_timeout` that
cannot expire, and 40% crash no ToR.

The strictest check proved to be the last one: after healing, one more packet on every flow must
arrive, with no exception. It finds state that a fault left wrong and that nothing has used since.

## Bugs in the core
No seed reordered, duplicated or looped a packet, or broke the account. The first three bugs concern ToR
restarts. The last four appeared once channels no longer gave up on a slow but reachable destination.

| Bug | Frequency | Cause | Fix |
|---|---|---|---|
| An egress ToR kept held copies, and was not idle, for `hold_timeout` after their ingress ToR restarted | 98 of 20,000 seeds | Only new traffic from that rack, or the timeout, discarded them | Discard them after one dead interval if probes report another incarnation |
| A packet was lost on a healthy fabric, long after its egress ToR had restarted twice | 1 of 30,000 | A delayed refusal from the middle incarnation set the target, and marked the probes' newer value as seen | A refusal leaves the probes' value unseen |
| Packets to a live host were dropped after a timeout and an ingress restart | 1 of 30,000 | The channel learned the owner from a refusal, but waited out its backoff before it asked again | Ask again at once |
| A channel starved with `transit_buffer=2` | 1 of 10,000 | Resent bursts ignored the uplinks' room, and overflowed the ToR's own queue | A full queue has no room, and resending stops there |
| Packets were given up although their route kept returning | 8,721 packets in a scenario with switches stalled 40% of the time | A stalled channel looked at its route only when a timer fired | Look every period; no packet is given up |
| A channel sat idle for over 400 periods | 2 of 100,000 | After a deep queue drained, eight deviations made the retry timer 470 to 500 periods, at a round trip of 130 to 160 | Cap that term at one round trip, as RFC 8985 does. Simulated p99 on `small` is unchanged; with slow links, retransmissions rise from 0.028% to 0.040% |
| A channel with queued packets sent nothing for 570 periods | 1 of 100,000 | Its window was an eighth of a packet, and one deep queue raised its round trip to 72 periods; only a packet could have corrected either | Pace no slower than one round trip plus 100 periods |

## Seen and left
- A hello that the underlay delays past the end of its session restarts a healthy session (1 of
  10,000 seeds, with delays of up to 100 periods). It costs one handshake and loses nothing. Telling it
  from a neighbor's restart needs another round trip, which a one-way cut does not allow.
- A full transit queue discards without shrinking any window, so a `transit_buffer` of a few packets
  costs many retransmissions.
- Stalls cost far more than their share of the time. With every switch stalled for 15% of it,
  throughput halves and delivery gaps reach 7 s, or 140 periods (simulated, before the last two fixes above).

## Wrong checks
- "Every packet arrives after healing" failed in 26 of 10,000 seeds. In those that were examined,
  `hold_timeout` was the transfer time of some tens of packets, and the check's own burst made it expire.
  Excusing any new timeout then hid a mutant whose channel stayed blocked for good. The check then
  repeated each such packet alone, and that one had to arrive. A second reading found this weaker
  than the original: a timeout on any channel excused a loss on any other, if only the first packet was
  lost. Since load alone no longer makes a channel give up, the original check is back, with no excuse.
- The route check began with a deadline of 40 periods. One derived from delay and batch interval
  (5.4 to 36 periods) failed 3 of 10,000 seeds; in the two that were examined, datagrams delayed by the
  earlier faults were still arriving. The deadline now counts from the last of them. At first the faults
  also waited for it, so no seed had a lasting fault and stale datagrams together; now half of them do.

With both checks in this form, 100,000 simulated seeds pass.

## Mutation tests
The first run left four mutants alive, and two more died only at seeds 394 and 574 of 600. All six
concern records that outlive a restart or a timeout. Pinning such seeds would not last, since any
change to the core changes what a seed does, so `late_record_test.cc` delivers those records by hand.

Two rules are nearly redundant in this core. Sequences never reset, so a report from an earlier egress
incarnation can only carry a stale grant. And a channel gives up all its sent packets at once, so
"oldest first" holds by construction; its mutant has to keep one packet and move `base` past it.

## Fuzzing
The targets found nothing in 2.2 million inputs. Random datagrams never carry a session's token or a
ToR's incarnation, so the `session` target edits real datagrams in flight instead. It runs 250 inputs
a second, against 40,000 for the parsers alone, so both are kept.

## Slow machines, damage and stricter excuses
The campaign of 0.1.0 excused any `hold_timeout` loss once that timeout was short, and any loss to a host
that had ever reconnected. Now a loss needs an outage that the promises name, found from the faults and
from the datagrams that switches really read. [slow-machines.md](slow-machines.md) has the new machine models.

On the switch of 0.1.0, 1,589 of the first 2,000 seeds failed (simulated):

| First violation | Seeds |
|---|---|
| A session ended without a restart or a long silence | 1,255 |
| No progress, or no convergence | 139 |
| A lone packet was later than the gaps explain | 121 |
| A damaged packet or header was accepted | 62 |
| A packet was lost on slow machines | 11 |
| A wrong route | 1 |

The new link monitor, recovery and sealing brought that to 25 of 3,000. Then:

| Bug | Frequency | Cause | Fix |
|---|---|---|---|
| Sessions ended while datagrams arrived | 17 of 3,000 | The timeout counted from the last echo, which needs both directions | Count from the last datagram |
| Delivery gaps of 1,000 periods with ToRs that run every 12 | One phase pattern of 24 | A slow switch looked trusted for 5 periods after each run, and its stale detour drew copies into a dead end | Probation at the neighbor. Having the slow switch advertise its routes as suspect also worked, but does not cover delay spikes |
| One more gap for each packet | 9 of 24 patterns | A suspect route was held for news, starting in the slow switch's only batch | No hold after an own stall |
| Packets were given up over a lossy only path | 2 of 24,000 | Routes still ended after `hold_timeout` without an echo | Routes last as long as the session |
| One packet every 444 periods | 1 of 24,000 | Pacing ran on the clock that leaves out stalls | Pace on the driver's clock |

Wrong checks and a wrong model, each found by a seed:
- A datagram counted as a sign of life when it reached the socket, but a cut also takes what waits there.
  A hello counted too, although a switch cannot tell it from a replay. And one long silence can hold several sessions.
- The first bound for a lone packet was one gap for each switch. That is out of reach in four cases. Within
  a rack the host link's serialization starts when the ToR reads the frame, which costs a second run. A
  hop that falls silent holds its traffic once, for news of a detour. A cut link looks like a slow one at
  first, and takes a copy. And a link finds its size limit only by losing a large packet.
- A simulated ToR could write a frame to a connection that its host had closed, and counted it as delivered.

## The last failures in 100,000 seeds
Four runs on fresh seeds, while the core still changed, had 12, 6, 13 and 4 (of 53,000) failures. All figures are simulated. A variant that skips the
faults and repeats the checks on slow machines failed about 20 times as often, and found several of these. Each bug in the core has a unit test.

| Bug | Found by | Cause | Fix |
|---|---|---|---|
| Packets were given up after a handover | 2 of 100,000 | New sessions take six messages, each of which can wait for a slow switch. Their withdrawal looked like a dead rack's | The withdrawal says that a restart is pending, and a new ToR waits for its neighbors' first vectors |
| A channel stopped for good after an ingress restart | 6 of 100,000 | The takeover left 2^64 - 1 as the highest release. The search for ready packets overflowed if two copies arrived out of order in that batch, and requests kept the held one from expiring | Clear the range at a takeover |
| A link never found its size limit | 1 of 100,000 | A slow neighbor read two queries in one batch, and answered only the later, small one | Answer the largest |
| A session ended behind a limit of 548 bytes | 1 of 100,000 | Lost larger datagrams stood in for the probe of that size | Only the same size replaces a probe |
| A dead hop was used after the failover deadline | 4 of 100,000 | Only the neighbors of a switch that withheld a detour held their data | They pass that news on toward the failure |
| Routes oscillated, and every copy met a dead end | 1 of 100,000 | A switch's own stall counted as the neighbor's probation | Probation counts the echoes' arrival times |
| Every retry took the same vanishing detour | 3 of 53,000 | One slow switch clocked both the reports and the route changes | A random delay after three failed retries |
| Records stayed parked beside a usable hop | 1 of 100,000, and the variant | A route that only became shorter released nothing; a late route admitted no silent alternate | Both now do |
| A cut link hid a slow detour for 625 periods | 1 of 10,000 | 125 periods of silence ranked as only 5 more links | That level outranks any distance |
| A detour came after the route deadline | 3 of 100,000 | Its delay included transfer times that probes never wait for | Use the probes' round trip |

The first bug had been hidden for a while by counting a delayed handshake as an outage. That excuse is gone. Keeping the old session's routes, as in BGP's graceful
restart, was considered: it would have sent data over them, while the mark changes only the give-up timer. The first version took a session's expiry after a stall for a
restart, and kept a dead rack's packets for 7 timeouts.

`SlowTierTest` failed 11 of 576 cases over seeds 1 to 12, and none after two changes. In 9, the simulator read a stalled ToR's datagrams before it accepted a host's
connection, unlike the daemon. In 2, a route that fell back to a silent link waited for 5 periods, although the link had worked within the last 8.

Two errors of the campaign caused false session resets. A misplaced initializer made replays count as signs of life, and its model of the wire let
datagrams pass a delayed one.

Letting the reorder window decay on the driver's clock did not help slow ToRs, and was dropped: their timers are long because of the smoothed round trip.

### The failures left in 0.2.0
After these fixes, 3 of 200,000 seeds from 6,000,000 and 7,000,000 failed: 6014280 (no progress on a slow ToR), 7016904 (failover) and 7039115 (a late
lone packet). None lost a packet or a session. The causes below were traced in earlier seeds of the same kinds.

Any change to the core moves a failure to other seeds.

| Violation | Cause | What would fix it |
|---|---|---|
| A lone packet is late, by one retransmission | Slow switches offer a route back to the switch that it came from. It outranks the true, silent path until it has counted to 16, and a copy on it cannot return | Loop-free routing: sequence numbers, or the last hop's label in the vector |
| A dead hop is still a next hop at the failover deadline | A detour needs two turns, and jitter makes the far one wait. That news travels only toward the failure that caused it | Carry it with suspect routes too |
| No progress within the check's timeout on a slow ToR | Its timers leave out its stalls, so a round trip that was measured while it was fast is multiplied by its slowness | Let stalls count for timers that were already running |
| No progress in 400 periods behind a size limit | Each link finds the limit in turn, and then a host that ignores ARP waits for 200 ms | Share the limit among a switch's links |

## Size of a run

`suvi campaign --seeds 100000 --first-seed 6000000` injects 950,000 faults and sends 70 million frames, at about 20 ms of CPU for each seed.
Of those seeds and 100,000 from 7,000,000, none breaks order, loses a packet without an exception, loops a copy or resets a session (simulated).
Three fail another check: two deliver too late on slow machines, and one keeps a dead next hop past the check's deadline.

A third range, 100,000 seeds from 40,000,000, has six failures. Four are late lone packets, and 40031127 makes no progress after healing (not traced).
**Seed 40049184 loses 16 packets** to a `hold_timeout` of 15 periods, with no fault but rate changes, while several switches run only every 30 to 100 periods (not traced further).
Three seeds from a run on earlier code also still fail: **30054271 loses a packet**, 30052928 makes no progress, and 30011951 is late. None was traced.

All seeds named under these two headings pass with [routing that cannot loop](loop-free-routing.md) and the channels' new timers.

## Failures before the release of 0.3.0

Simulated, from seed 700,000,000:

| Variant | Seeds | A bystander is 10 to 17 periods late | A deadline on slow machines |
|---|---|---|---|
| `default` | 150,000 | 700002110, 700012634, 700033959, 700083889, 700093345, 700107819 | 700092698 |
| `apply` | 30,000 | The first two | |
| `short-hold` | 20,000 | The first two | |
| `slow-checks` | 20,000 | The first two | 700000435, 700005345, 700009636, 700011845 |

[admission.md](admission.md) has the fixes for these, and for 500006208 of `slow-checks`. In its seed 7303901, every packet is confirmed but the fabric does not become idle.

Seed 700095445 delivered a damaged frame. A ToR that has stalled for `hold_timeout` discards abandoned frames unless its port is blocked. After a handover the port
did not count as blocked, although the host had half of a frame. The port now keeps that fact itself, and a successor assumes it.

### Later ranges

Simulated, with the backlog's window and [repetition on lossy links](lossy-links.md).

| Variant | Seeds | Failures |
|---|---|---|
| `default` | 10,000 from 810,000,000 | A bystander is 33 periods late: 810005484 |
| `default` | 200,000 from 900,000,000 | None |
| `short-hold` | 100,000 from 910,000,000 | A ToR has more packets than its buffers hold: 910060887 |
| `slow-checks` | 100,000 from 920,000,000 | No progress: 920020104, 920031019, 920039585, 920048511, 920070909. A late lone packet: 920022163 |

Before those changes, `slow-checks` failed 19 of 50,000 seeds from 800,000,000.

## Tracing the open failures

All seeds named above now pass, but most changes give a seed another course. The causes were traced on the code that failed.

| Seed | Cause | Fix |
|---|---|---|
| 920031019; 7303901 has the same symptom | Each stall was left out of a queue's wait, and each change of routes restarted a last resort's. A switch that ran once in 100 P sent one or two stale copies in each run | Only a record's first stall is left out, and the same hop keeps its wait |
| 920070909 | A slow switch discarded four of five copies without any queue delay, so the window kept growing back | An overflow counts as the longest delay |
| 920048511 | A source route waited for good | [A visited hop is no path](loop-free-routing.md#source-routes-that-go-stale) |
| 920022163 | The gateway's ARP request went first, and began to cross the host link only in that batch | It counts from the previous batch |
| 910060887 | `apply` halved a host's rate, and so its hold buffer | The hold buffer takes the restored excess |
| 810005484 | Hosts were 20 times as fast as the links, so a backlog's minimum rate filled the bottleneck | None for that; the seed passes since the later changes to a backlog's restart |
| 920020104, 920039585 | Not traced: they already passed | |

A sweep of 800,000 seeds and 10,000 of the balance sweep then found:

| Failures | Cause | Fix |
|---|---|---|
| 182 seeds lost a packet | A new rule dropped pure TCP acknowledgments after a long pause, and random test payloads matched it | Only those that waited out the pause, and none within the rack |
| `failover`, sweep seed 2008024 | [Old flags on a healed link](loop-free-routing.md#old-flags-on-a-healed-link) | Each probe on a silent link has the flags |
| `balance`, 2008001 | [A mean load hid one full link](delay-cost.md#the-first-judged-window) | The busiest hop counts. That is not enough: see below |
| `balance`, 2009739 | A link that lost 25% was graded lossy for 60 P | At least five transmissions, which end that sooner. The mistake itself remains possible |

## Open failures

[late-campaign-seeds.md](bugs/late-campaign-seeds.md) has the seeds that still fail; those below are of earlier code.

Simulated, on the final code, with fresh seeds. The campaign injected 17 million faults and sent 1.2 billion frames.

| Variant | Seeds | Failures |
|---|---|---|
| `default` | 1,000,000 from 3,000,000,000 | 4, all late |
| `short-hold`, `slow-checks`, `apply`, `crashes` | 100,000 each, from 3,010,000,000 in steps of 10,000,000 | None |
| Balance sweep | 10,000 from 3,000,000 | **5 fail `balance`** |

| Seed | Failure | Cause |
|---|---|---|
| 3000512808 | No progress in 400 P; it passes with 1,200 | Each link learns of a size limit only by losing a large packet, and the retries of one packet took 16 different courses |
| 3000160854 | The same | The round trip's estimate was 363 P after a pause of 2,147 s, and lost copies waited for it |
| 3000086465, 3000816803 | A bystander is 10.3 and 11.6 P late | Over four pauses in a row, the estimate rose from 7 to 11 P and the window from 35 to 80 or 100 KB. The last backlog left as one burst |
| Sweep: 3002040, 3003282, 3008177, 3009004, 3009853; earlier 20940 and 109949 | `balance` | Overloaded flows drain after their schedule has ended. The flow that the verdict names finishes within the window, or just before it with copies still queued, and only then does the other path fall under 50%. The checker sees no step, because the offered load ended earlier |

These come from the earlier sweeps, and have no fix. All but 1200099173 and 2004801 still fail:

| Seeds | Failure | Cause |
|---|---|---|
| `slow-checks` 1200009694, 2020033667 | A late lone packet | A pacing pause from an earlier slow phase, after another was already deferred |
| `slow-checks` 1200099173, 2020089313 | The same | The route was suspect at times, so a request and its answer came first, although the campaign counts the path as responsive |
| `slow-checks` 2020050178 | No progress | With a `transit_buffer` of 1, the oldest packet's retry was always the second copy in a slow switch's batch |
| `slow-checks` 2020056337 | A bystander is 10.3 P late | Not traced |
| `default` 2000067025 | A dead next hop, 6.4 P after a cut | Probably the last resort: the only other path had just recovered from 15 P of delay. The campaign's deadline is shorter than the promise's |
| `crashes` 2040054770 | A longer route | A degraded link recovered 0.45 P before the check |
| Sweep 2008001 | `balance`, at 90% | With three delayed links, a fast one stays at 89 to 90% although the busiest hop now counts. The rest of the cause is not traced |
| Sweep 2004801 | `balance`, at 90% | Many links of one pod lose 5%, and the shares swing. Not traced further |

## Stale waits after pauses

Simulated. [balance-failures.md](balance-failures.md) has the sweep's seeds. Seven of the eleven late seeds had four causes. The first three fixes were also switched off alone, or on alone, to tell it from a mere change of course.

| Seeds | Cause | Fix |
|---|---|---|
| 3000160854 | A sample was limited to four times the estimate, but each sample of one flight raised that limit for the next | The limit changes once in a round trip |
| 1200009694, 2020033667 | Two pacing pauses of up to 70 P each, computed while a switch was overloaded | An idle channel that still has to pause asks for a report. Forgetting the pause would let sparse channels escape pacing |
| 2020050178 | Each arrival of a new packet cancelled the jitter of the retry that it had displaced | Only a retry's arrival does |
| 3000086465, 3000816803, 2020056337 | An outage kept the flight as the window, but the flight grows while no report comes. Over four pauses it went from 17 to 64 KB, and the resumed ToR acknowledged it all at once | Half of it remains after two round trips of silence |

The bystander checks with pauses in the first million seeds, by the delay that the pauses added:

| The window after a silence | Over 4 P | Over 6 P | Over 8 P | Worst, P |
|---|---|---|---|---|
| The flight | 50 | 19 | 8 | 13.5 |
| Four packets once the report is overdue | 25 | 5 | 2 | 8.6 |
| Four packets after three round trips | 21 | 5 | 1 | 8.1 |
| **Half of the flight after two** | 22 | 2 | 0 | 7.1 |

On four pods of `bench/underlay_delay.py`, six seeds resend 0.11% instead of 0.15%, and 0.28% instead of 0.32% with faults.

The causes of 3000512808, 2000067025, 2040054770, 2020089313 and 1200099173 remain, as listed above. Two to four of them fail, depending on the build.

## Fresh seeds on 5a5be1e

Simulated: 1,000,000 seeds from 4,000,000,000, and 100,000 each of `short-hold`, `slow-checks`, `apply` and `crashes`, from 4,010,000,000 in steps of 10,000,000.
Seven fail, all by a deadline. **None is a permanent stall:** with tenfold deadlines in a scratch build, each drains and passes all later checks. None is fixed.

| Seed | Longest wait, P | Deadline, P | On dcfbafa | Cause |
|---|---|---|---|---|
| 4000393388 | 464 | 400 | Fails | Size limit |
| `slow-checks` 4020051032 | 497 | 400 | Fails | Size limit |
| `apply` 4030034910 | 418 | 400 | Fails | Size limit |
| 4000584962 | 2,600 | 1,265 | **Passes** | Displaced retry |
| 4000993199 | 2,298 | 1,575 | **Passes** | Displaced retry |
| `apply` 4030039999 | 2,400 | 1,505 | Fails | Displaced retry |
| 4000271837 | 10.5, of a bystander | 10 | Fails, with 11.5 | Backlog |

**Size limit.** As in 3000512808, each of 12 links learns of the limit by losing a large packet, and the first packet arrives after 219 to 299 P. It is confirmed about 200 P later,
which matches the timeout for a host that ignores ARP.

**Displaced retry.** With a `transit_buffer` of 1 or 2, a slow switch keeps only the first copies of a batch. The oldest packet's retry keeps arriving behind other copies, and later packets wait for it at the egress.
Each retry that does arrive resets `failed_retry_count_`, so the jitter rarely or never starts: in 4030039999 the oldest packet is sent 24 times while 24 retries arrive.
The fix for 2020050178 covers only displacement by first transmissions. In 4000584962 a second channel does get jitter, but its ToR runs once in 100 P, and forwards the first channel's copy before its own.

| Experiment | The three seeds | Of 11,908 drains in 8,000 seeds: waits over 1/4, 1/2 and all of the deadline |
|---|---|---|
| 5a5be1e | Fail | 128, 16, 2 |
| The four fixes of the previous section off | The two new ones pass, also with only the sample limit's fix off | 123, 16, 1 |
| Only the oldest unreceived packet's retry resets the count | Pass | 131, 14, 2 |

Those are `slow-checks` seeds from 4,100,000,000, forced to incast, 30 flows for each host and a `transit_buffer` of 1 or 2. None stalls for ten deadlines.
The distributions do not differ, so the two new failures look like another course through an old defect. For the same reason, the last row is no proven fix.

**Backlog.** After one pause of 166 P, the backlog's window grows from 8 to 81 KB in 28 P before it shrinks. Meanwhile the bystander's round trip rises from 2 to 9.5 P, and a packet waits up to 4.9 P to be sent.
Its hosts are 20 times as fast as one uplink, as in 810005484. **Not traced:** which queue holds the bystander, and why the window reacts so late. The failures on dcfbafa were replayed, but not traced.
