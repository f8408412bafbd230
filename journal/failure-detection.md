# Probes, failure detection and false suspicions

## Probe format
One probe for each rack and link is 201 MB per period on the reference preset. Each link instead
replicates one byte vector in 16-byte blocks, and repeats a changed block until a later probe is
acknowledged. Loads take 4 bits on a nonlinear scale, finest between 50% and 100%. The reference
preset under a 20% to 95% swing sent 1.96 MB per period with the first version. Run-length coding was
considered and dropped: incarnations differ for every rack, and loads are too noisy for it.

Capacity needed a unit. Taking the minimum along a path compares a rack's 100 Mbit/s link with a spine
link that four racks share, and shows a quarter-rate spine link as half as good. Aggregation switches
now scale in both directions.

## Avoiding an overdue neighbor
Failover within 10 periods is the promise, but every split elephant loses packets for the whole dead
interval. A neighbor that has missed one probe is now treated like a lossy link. By itself (simulated,
`small`, two seeds; p99 of each active flow's rise in completion time, in periods):

| Fault | Without | With |
|---|---|---|
| Spine killed at 80% load | 5.6, 6.7 | 3.1, 3.5 |
| Spine paused | 5.2, 6.1 | 3.5, 3.5 |
| Aggregation switch killed at 60% | 4.6, 5.8 | 3.4, 3.6 |
| Aggregation switch paused | 4.0, 7.1 | 3.5, 4.3 |

It has a cost. On a saturated machine neighbors are overdue all the time: probes rose from 1.8 to
5.3 MB per period on the reference preset. Each false alarm now widens that link's margin by a period.

## Loss on every link
A run over an underlay with 1% loss failed the balance verdict. The first guess was that the checker
could not see which links were lossy. But with the same loss on all links none should be avoided, and
many were. A link counted as lossy above a fixed 1%, so chance put each on either side. It could not stay
there either: an avoided link carries 30 probes in its hold time, and at 1% all of them usually arrive.
`set-loss` on every link hid this from the verdict, for which no lossy link was an alternative. It now
excuses only a link that loses more than the least lossy one.

Hysteresis was rejected by arithmetic: a healed link must be back within 50 periods, and 50 probes cannot tell
1% from 0. The threshold is now relative to the median of the switch's other links in the same tier.

Simulated: `small` with 10 Mbit/s links, 10 ms probes and a 1,500-byte underlay, `uniform` at 70% for 6 s,
two seeds. Utilization is the range over all links and 1 s windows from the second on. Violations are the verdict's
with the faults removed from the evidence, as if the underlay had lost the datagrams.

| Loss on every link | Threshold | Utilization | Slowest flow, s | Retransmitted | Violations |
|---|---|---|---|---|---|
| 0.3% | Fixed | 0.33 to 0.94 | 6.08, 6.08 | 2% | 7, 2 |
| | Relative | 0.35 to 0.84 | 6.08, 6.06 | 2% | 0, 0 |
| 1% | Fixed | 0.09 to 1.00 | 8.33, 9.76 | 12 to 15% | 137, 146 |
| | Relative | 0.39 to 0.90 | 6.09, 6.13 | 7% | 0, 0 |
| 3% | Fixed | 0.52 to 0.99 | 6.24, 6.28 | 25% | 0, 0 |
| | Relative | 0.14 to 1.00 | 6.77, 6.21 | 25% | 0, 0 |
| 6% | Fixed | 0.49 to 0.99 | 8.09, 9.07 | 57% | 0, 0 |
| | Relative | 0.44 to 1.00 | 8.55, 8.36 | 57% | 6, 0 |
| 1%, and one link 10% | Fixed | That link 0.68 | 9.00, 9.41 | 14% | 125, 130 |
| | Relative | That link 0.01 | 6.33, 6.09 | 7% | 0, 0 |

Real processes with 1% on every link and three fresh seeds agree: the slowest flow took 8.88, 8.80 and 8.80 s
with 115, 114 and 216 violations, and now takes 6.21, 6.11 and 6.12 s with none.

One link with 2% or 10% among clean ones is avoided exactly as before. The costs: when 3% or more sets in
everywhere at once, the peers' estimates lag, and links leave the degraded state unevenly for about 200 periods,
where the fixed threshold kept all of them in it. And a switch whose uplinks all lose under 10% is no longer avoided.

## Slightly lossy links
On 8 machines with 1% underlay loss the balance verdict still failed 167 times. Links within a machine
lose nothing, so beside them a link to another machine is an outlier, and avoiding it fills the rest. The
conflict is general: with one of four uplinks avoided, 70% load puts 93% on the others.

Simulated as above, with 1% on the 83 links that cross machines, or loss on two links only. The
figures are windows in which some link averaged over 90%, and for the first column the slowest flow.

| Rule | 1% between machines | Two links 1% | 2% | 3% |
|---|---|---|---|---|
| Avoid a lossy link entirely | 222; 7.54 s | 1 | 36 | 110 |
| Links to ToRs may lose as much as the uplinks | 72; 6.10 s | 1 | 36 | 110 |
| A lossy link counts as 80% loaded; avoid it from 4%, and while any probe is lost | | 0 | 0 | 91 |
| **The same from 5%, and while it still loses 5%** | 0; 6.12 s | 0 | 0 | 0 |

The load floor needs no new mechanism: probes carry it upstream, and the shares move away from the link
until the others reach 80%. It costs resends, 0.21% of the bytes against 0.08% with two links at 3%, and
the shares take tens of periods to move. With 25 ms batches, whose few datagrams make the estimate noisy,
nine runs had up to 18 hot windows and no violation. The verdict now excuses a link only above 3%.

## Wrong guess: one clock for everything
The core's clock stops during its own stalls, and at first the dead interval ran on it too. Repeated
stalls of 2 to 5 periods then stretched failover to 17.5 periods. Sessions now expire on the machine's
clock, after the socket is drained; the same scenario gave 8.8.

## Collapse under overload
A stall beyond the dead interval renews sessions, which recomputed every route, which changed every
capacity, which was sent at once and repeated in every batch, which took more CPU. On a machine that
others had two thirds of, the reference preset sent 13 GB of probes in 20 s. On 96 machines at a 5 ms
period, the collapse outlasted the load by 45 s. Changes, made together: a link event recomputes only
the routes through it, an unchanged route writes nothing, a capacity waits for the period, and an
overdue neighbor does not change the advertised capacity.

Not tried: keeping the session and both vectors through a short suspicion. It would make a false
suspicion nearly free, and is the next step if stalls still cost too much.

## Delayed hellos
The campaign found that a hello delayed by 30 periods ended a healthy later session. A session that is
up now ignores the neighbor's last eight nonces.

## A lease for sending
On 96 machines near the tunnels' capacity, failover took 11.5 to 16.5 periods. A queue delayed a paused spine's last
datagrams, and each counted as a sign of life when it arrived. No timeout on silence can fix that.

| Option | Outcome |
|---|---|
| A shorter dead interval | Not run: the delay has no bound, and false suspicions already cost too much |
| Only avoid a neighbor with an old acknowledgment | Not run: if a pod's whole tunnel is late, every neighbor is, and all stay in use |
| A ring of probe send times | Not built: a link with a 60-period round trip needs an unbounded one |
| **The probe's sequence is a timestamp, and data waits while its echo is over 8 periods old** | No wire change, and the hold drains the queue that caused it |

A link with a long delay of its own must still work. A baseline that follows the round trip slowly would also follow a
queue that builds over seconds. So it rises only after 24 periods without any data, and data resumes only with 3 periods in hand.
Without that hysteresis a link could be held for part of every period for good.

Real processes, 96 machines, 15 Mbit/s, 20 ms probes, alternately:

| | Slowest failover, periods | Resent | Longest gap, s | `balance` |
|---|---|---|---|---|
| Without | **11.9, 14.0, 11.5** | 1.9%, 4.1%, 1.9% | 3.0, 15.9, 2.6 | Passes |
| With the lease and the [later balance changes](balance-after-faults.md#the-last-failures-of-the-sweep) | 6.6, 6.7, 6.7 | 3.6%, 2.5%, 1.1% | 16.4, 9.1, 2.5 | **Fails** in the first run |

In the three runs with long gaps, one pod machine's links went down 2,300 to 3,200 times. The three violations that the report lists, of five, were on detours to that pod.

The lease costs where the probe period is too short for the machines. With 5 ms probes at 5 Mbit/s, on one set of machines whose speed varied from run to run:

| Code | Slowest failover | Copies expired or overflowed, thousands | Resent |
|---|---|---|---|
| Before | 7.2, 7.6 | 24, 25 | 1.3%, 1.3% |
| All changes | 6.2, 6.4, 6.4 | 232, 108, 74 | 7.5%, 2.4%, 1.8% |
| Without the lease | 7.4 | 22 | 1.6% |
| Without the lease and the exclusion of sparse traffic | 7.0 | 24 | 1.3% |
| Without that exclusion and the shorter backoff | 5.7 | 52 | 1.3% |
| A lease of 9 periods that resumes with 1 in hand | 9.5 | 50 | 2.2% |

The last row leaves no margin for the promise. One of the three runs with all changes failed `balance` at the pod whose links went down most;
whether held links contributed is unknown. The first was `cpu_limited`.

The lease covers only a delay that it can remove, or that is new. With `set-delay` raised to 9 periods over 18, 50 and 150 periods, the last data
left 0, 9.4 and 10.2 periods after a pause, against 11.8, 12.2 and 11.6 without it. A lasting delay needs a longer probe period, which `auto` had ignored: with
100 ms links, failover took 22 periods (simulated). If the only path's delay steps up by 3 periods, delivery now pauses for 23 to 26 periods instead of 3 to 4 (simulated),
and the ToR wakes in every batch meanwhile.

## Failover in the simulated scenarios

At commit 2e8e364, over the 12 scenarios of `failover_test.cc`, the last packet went to the failed hop after 1.5 to 5.1 periods, and
the longest delivery gap was 4.7 to 10.3 periods.
