# Verdicts that rest only on what was observed

## Problem

The checker of release 0.2.0 filled gaps in its evidence with guesses, in both directions. Real processes, unless marked:

| Run | 0.2.0 | Now |
|---|---|---|
| An `ecmp` elephant with 476 violations, and `apply` at 0.7 s | `balance` passed | `not_exercised`; 230 of 230 link-windows unobserved |
| All 273 hot link-windows hashed by fallback (simulated) | Passed | `not_exercised`; 0 of 339 judged |
| A remote machine stalls for 1.3 s, and later loses about 20 packets | It counted as killed, and the merge depended on its order | `fail` at the receiver, and in both orders |
| A cut beside a link that loses 30 to 60%, 80 seeds, with the routing of 0.2.0 (simulated) | Of 20 seeds with a send after 10 periods, 6 failed | All 20 fail |
| A `heal` of an intact link in another pod (simulated) | Excused the violations | `fail`, as without it |
| The alternative loses 50% or 100% in the underlay | `balance` failed | Passes |
| The alternative is drained; or leads through a stopped third machine | `failover` failed | `not_exercised` |
| The README's experiment, three runs | `not_exercised` | `pass`; 0 violations without excuses |

## Each changed rule

| Rule | Excuses |
|---|---|
| A window needs the recorded load of its wires, and a hot link needs a sample | Less |
| Link-windows that break the rule through fallback, and their rack's other uplinks, are not judged | Less |
| A fault that changes no state excuses nothing under `balance`, `accounting` or `fallback` | Less |
| A fault is a step only if the bytes through its link or switch changed by a step's size | Less |
| A dead, drained or lossy link is no alternative only if that lasts for over a quarter of the window; it was any instant | Less |
| A round trip is that of the echoed probe, without its hold time. Lost and unsent probes add nothing | Less |
| A sleep that the switch asked for is no pause, and what waits in its socket meanwhile is not delayed | Less |
| The silence of a neighbor that ran and sent nothing makes no path late | Less |
| Each late send is judged, one for every 10 periods. A delay during the last one used to excuse all | Less |
| One machine's result infers no fault, and a `kill` row does not make it complete | Less |
| A silence after which the sessions continue is no destruction | Less |
| A receiver's machine alone does not pass a loss to a remote crash, whose count it lacks | Less |
| A crash of the destination's ToR excuses what hosts sent until 50 periods after its death, plus the excess delay of the news; it was 50 after its return | Less; more only if that delay exceeds the downtime |
| One machine's result passes `failover` only if it saw another path whole | Less |
| A pause or silence of over 100 periods is no path, where it was a late one | Same; such a send is left out of the judged share and of the time without the excuse |
| A gateway's ICMP errors are not compared with `delivered`, which never counted them | More; `accounting` failed once a rack was given up |
| Sends to a neighbor that ran and sent nothing are no failover | More |
| A drained link and a restarting switch are no path for `failover` | More |
| A silence of over 10 periods between machines makes a path late, also if no data was sent on it | Same as the unanswered probes that it replaces |
| The excess delay of a link is the longer of both directions' | More, but each is shorter |
| A link between machines is no alternative in and near a window in which it lost over 25% | More |
| Nor is one that was silent or paused, beyond the first 10 periods, for over a quarter of the window | More |
| A silence of over 10 periods on any link, while its far end was sending, excuses discarded copies, as a logged cut does | More |
| `balance` passes if half of the loaded link-windows were observed and none breaks the rule | More passes, no new excuse |
| One machine's result says `not_exercised`, not `fail`, for a late send whose other path or news crosses another machine, a loss that another machine can explain, and the reasons `hold_timeout`, `host_disconnected` and `egress_restart` | More on that machine; the merge is unchanged |
| In a merge, a late send whose other path or news crosses a destroyed machine is not judged | More |

## Round trips

