# Loosened checks, and limits that followed a failing run

## Problem

Up to release 0.3.0, 36 tests and verdicts were loosened, and 22 limits entered the manual, many after a failing run. Each could hide a fault.
A model that wrote none of the code decided, from the code of 0.4.0, whether the old check or the system was wrong. Where it could, it put the old check back and ran it.
This is a model's review. Runs are simulated unless they say real, and the real ones shared a busy machine. P is the probe period.

## Decisions

| Check or limit | What was wrong | Reason and evidence | Now |
|---|---|---|---|
| **Losses and false passes** | | | |
| `accounting` and the campaign let a wiped rack's `delivered` differ | The system | [Its count was short](bugs/wipe-undercounts-delivered.md). Exact in three real runs of 200 wipes each. The campaign was already exact again. Loss within a rack needs a death of `hold_timeout`, and `input_lost` a wipe of that ToR | [Restored](bugs/wipe-excuses-own-deliveries.md) |
| `tap_kills` allows one `input_lost` for each kill | The check | No TAP read survives a kill for certain. Real: 1 in 1,061 kills, counted | Kept |
| `tap_kills` turns ARP off | The check | The extra frames are ARP replies. Real, with ARP on: 5, 18, 3 and 10 of them, for 5, 19, 3 and 10 requests. Without ARP the sum is exact | Kept |
| Quick `kills` and `tor_crashes` have a `hold_timeout` of 60 s, not 1.5 | The check | Real: 12 of 12 runs of each pass at 1.5 s. But in `tap_kills` one start took 3.9 s, and that ToR was down for over `hold_timeout`. `long_deaths` tests the limit | Kept |
| `count_foreign_packets` allows ICMP errors | The check | One for each packet that did not arrive, so still none in a run without loss | Kept |
| `order` excuses what was sent up to 50 P after a ToR's loss of state, not 10 | The check | An answer [covers](../docs/transport.md#channels) up to 45 P of packets. With 10 P, 3 of 7 seeds of `tor-faults` fail. The campaign, which adds the scenario's longest delay, passes 26,000 seeds with 10 P | Kept |
| `order` limits the age of held packets only at a ToR that timed out | The check | No promise bounds that age, and the count still bounds the loss. The old rule passes 7 seeds of `tor-faults`, but blames a starved ToR | Kept |
| `NewPacketsDoNotDisplaceEveryRetry` | The test | It still passes without its fix | `NewPacketsThatArriveDoNotCancelTheRandomDelayOfFailedRetries` and a mutant |
| Half of the campaign's seeds set `send_groups=2` | Neither | 2,000 seeds pass with the default alone | Kept |
| Mutants that were only matched against the source | The tests | One no longer matched, which stopped the run. Of all 88, 4 survived | A test for each survivor |
| `tor_crash.py` leaves `no_such_host` out of `given_up` | The check | By reading: the hosts' DNS queries have no destination. The campaign checks that counter exactly | Kept |
| The campaign sends on every flow before it requires an idle fabric after a rollback | The check | The old one fails 3 of 1,000 seeds of `apply`. An egress ToR keeps copies of a removed channel until their timeout; each packet is still accounted for | Kept |
| The campaign counts only new datagrams as signs of life | The check | A replay must not keep a session. The old rule fails 3 of 1,000 seeds of `short-hold` | Kept |
| `accounting` explains `host_disconnected` by a long outage or an ended run; hosts stay for 14 s | The check | By exception 2, a host that has left is no destination. [Each count is now dated](bugs/early-fault-excuses-later-count.md) | Kept |
| A TAP read is `input_lost`, a write `in_doubt` | Neither | [No call can do better](loss-exceptions.md). Both are counted, and in flight on the link that fails | Kept |
| TCP acknowledgments are dropped after a long pause | The system | [Fixed](bugs/pause-drops-tcp-acknowledgments.md): `DeliversPureTcpAcksThatWaitedOutAPause` | Limit removed |
| Packets are reordered or dropped while ARP resolves | The system | [Fixed](bugs/listed-tap-first-resolution.md) on every TAP device. The tables of guests and bridges are not the port's | Limit narrowed |
| `fault_isolation.py` fills the ARP caches | The system | The same fix. Real, without that step: no misorder or loss in 2 runs each of `link` and `pause` | Restored |
| Over 64 bulk flows need ECN | Neither | Exception 3. Real, 128 TCP flows at 100 Mbit/s for 5 s: 1,562 frames refused with ECN and 5,738 without, and as many retransmissions to within one. So ECN reduces the refusals, and does not end them | Kept |
| The shaper drops beyond 4,096 packets; tunnels share queues | The system, in part | [Blocking UDP](bugs/shaper-drops-udp-of-many-sockets.md) is fixed, and [the drops are counted](bugs/tap-kernel-losses-uncounted.md) | The shared queue is a known issue |
| A change to a running ToR's files can reach a host | Neither | By reading: they are its memory, which no fault changes. A start checks them | Kept |
| A ToR that was down for `hold_timeout` drops its packets | Neither | Exception 2; counted. [A recovery no longer counts as downtime](bugs/killed-recovery-counts-as-downtime.md) | Kept |
| **Other tests and verdicts** | | | |
| `test_simulate_slows_the_named_switches`: 1.21 s, not 0.41 | The check | It takes 1.14 s. A packet that follows a silence waits for an answer, or a wipe could lose it, and loss outranks delay | Kept |
| `LonePacketsAreLateOnlyByTheGaps`: 3 times the bound | The check | The same wait: up to 2.94 times | Kept |
| `SteadyFlowsLoseNothingAndNeverStop`: twice the gap | The new check | With one slow tier the gap is at most 0.96 of the old bound; with all tiers, 1.09 | Restored for single tiers |
| The campaign's lone packet gets 2 more trips if every path is silent | The check | The same wait: 30 of 500 seeds of `slow-checks` need it | Kept |
| The campaign's lone packet gets all switches' gaps, and 8 trips beside a cut | The check | No switch can tell a cut link from a slow one. One trip fails 4 of 12,000 seeds. Two pass 24,000, but fail seed 55196 | Kept |
| `CheckDetours` counts from the last delayed datagram, and waits 30 P more | The new check | Without both, 24,000 seeds pass | Restored |
| `CheckDetours` waits for degraded links | The check | Exception 4. Without any of the three waits, 4 of 12,000 seeds have a longer path, and none breaks `failover` | Kept |
| `CheckHostPortBounds` counts removed racks | The check | Their channels stay, and each can add a packet. The old bound passes 5,000 seeds of `apply`, but forbids a correct state | Kept |
| `balance` passes with few judged windows if none needs an excuse | The check | Such a run broke the rule nowhere. Of 300 seeds of the sweep, 18 change from `not_exercised` to `pass`, and none from `fail` | Kept |
| `balance` takes a link with measured loss or long silence for no alternative | The check | By reading: `failover` forbids the silent link. [Arrivals now refute a false report](bugs/overcounted-loss-excuses-balance.md) | Kept |
| `balance` takes a link that loses over 25% for no alternative | The check | By reading: the limit rose from 3%, so it excuses less. The promise states it | Kept |
| `balance` takes load that a fault moves for a step | The check | The old rule fails 1 of 300 seeds, in the window that begins at the fault | Kept |
| `failover` takes a drained or restarting switch for no path, and leaves some sends unjudged | The check | By reading: a drain is the operator's order, and a restarting switch has no routes. A neighbor that runs and sends nothing has not failed | Kept |
| `fallback` dates a hashed packet at the first balanced one | The check | The old rule fails 2 of 7 seeds with 57 P, for packets that waited in a slow queue | Kept |
| `accounting` excuses discarded copies after any long silence | The check | A discarded copy is no loss, and a silence is a failure to the switch. Two scripted tests fail with the old rule | Kept |
| `accounting` ignores ICMP errors | The check | By reading: `delivered` never counted them | Kept |
| One machine's result says `not_exercised` | The check | By reading: it lacks the evidence, and the merge still fails | Kept |
| `cpu_limited` is diluted by early wake-ups | The system | [Fixed](bugs/timely-wake-ups-hide-host-stalls.md) | Restored |
| `ProbesSlowDownInSilence` waits 100 P, not 20 | The check | A link that loses 90% needs those probes. The old test counts 85 for 25; the assertion is still exact | Kept |
| `WaitEndsAfterTheTimeout`: 2.6 ms, not 1.1 | The check | By reading: a documented constant, with the same tolerance | Kept |
| `ReleasesOnlyBuffersThatWereUnusedForAWholeInterval` | The check | By reading: 512 slots stay by design, which is a bound | Kept |
| The test of a killed ToR's 64 devices has no namespaces | Neither | Real: it fails 3 of 3 times without the wait | Kept |
| `fault_isolation.py` counts a drain from the end of the repair | The check | By reading: nothing can drain before it, and the command's lateness is reported | Kept |
| The swing of `many_machines.py` has plateaus of 32 s, not 16 | The workload | More windows are judged. Not rerun: it needs many machines | Kept |
| `full_table` judges the first capture without a suspicion | The check | The promise holds for one set of usable hops. Real: 4 of 4 runs had such a capture | Kept |
| `NoPacketIsGivenUpWhileRoutesKeepReturning` needs 100 link failures, not 1,000 | The check | It only guards against a vacuous run, and there are 412 | Kept |
| The TAP handover test has no loss probes, and an RTO of 5 s | The check | Real: 5 of 5 pass with Linux's defaults. But a stall of the machine then resends a segment that was not lost | Kept |
| **Other limits** | | | |
| Overload can drop packets | The system | Two causes are fixed: [a stall's backlog](bugs/stall-suspends-backpressure.md) and [small packets](bugs/small-packets-sustain-overload.md). [Two starved runs](overload.md#a-backlog-that-sustains-the-overload) then lost nothing. The first case, pinned hosts at 7.5 Mbit/s, was not repeated | Limit removed |
| Starved cores cause backlog and late `failover` | The system | The same two fixes, and [the last resort](bugs/last-resort-takes-cut-link.md). The most overloaded run [still broke `failover`](bugs/small-packets-sustain-overload.md), by 0.7 periods | `failover` after a probe fallback is a known issue |
| `balance` fails as an overload ends | The system | `BalanceHoldsInTheWindowInWhichABacklogEnds` | Known issue |
| `balance` fails after a tenfold slowdown | The system | [The load alternates](bugs/load-alternates-between-slowed-links.md): `test_balance_holds_on_uplinks_that_are_slowed_tenfold` | Fixed |
| `balance` fails beside delayed or lossy links | The system | [Fixed in part](bugs/slow-hops-were-not-balanced.md): `test_balance_holds_among_unequal_delays` | Known issue among [unequal delays](bugs/unequal-delays-leave-a-link-full.md) |
| `balance` fails at a probe fallback | The system | `BalanceHoldsAmongDelaySpikesThatCauseAProbeFallback` | Known issue |
| 30 P to leave a failed detour | The system | Fixed: `FailedDetourIsLeftInTimeAfterADelaySpike` | Known issue for [three outages on a long detour](bugs/deferred-flood-hides-dead-end.md) |
| A healed link carries traffic into a dead end | The system | Fixed: `ShortCutAfterADelaySpikeRevivesNoFailedPath` | Limit removed |
| Beside 90% loss, traffic returns to a dead hop | The system | Fixed: `CutLinkStaysUnusedBesideALinkThatHasJustBecomeVeryLossy` | Limit removed |
| `order` fails if the only path loses over 95% | The system | At 98%, 2 of 12 seeds end the run while packets are held. No timeout can tell that from a hang, since the gaps have no bound | [Fixed](bugs/run-ends-while-tors-hold-packets.md) |
| A drained link is no path | The promise | Using it would undo the drain, and `drain` refuses the last path | Kept |
| A link that `failover` forbids is no alternative | The promise | Otherwise the two promises contradict each other | Kept |
| A slow destination slows its sender's other traffic | The system | `SlowDestinationDoesNotStopItsSendersOtherFlows`; [the alternative is loss](bugs/slow-destination-stops-sender.md) | Known issue |
| One more round trip after a silence | Neither | The price of losing no packet to a dead rack; see the first of the other tests | Kept |
| `failover` needs a period of 6 ms on 96 machines | The system | `FailoverIsTimelyAfterTheProbePeriodFallsBack`. Not rerun | Known issue |
| Fewer cores fall seconds behind | Neither | A limit of capacity | Kept |
