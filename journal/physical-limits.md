# Known issues that no design removes

Eight known issues were traced to a limit of information or of memory, and became statements of the [operating range](../docs/guarantees.md#operating-range). No behavior changed with that, and those that had an expected failure keep it.
P is the probe period. Each argument names two cases that give the switch the same inputs, or a quantity that has no bound.

| Case | Argument | What is not proven |
|---|---|---|
| [A link's delay is many P](bugs/late-failover-by-delay-or-fallback.md) | A cut behind the next hop changes no input of the sender for one link delay. From 10 P on, the deadline precedes any sign of it | Delays of 1 to 9 P could be met with a shorter dead interval, at the price of false outages. The automatic period is never below the longest delay |
| The round trip of the only other path jumps to over 9 P as a path fails | Until its echo returns, that path gives the inputs of a cut one. A sender that has left it must then either stop, or use a last resort among paths that all look dead | A sender that always stopped would keep the deadline, and deliver nothing among slow switches. The promise has always required round trips under 5 P |
| [A switch spins while its core is overloaded](heartbeat.md#limits) | Until it has used more CPU time than a legitimate step, it differs in nothing from one that waits for the core, which keeps its links for 32 P | The limit for a step, P/4, is a choice |
| [A link loses 25 to 33%](bugs/moderate-loss-is-found-late.md) | `balance` requires the use of a link that loses 25%. Telling 27% from that with an error of 1 in 100,000 takes 11,000 datagrams by any test | The tolerance of 30% could be nearer to 25%, with a slower test |
| [One of two backlogs ends in mid-window](balance-failures.md#what-remains-needs-foresight) | Two runs that differ only in which backlog is longer give the same inputs when the packet chooses. Either choice fails in one of them | Holding the packet, or keeping all links under 90%, would pass, and delay other traffic |
| [A stream host sends to a very slow destination](bugs/slow-destination-stops-sender.md) | Its other flows lie behind the excess in one byte stream. The ToR must store that excess without a bound, drop it, or stop reading | |
| A rack holds millions of packets for failed destinations | The same, for an outage: any buffer ends, and a full one may pause but not drop | The number follows from [the time that a recovery may take](bugs/recovery-outlasts-hold-timeout.md), which a faster recovery would raise |
| [A client keeps connecting briefly, and reads nothing](bugs/looping-client-is-never-given-up.md) | A host that will read on its next connection has given the same inputs so far, and must get every packet. Linux does not say how much a closed socket's peer had read | |

Their expected failures are `FailoverIsTimelyOnLinksWithADelayOfNinePeriods`, `FailoverIsTimelyAsTheOnlyOtherRoundTripRisesToAlmost10Periods`, `LinkThatLosesOverAQuarterIsLeftWithinFiveHundredDatagrams`, `BalanceHoldsInTheWindowInWhichABacklogEnds`,
`SlowDestinationDoesNotStopItsSendersOtherFlows`, `SmallPacketsOfAWholeRackForADeadRackPauseNoPort` and `HostThatKeepsClosingWithUnreadFramesIsGivenUp`. Three earlier limits have
`OnlyLinkThatLosesAlmostAllDatagramsIsNotRemoved`, `test_stream_client_that_changes_its_mac_address_silently_keeps_receiving` and `test_carrier_losses_beside_another_sender_end_no_session_without_privileges`.
