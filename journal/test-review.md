# Second reading of the changed verdicts and fault tests

## Problem

A mechanism's author also edits the tests that judge it. So a model that wrote none of the code compared every verdict,
campaign check and test that changed since 054720d with its earlier form and with the promises. Where one was weaker, the
strict form was run. All runs here are simulated.

## Weaker, and made strict again

| Check | What was weaker | Now |
|---|---|---|
| The campaign's `CheckDetours` | After any delay it waited 30 more periods, as the "measured excess delay" of news. The delay has ended by then, so that excuse does not apply | `CheckFailover` runs at the original deadline. Only the exact distances get the wait, because no promise bounds the time to a detour. See below |
| `FailoverFailsOnSwitchesThatDetectSlowly` | The broken switches were 16 times too slow, and 8 before | 8 times, with hashed flows around the fault, so that some packet meets the dead hop |
| `DelaySpikeTest` with faults | No bound on resent packets | 0.3% of the packets, plus the copies that entered the failed wires: 103 resent, against 86 + 80 |
| `OnlyALinkThatIsLossierThanItsPeersIsAvoided` | The sum of 5 trials keeps the ratio of 1/5, but a link that was still avoided passed a trial without any detection | Each trial starts from a link that is not degraded |
| An outage that excuses `hold_timeout` | As in the release, 10 periods of convergence counted toward its length, so a pause of `hold_timeout` less 10 periods excused a loss | The outage itself must last `hold_timeout`. The test's failing case is 499 periods of 500, and was 480 |

Without both waits of `CheckDetours`, 8 of 19,259 seeds had wrong distances at the original deadline: 4 need the 30 periods, 1 the wait
for degraded links, and 3 either. The first `CheckFailover` passed 20,000 seeds and was vacuous where it mattered: `Inspect` lists no next hops
for a suspect route, which still forwards. With `RouteView::forwarding_ports`, 1 of 20,000 failed. In seed 8872, a switch kept a cut link as
its next hop 12 periods after the cut, while a long detour was withheld.

## Weaker than the letter of a promise, and kept

**Load that a fault moves counts as a step**, although the offered load is unchanged. Without that rule, 1 of 300 seeds of the balance sweep
failed (293), in one window, which begins at the instant of the fault. A spine's death moves an incast onto one downlink, and a packet from within
the pod crosses it too, although its own paths have no fault. No switch can know of the fault yet, and the promise starts 50 periods after it.
So a fault also *touches* the links whose load it changes. The rule has a step's threshold and its limit of 200 periods. In the release, any
fault excused every link.

## As strict, or stricter

| Change | Reason |
|---|---|
| A ToR is back 50 periods after its start, plus 250 ms across real machines | It was 50 periods and 1 s. The loss is now also bounded by the counts under the crash's reasons |
| The backlog rule and its 6 tests are deleted | It was an excuse |
| `LossOnEveryLinkExcusesNothing` is deleted | A link that loses over 25% is no alternative, by the promise. Tests remain for exactly 25%, and for an unrelated lossy link |
| `accounting` can pass without a killed ToR's machine | The exception for a destroyed machine. It was `not_exercised`; now the surviving racks are compared, and a test makes that fail |
| Four balance tests run 300 periods | They expect `pass`, which now needs half of the windows judged. No test that expects `fail` is longer |
| `CheckDetours` waits for degraded links | A longer path is allowed while the shorter ones are suspect. `CheckFailover` does not wait |
| The campaign's losses | Each packet needs an event that can have caused it. Before, any short `hold_timeout` or any reconnection sufficed |
| What explains a session reset | A new check: one reset for each restart of an end, and for each `hold_timeout` of silence on the wires |
| The bound on a lone packet | A new check. It is loose: it adds the gaps of all switches, and allows 8 such trips beside a cut link |
| `NoPacketIsGivenUpWhileRoutesKeepReturning` needs 100 link failures, not 1,000 | That only guards against a vacuous run. The stalls are the same, and it now also requires every flow to complete |
| `RetryBackoffTest`, `send_lease_test`, `hop_exclusion_test` are deleted | Their mechanisms are gone, and they restated constants. `loss_timer_test`, `link_monitor_test`, `wrap_test` and `share_controller_test` cover the behavior |
| `GiveUpTest` replaces `OldReportTest` and `HoldTimeoutTest` | Each case has a successor. A give-up may come later, never sooner |
| The TAP handover test has no loss probes, and an RTO of 5 s | A new test. A lost segment is still resent, and so counted. It does not bound the gap |
| Link rates | `rate_test` is unchanged, and a system test bounds each packet's arrival from below |
| `LoneFlowsHaveSlowdownNearOne` allows 3% more than the ideal | The ideal no longer includes batching, the 3% are record headers, and no flow may beat the ideal |
| The independent check's graceful restart, and the test of an unplanned pause | The first now allows no loss. The second needs over 5 periods on the wires, not the switch's own report |

