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

### Open failures
Of 100,000 simulated seeds from 2,000,000, these failed, just before adaptive batching was added. Any
change to the core moves a failure to other seeds.

| Violation | Seeds | Cause |
|---|---|---|
| A detour is advertised after the route deadline | 3 | Its delay is half the expected round trip, which includes serializing a 9,000-byte packet that probes never wait for |
| A lone packet is late | 3 | In earlier such seeds, a copy was parked on a detour just as switches became slow |
| No progress on slow machines | 2 | In the one that was traced, every copy took the same detour into a dead end |
| Packets are given up after a handover | 2 | Beside slow switches, the new sessions and routes take longer than a `hold_timeout` of 15 periods |
| No progress behind a size limit | 2 | In one, each link finds the limit only when a copy reaches it, 11 links in turn. In the other, the emulated wires ran 300 periods behind, probably from padded size probes on a 50 Mbit/s link, and requests that overtook the copies kept it full of resent ones |
