# Known issues that no design removes

Commit cc284d43 stated eight known issues as limits of information or of memory. A second model then read each argument, and looked for a design that keeps all promises of higher rank. Two held, and a third from 10 P on.
The others are [known issues](../README.md#known-issues) again. No behavior changed with either step. P is the probe period.

## Limits

| Case | Argument | What is not proven |
|---|---|---|
| [A stream host sends to a very slow destination](bugs/slow-destination-stops-sender.md) | Its other flows lie behind the excess in one byte stream. The ToR must store that excess without a bound, drop it, or stop reading | |
| [One of two backlogs ends in mid-window](balance-failures.md#what-remains-needs-foresight) | Two runs that differ only in which backlog is longer give the same inputs when the packet chooses. Either choice fails in one of them | Holding the packet, or keeping all links under 90%, would pass. Both delay other traffic, which ranks above balance |
| [A link's delay is 10 P or more](bugs/late-failover-by-delay-or-fallback.md) | A cut behind the next hop changes no input of the sender for one link delay, so the deadline precedes any sign of it | Shorter delays; see below |

The first two keep their expected failures, `SlowDestinationDoesNotStopItsSendersOtherFlows` and `BalanceHoldsInTheWindowInWhichABacklogEnds`. Two earlier limits have
`test_stream_client_that_changes_its_mac_address_silently_keeps_receiving` and `test_carrier_losses_beside_another_sender_end_no_session_without_privileges`.

## Arguments that did not hold

None of these other designs was built. Each has a price, which may be a good reason to keep the present one.

| Case | The argument | Why it shows no limit |
|---|---|---|
| [A link's delay is under 10 P](bugs/late-failover-by-delay-or-fallback.md) | As above | The news can arrive in time if the dead interval is shorter, at the price of false outages. The automatic period is never below the longest delay |
| The round trip of the only other path jumps to over 9 P as a path fails | Until its echo returns, that path gives the inputs of a cut one. A sender must stop, or use a last resort among paths that all look dead | It need only stop until an echo of 10 P would have returned. That delays the last resort among slow switches, and does not forbid it |
| [A switch spins while its core is overloaded](heartbeat.md#limits) | Until it has used more CPU time than a legitimate step, it differs in nothing from one that waits for the core | No promise requires that the waiting one keeps its links for 32 P. A design without heartbeats leaves both in time, and is slower under overload |
| [A link loses 25 to 33%](bugs/moderate-loss-is-found-late.md) | `balance` requires the use of a link that loses 25%. Telling 27% from that with an error of 1 in 100,000 takes 11,000 datagrams by any test | `balance` compares only equally long paths. Where every other path is longer, any threshold is allowed: one that is a single link longer takes over at 2.5% |
| A rack holds millions of packets for failed destinations | Any buffer ends, and a full one may pause but not drop | This backlog has a bound: the hosts' rates for `hold_timeout`. The ToR stops earlier, because of [the time that a recovery may take](bugs/recovery-outlasts-hold-timeout.md) |
| [A client keeps connecting briefly, and reads nothing](bugs/looping-client-is-never-given-up.md) | A host that will read on its next connection has given the same inputs so far. Linux does not say how much a closed socket's peer had read | The first is as true of a connected host that does not read, which is given up. And if a suspect client is offered one frame at a time, its close shows whether it has read that frame |