A committed handover was briefly a link outage to the campaign. The promises allow no loss to a graceful restart, so that excuse was removed.

## A later reading, by another model that wrote none of these

| Change | Finding |
|---|---|
| `accounting` explains `host_disconnected` by a long outage toward a peer, and not only by a crash | It excuses more. A host gives up on the port of a ToR that stays paused, which is exception 2 |
| `accounting` allows unread frames at a ToR that is still paused at the end, even with nothing in custody | It excuses more for that rack, and less for all others, which a pause anywhere used to excuse |
| The campaign's record of silences keeps the wire's order, and ignores replays | It sees longer silences, and so excuses more resets. They are the silences that the switch sees |
| The independent check's `full_table` judges only a capture without a suspicion | The promise holds for a given set of usable hops. On a loaded machine it can end as not exercised |

## Changes since 0.2.0, read by a model that wrote none of them

This covers 07cec71 to 2ea6de8. Renames and added tests are left out.

| Change | Finding | Required? |
|---|---|---|
| On slow switches, `SlowTierTest` allows a lone packet 3 times as long and a steady flow twice the gap; `test_run.py` allows 1.21 s, not 0.41; the campaign adds 2 trips if every path is silent | **Looser** | Yes. Nothing may be sent into a rack's silence, and no switch can tell slow from dead. Simulated with 1 ms of every 50, the longest of 48 lone packets went from 147 to 193 ms (aggregation switches), 389 to 580 ms (all) and 90 to 80 ms (spines) |
| `balance` passes with few judged windows if it needs no excuse | **Looser** | Yes, by the promise. The test of the half now has a violation, and its mutant is killed |
| `failover` and `balance` excuse a drained, lossy, forbidden or restarting alternative | **Looser** | Yes, by the promise. Each has a test that an unrelated event excuses nothing |
| The independent check accepts ICMP host unreachable | **Looser** | Yes, the gateway now sends it. A host may get one for each packet that did not reach that destination. The reader made this change |
| `route_table_test` and `ProbeLayoutTest` were deleted with the distance vector, and 5 mutants | Was looser | No: several of their rules remained. Those have tests again, and routing has 11 more mutants |
| `SuspectRouteStartsTheTimeout...` is deleted | As strict | Only evidence of a cut now ends a route, which `RackStatusTest` checks |
| `CheckHostPortBounds` counts the racks that a switch's configuration has lost | Looser by one packet for each | Yes: their channels stay, so that a rollback delivers nothing twice |
| `DestroyedMachineTest` moved to `merge_test` | Stricter | Only the merge infers a destroyed machine |
| Windows loaded by fallback give `not_exercised`, not `pass` | Stricter | |
| `handover_test` expects `dropped`, not `unconfirmed`, for a dead rack | Stricter | The packet must never have been sent |
| The reorder window grows fourfold at a spike, not twofold | Another mechanism | It must now decay within 100 periods, not 1,000, and leave other racks alone |
| A segment above the route's MTU is refused, not delivered | Reversed | Yes: RFC 8899 forbids fragments |
| The test of a low descriptor limit at `restart` expects success | As strict | The launcher's limit applies. The refusal is tested through `apply` |
| The placement test no longer bounds each machine's underlay rate and links | Another goal | It bounds the links of each pair of machines, and checks 33 cases, not one |
| `many_machines.py` replaces `one_machine.py`; `underlay_delay.py` | Stricter | The worst step may take 1.4 times its bound, not 1.5. Probe share and load age have targets |

Three mutants no longer matched their source, which stops `tests/mutation/run.py` at its start. One survived because that script did not
run `topology_test`. All four are repaired. The other 56 were killed at bfc6dee; the later ones were only matched against the source.