The wire used to time the oldest unanswered probe, in a log of 64. It now derives the send time from the echoed timestamp, and the log is gone. A spike toward the neighbor ends with
one echo of the newest probe, which looks like loss. The neighbor's own wire shows that spike, so a link is late if either end says so, and only the merge sees both.

The first version still passed a failover of 22.8 periods (simulated). A switch that had slowed its probes to 5 periods slept for 5.0009, which counted as an unplanned pause and
restarted its own deadline. The wire now records when the next batch is due. Over 14 seeds of that run, the excused and the unexcused time are equal, and 11 and 22 periods fail.

Dropping the unanswered probes also dropped the rule that a repaired link is no path before its first echo. It is back, for logged repairs only. A real run then failed with 24 periods: the only
other uplink's switch had been wiped 7 ms before the send, and a restart leaves no trace in the surviving graph. It is now a downtime, as a drain is.

## Packets for a dead ToR

Flows that started 0.5 to 2.4 s after their destination's ToR had died lost packets, and every verdict passed. That run now fails `order` with switches that send into the silence, and passes with ones that wait (simulated).

The first limit was the failover's 10 periods. With switches that wait, four runs of `bench/fault_tolerance.py --simulate --scenarios tor-faults` on `small` had 7 gaps whose last packet was sent 10.0 to 13.8 periods after
the death. A source also waits for its overdue report, which queues behind data that the probes do not measure, and `failover` promises nothing for a rack without a path. The limit is therefore the 50 periods that a return already had.
With it, 16 of 16 seeds fail with switches that send into the silence, and none with ones that wait.

## Measured loss

| Option | Outcome |
|---|---|
| Compare the datagrams sent and received in each bin | Not built: it triples the largest table of the evidence, and needs both machines' clocks |
| Read the sequence of each datagram on the wire | Not built: it costs the packet path, and the sequence is not authenticated there |
| The gaps that the far end reports in its probes | Chosen. It is the neighbor's count, so a fabric that overcounts could excuse itself |

An avoided link carries 100 datagrams in a window, so a true loss of 30% measures 25% or less in about one window of six. The windows over 25% are therefore joined into intervals. After a loss of 50% ends,
that still removes the link for about 25 periods, half of what a logged fault excuses.

## One machine's result

A gap in a flow from another machine can be a violation, or an unannounced crash there. Calling every such gap undecided would hide real losses until the merge. A ToR that lost its state must take its
channel over before the flow resumes, and the receiving ToR counts that. So a gap fails locally if packets arrived on both sides of it, it is shorter than `hold_timeout`, and no channel was taken over.
The counter can only turn `fail` into `not_exercised`.

The merge sorts its parts first, so every tie has one order. Of two machines, the survivor alone gets no verdict on `accounting` or `balance`.

## Long batches after a fallback

With 1 ms probes that had fallen back, each 12 ms batch counted as an unplanned pause. In a simulated run on 40 machines, those excused all 27,822 loaded link-windows.
A batch is now due only when its scheduler allows it. That run then has no pause, and fails `balance` in 13 link-windows.

## A crash that keeps its state
Once a ToR recovers its packets, the old excuse for any crash would hide a recovery that loses all of them. So the log has crashes and losses of state apart.

| Question | Options | Chosen |
|---|---|---|
| Did a start keep the state? | The ToR's own start event; the fault log | The fault log. A ToR that drops its state without a `wipe` has no excuse, whatever it reports |
| What does a crash with state excuse? | Nothing; the source rack's sent minus `accepted` | The latter: those frames were in the host's socket |
| A ToR that is still dead at the end | Fail; count its custody as lost state | Lost state, up to what this run gave it. The run cannot know whether it returns |
| Stored results | | They lack `has_kept_state`, so each of their crashes lost its state, which was true |
| Did a source on another machine survive a gap? | No channel takeover, as before; no session reset at one of its neighbors | The latter, because a recovered ToR keeps its incarnation and takes no channel over. A machine without such a neighbor now says `not_exercised` where it said `fail`; the merge still fails |