At bfc6dee, three further edits of `route_table.cc` passed the unit, simulator and campaign tests: `GetStatus` without `is_map_complete_`,
`GetPathCapacity` without the advertised capacity, and `IsDetourCheaper` for a detour of any length.

## Changes for a ToR's stored state, read by a model that wrote none of them

This covers b392914 to 8add2cc, by reading only. Added tests and changes of a fixture's interface are left out.

| Change | Finding | Required? |
|---|---|---|
| `order`, `accounting` and the campaign excuse accepted packets only for a wipe, or a ToR that stays dead | Stricter | Tests of the excuse now use `wipe`, and new ones show that a restart excuses only unread frames |
| The campaign let a wiped rack's `delivered` be short by `uncounted_frame_count` | **Looser** | For the write that a wipe interrupts. At first it also forgave a start that kept its state; narrowed since |
| In the campaign, any crash of a ToR let each of its long outages excuse packets within its rack | **Looser** | For a long death, by exception 2. Narrowed since to the outages that contain a crash |
| `accounting` allowed `input_lost` if any ToR lost its state | **Looser** | Only for that ToR; narrowed since |
| One machine's result leaves more gaps to the merge, and one case of `merge_test` is `not_exercised`, not `fail` | **Looser** | Yes. A source that recovers takes no channel over, so only its neighbors can see that it crashed |
| `ProbesSlowDownInSilence` waits 100 periods, not 20 | **Looser** | A changed mechanism, for links that lose 90%. No promise bounds it |
| `ChangedConfigurationTest` judges deliveries, not the exported state | Stricter | It had stopped adding a rack; restored |
| `tap_input_queue_test` counts a backlog whose file is lost, not one whose port ends | Another case | The end of a port has a test again |
| The test of campaign seed 700095445 is deleted | As strict | `HandoverTest` scripts that case |
| `SilenceOnATrustedRouteIsNoEvidence` no longer expects the packet in the ingress buffer | As strict | It moves to the hold buffer, which a new test checks, and must still not be lost |
| The bystander check no longer limits host rates; a dead ToR's custody stays `in_custody` | Stricter | |
| Three mutants of the handover's copy are replaced by 14 of recovery | As strict | Each has a successor |

## Changes for speed and send groups, read by a model that wrote none of them

This covers 8add2cc to ca7b8d6, by reading only. Added tests and changes of a fixture's interface are left out.

| Change | Finding | Required? |
|---|---|---|
| `SwitchCore::BeginBatch` counts lateness from the scheduler's earliest time too, and deducts that sleep from a datagram's wait | As strict with one send group, except for the batch after the interval shrinks. **Looser** with more, by up to one batch interval | Yes: that sleep is planned. But lateness feeds `cpu_limited`, so only runs with one group compare exactly with earlier ones |
| A released flow ends the sleep of `HostLoop`, and that early pass records a lateness of zero | **Possibly looser**; not measured | No. Such samples dilute the share of late host wake-ups, which also feeds `cpu_limited` |
| `CoalescingDelayTest` expects the write after 2.6 to 2.8 ms, not 1.1 to 1.3 | **Looser** bound, same tolerance | A changed, documented timeout. No promise bounds it |
| `PacketPoolTest` expects the release of slot 599, not 99 | Same assertions, **weaker** property | The lowest 512 slots now stay resident |
| `check_input_counters` replaces the count in `run_wiped_input` | Stricter | It has an upper bound, counts only `input_lost`, and runs in each `check_record` |
| `GatewayTest` sends the fresh acknowledgment 1 P after the pause, not 500 ms | Stricter | |
| Half of the campaign's seeds set `send_groups=2`, also for the bystander check | Same limits | It is the last draw, so scenarios are otherwise unchanged. Fewer seeds test the default |
| The test of a killed ToR's 64 TAP devices uses no namespaces | Same assertions | Not verified: that it still fails without the wait |
| `Saturate` bounds a sleep by `GetCycleDuration`; `SendPhasesTest` moved; `LossTimerTest` calls `RecordSuccessfulRetry` | As strict | The cycle is one interval in all earlier cases |
| `FrameBufferTest` and `PortKillTest` release the read buffer | Same assertions | A new step of the port |

One added test does not guard its fix. In a scratch build of 5a5be1e, the seed of `NewPacketsDoNotDisplaceEveryRetry` passes even if any arrival resets the retry count. It fails with all four fixes of 1bd9e29 off.

## Holders, heartbeats, the network model and generations, read by a model that wrote none of them

This covers the changes since release 0.4.0. All decisions are model-labelled. Added tests, renames, changes of a fixture's interface, and expected failures that pass with the same assertion are left out.

### Changed tests

| Change | Finding | Now |
|---|---|---|
| The seed of `NewPacketsDoNotDisplaceEveryRetry` failed beside timely heartbeats, which then moved to a campaign variant of their own | **Weaker**: the daemon's heartbeats are timely, and no test ran that variant | The seed also runs with them, and showed [a stall](bugs/retries-stall-beside-heartbeats.md), which is fixed. `LateBatchesCampaignTest` runs 100 seeds |
| `LateTorInputTest` was deleted with the input budget | **Weaker**: nothing checked that a late ToR exempts a TAP port | Written again for the service limit. Without the exemption it accepts 7% instead of 100% |
| `OnlyALinkThatIsLossierThanItsPeersIsAvoided` waited up to 31 P more for the link's return | **Weaker**, although a mistaken grade can fail the earlier form | The earlier form passes, and is restored |
| `RemovedLinkSendsASteadyStream` replaces two tests of keepalives | **Weaker** twice. A removed link never becomes quiet, by design. The case of a repair that only one end has heard was lost | `StreamContinuesAfterOnlyOneEndHasHeardARepair` |
| The tests of a restored and renamed run directory, and of a snapshot of hard links, were deleted | **Weaker**: the behavior is now a refusal, which neither case checked | Two new tests. The layout of 0.3.0 and the move between file systems are gone on purpose |
| The expected failure of carrier losses passes, but only with `CAP_NET_ADMIN` | **Weaker**: the loss that remains had no test | An expected failure without that capability |
| `SmallFlowKeepsUpBesideRepeatedPiecesOfJumboPackets` bounds the median of 9 seeds, not one seed | As strict. One of 24 seeds exceeds the limit. With turns of one packet the median is 3.34 s and the maximum 3.84 s, so both assertions fail | |
| Three tests of the page's causes select `--machine-model` | As strict, since they run as before. In the network model one scenario does not arise, and one flow of which the fault makes 51% of the delay is attributed to its size | |
| UDP's weight and guaranteed share beside many TCP flows have no successor | As strict for loss. **Weaker** for rate: a UDP flow now gets one turn like any other. No promise bounds it | |
| An overloaded ToR gives a suspect route the whole hold buffer, not an eighth | **Weaker** for memory under overload, within the stated buffer. No promise bounds it | |
| `TransmittedPacketFollowsItsPrefix` now expects the opposite | Right: without an answer, it contradicted `PacketThatTheFormerHostHasReceivedIsNotRepeated` | |
| `OutageIsFloodedInTimeBesideDuplicateSwitchesOnSlowLinks` runs real second instances instead of toggling grades | Same limit, and closer to the trigger. Switches that return a removed link in every second period for another reason are no longer tested | |
| Two `apply` tests on the smaller side of a partition need `--force` | Stricter for the promise; a change of behavior with an upgrade step | |
| A prefix move no longer refuses beside unread or stored frames | Stricter: the same frames must arrive, and a later one is refused | |
| Dependents of a silent machine do not start; a loss that only a stall of `run` explains is `not_exercised` | Stricter, with the same time limits | |
| TAP tests of counted losses kill both holders too, or expect delivery | As strict, or stricter. A fixed sleep of 0.5 s replaces one wait, for a counter that is now retained | |
| The tests of the shaper, of partly written frames and of capped stamps are replaced | As strict: each property that users see has a successor | |
| The wait for a last fragment was deleted with its tests, and then returned without them | **Weaker**: nothing checked its timeout, its end at the flow's next packet, or its limits | `IncompleteDatagramWaitsForItsTimeoutOrItsFlowsNextPacket` and `WaitingDatagramsDisplaceNoFrame`, on a pausable queue |
| On a slow link, a first fragment without its last now arrives after another flow's packet | **Weaker** for that fragment's delay, by at most 500 ms. A waiting frame can no longer expire | The manual states the wait |
| `fallback` dates hashed packets by the last rise of the switch's own counter | **Weaker**: a switch's opinion of itself should only corroborate, and it even overruled a hashed packet behind a balanced one | That case fails again (`CounterHidesNoLateHashedPacketBehindABalancedOne`). Without a balanced sample on that link, the verdict is now `not_exercised` |
| `order` and `accounting` are `not_exercised` if frames from before the run can explain their failure | **Weaker** only beside a ToR that was stopped at the start, and never a `pass` | |
| Seed 7000408 of `stale-state` joins the expected failures | **Weaker**: 0.4.0 passes it. Three listed seeds are fixed | [Open](bugs/late-campaign-seeds.md) |
| `LateRackTest` has 128 channels instead of 200 | Right: a rack has at most 128 hosts | |
| `HostPortThatReturnsStillKnowsWhatItDelivered` runs 200 ms longer | Same assertion, on 31 more frames that wait for ARP | |
| `WipeOfTwoFlowsInOneBucketDoesNotPass` passes if the digests agree | Right, and its undecided case stays | |
| The independent checks, the port fuzzer and the crash benchmarks exempt no unread frame | Stricter | |

No test bounds the heartbeat thread's CPU time, which replaces the limit of 64 keepalives in `LinksShareOneLimit`.

### Arguments that no design can help

| Limit | Decision |
|---|---|
| A loss near 100% | Accepted; the probabilities are right |
| A silent change of the MAC address | Accepted for the frames in flight. The length of 1 s is a choice: more frequent ARP requests would shorten it |
| A bridge that stops forwarding | Accepted. The write reports nothing, so the same inputs can mean delivered or discarded |
| A prefix whose former ToR does not answer | Accepted: resending can duplicate, which ranks above loss |
| Probes on a link that they fill | Accepted. Liveness needs a minimum rate, and hosts' packets keep the link's rate |
| A copied run directory | Accepted. A move between file systems makes the same calls as a backup and a deletion |
| The carrier without privileges | Accepted behind a router. **Refuted** on one segment: beside an `INCOMPLETE` entry, an unprivileged broadcast arrived and a unicast did not, so broadcast heartbeats could keep the link |
| A kill between `accept` and `sendmsg` | **Not a necessity.** A shared descriptor table has no such window, and was [rejected for its costs](port-holders.md). It is within the earlier exception 1 |
| The size of an interrupted TAP read | **Not a necessity**: clearing the buffer after each read would at least keep older bytes out, at a cost. It needs a malformed raw frame in the one read that a kill interrupts. The manual now states it |
| Notices after a wipe | **Not a necessity**: notices could carry a sequence, as data does. The `pass` stays within exception 1, which bounds the losses by count |
| Clock offsets with flows in one direction | **Refuted**: timestamped pings between hosts would give the other bound. The verdict is `not_exercised`, so no result is wrong |
| A busy hang on an overloaded core | Accepted that it looks like a wait. **Refuted** that traffic must therefore stay: 0.4.0 left both within 10 P, and a switch without a core [blocked a longer path](bugs/starved-switch-blocks-detour.md) without a bound. It is now left after 32 P |

### Order arguments

- **Recalls** (`ingress_recall.cc`): accepted. Two former hosts can hold unpinned packets of one flow only if the second got one during an open recall, and the pins are stored before that wait ends. A kill among the returns leaves a suffix returned, which keeps the order.
- **TAP steering** (`tap_steering.h`): accepted, with one assumption. `TakenFrameLog::Settle` takes a counted frame for lost if neither its qdisc, when queried, nor its ring, at the ToR's next check, has it. A sender that stops between the steering program and the qdisc for that long could let its group move past one frame. That needs a stalled processor, and was not reproduced.

### Promises that are weaker than in 0.4.0

- `failover` no longer covers a switch that waits for a core, and is later for one that hangs in a busy loop on an overloaded core. If the only other path is longer, the longest delivery gap is 35 P, against 6 P without heartbeats.
  A switch that runs once in 30 P keeps its traffic: the gap is 48 P, and flows of 1.5 s take 3.3 s (simulated).
- A TAP host whose port never becomes empty kept a moved or revoked source address. The bound was twice `hold_timeout`. [Since fixed](prefix-moves.md#sources).
- Commands no longer follow a run directory to another file system.

Two system tests are weaker under the sanitizers only, as another model's reading confirmed. `test_sessions_outlast_a_batch_longer_than_hold_timeout` has no bound on datagrams there: its tracer
delays each system call by 20 ms, and the sanitizers' own calls push the first heartbeat beyond the dead interval. And a command counts as hung after 480 s instead of 120, since one sanitized simulation takes over 120.
