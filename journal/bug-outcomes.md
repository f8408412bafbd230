# The outcome of each known bug

Every bug that was known in 0.5.0, or that independent testers, all models, have found since. The [known issues](../README.md#known-issues) describe the open ones; [bugs/](bugs/) has each fix's cause and cost. P is the probe period, and H is `hold_timeout`.

- **Labels** are those of the list of 0.5.0's bugs (K, and J for those that only the journal recorded) and of the testers' reports. *Lead* marks a suspicion in such a report; *Campaign* and *Review* mark what developers found. Bugs with one cause or one fix share a row.
- **Fixed** names a test that passes. **Not rerun** means that the bug's own trigger was not tried again, so the fix rests on reasoning.
- **Impossible** gives the argument. It is *checked* if a model other than its author has read and accepted it.
- **Open** and **partly fixed** say what was tried, and name the expected failure if there is one.

Of 236 rows, 123 are fixed, 34 partly fixed, 60 open, 8 impossible and 11 no bug. Losses come first, then wrong answers, stalls, balance and failover, and the rest.

| Label | Bug | Outcome | Evidence |
|---|---|---|---|
| CHECK-FINAL-4 | A container behind NAT loses packets in a short outage of its ToR, or in a burst | Fixed | Up to 65,536 frames, as in 0.5.0: `test_routed_packets_outlast_a_pause_of_their_tor`, `test_burst_behind_nat_above_the_link_rate_loses_nothing` ([entry](bugs/masqueraded-burst-overflows.md)) |
| Review | A flood from behind NAT to many ports stops the host's own flows | Fixed | `FloodOfManyPortsLeavesASocketHalfOfTheLink` ([entry](bugs/masqueraded-port-flood-takes-all-turns.md)) |
| PORTS-5 | On a device that existed before, a new MAC address waits behind the backlog | Fixed | `test_backlog_of_a_device_that_existed_before_restores_no_former_address`. Not rerun before Linux 6.6, or for an IPv6 host's silent change ([entry](bugs/existing-tap-device-delays-announcement.md)) |
| TEST1-2 | Frames that an announcement has passed restore a guest's former MAC address | Fixed | `test_backlog_of_a_device_that_existed_before_restores_no_former_address`, also on a created device ([entry](bugs/lanes-restore-former-address.md)) |
| TEST1-3 | A flow of another class in the same slot reorders a TAP host's fragmented flow | Fixed | `FlowInTheSameSlotChangesNoClassWithinADatagram` ([entry](bugs/slot-collision-passes-fragments.md)) |
| TEST3-1 | The lanes reorder a routed IPv6 flow with fragments | Fixed | `RoutedIpv6FlowKeepsItsLaneWithoutItsIngressDevice` ([entry](bugs/routed-ipv6-changes-lane.md)) |
| TEST3-3 | A created TAP device reorders that flow too | Open | One change of the steering program failed behind NAT. `RoutedIpv6FlowKeepsItsQueueWithoutItsIngressDevice` ([entry](bugs/routed-ipv6-changes-queue.md)) |
| TEST3-4 | `netns delete` loses a sender's last datagram, uncounted | Open | Not traced ([entry](bugs/deletion-loses-last-datagram.md)) |
| PORTS-7 | On such a device, a socket loses packets beside a forwarded flood | Partly fixed | `FloodOfManyFlowsLeavesASocketsFrameOfAUsersDevicePausable`, `test_routed_flood_costs_a_slowed_socket_of_a_device_that_existed_before_no_packet`. Open if a bridged, tunneled or routed IPv6 flood fills the 262,144 frames of a slowed lane |
| K10 | A host pauses within a datagram while it sends other fragments | Open | The timeout is now 500 ms. [A pause looks like a lone fragment](fragments-across-classes.md#limits), but no checked proof excludes every design |
| FRAGMENTS-1 | A lone fragment makes a stream port spread later datagrams | Partly fixed | `DatagramsAreStillAwaitedAfterOneLoneFragment`, `PausedDatagramStaysTogetherAmidLoneFragments`. Open, by reading, if that connection also writes other frames within the paused datagram ([entry](bugs/lone-fragment-ends-protection.md)) |
| Lead | A TAP port spreads a datagram that its host wrote in one piece | Partly fixed | `DatagramOfAHostThatOtherQueuesBlockLeavesWhole`, `OutageOfThePortDoesNotExpireADatagram`. Open if the host is blocked for over 5 s: `DatagramOfAHostThatIsBlockedForOverFiveSecondsLeavesWhole` ([entry](bugs/outage-expires-datagram.md)) |
| HOSTS-10 | A paused rail costs a server's fragmented datagram | Open | A second model refuted the proof that no design avoids it. `test_paused_rail_loses_no_fragmented_datagram` ([entry](bugs/paused-rail-spreads-datagram.md)) |
| HOSTS-4 | A moved `taps` device drops its first packets | Partly fixed | `test_device_that_is_moved_up_keeps_its_first_packets_and_regains_its_qdiscs`. Open beside a paused ToR ([entry](bugs/moved-device-drops-first-packets.md)) |
| K13 | `netns delete` loses traffic in progress | Partly fixed | `test_backlog_that_outlasts_hold_timeout_arrives`, `test_each_call_during_a_deletion_fails_or_delivers`. Open for a sender without a route; the rest of a run toward the host stays `unread` ([entry](bugs/frames-between-netns-steps.md)) |
| J4 | An altered custody file of a running ToR reaches a host | Partly fixed | For packets that wait out an outage: `AlteredPacketTest`, `test_packet_that_is_altered_in_a_running_tors_file_reaches_no_host`. Open for a few probe periods before a first transmission ([entry](bugs/altered-running-custody.md)) |
| K20 | A drain stays when all other paths fail; both sides of a partition can use `--force` | Partly fixed | The packets now wait 12 H for `undrain`: `DrainedPathTest`. The manual promises that a drain stays, so `test_drained_link_carries_packets_once_all_other_paths_have_failed` still fails ([entry](bugs/drained-path-counts-as-gone.md)) |
| K8, J14 | A ToR's kill closes the connection that it is accepting | Partly fixed | `test_connection_survives_a_kill_directly_after_its_accept`. Open if its child is killed too, or both holders' queues are full ([entry](bugs/kill-closes-new-connection.md)) |
| OPS-4, OPERATIONS-8, J45 | A command under a debugger keeps a ToR dead, or is killed in mid-change | Partly fixed | `test_supervisor_works_while_a_traced_command_holds_the_directory_lock`. Open while it is held inside its own start of that switch: `test_supervisor_starts_the_switch_of_a_traced_restart` ([entry](bugs/commands-delay-respawn.md)) |
| K19 | A logout deletes a user's fabric | Partly fixed | `test_fabric_is_where_no_logout_deletes_it`, with logind mocked. Open if `/tmp` is copy-on-write ([entry](bugs/logout-deletes-fabric.md)) |
| MACHINES-1 | A ToR's planned move loses the packets for its absent hosts | Fixed | `test_packets_for_absent_hosts_follow_their_tor`, `EachPacketIsWrittenOnceAndInOrderIfItsSenderCrashesJustBeforeTheTorMoves` ([entry](bugs/planned-move-loses-waiting-packets.md)) |
| K1 | `large` on starved machines lost packets between survivors | Fixed, not rerun | The likely causes, K6 and LIMITS-5, are fixed. The run needs 64 machines, and did not fail in a tester's four runs of 0.5.0 |
| Lead | A supervised ToR on a stalled machine stayed dead, and 8,839 packets were lost | Fixed, not rerun | Seen once, and never reproduced. The supervisor no longer waits for any command ([entry](bugs/commands-delay-respawn.md)) |
| K4 | A ToR that loses its state loses the packets that it held | Open | An exception in the manual. Replication was not built. It is impossible only for frames that no other machine has seen |
| J17 | Among slow switches, one packet can leave on an expired answer, for a wiped ToR | Open | Inferred, never seen. Not attempted |
| K17 | Linux reorders or drops UDP while ARP resolves | Partly fixed | The devices of `netns add` and CNI have [no ARP](devices-without-arp.md); not rerun beside a dead ToR. Impossible for guests and bridges, whose tables are not the port's (checked) |
| K22 | A ToR on two machines serves each side of a partition | Open | A partitioned instance looks dead (checked), but a majority rule was not built |
| K66 | A host can send from a revoked address until its pending input is read | Open | Not attempted |
| K16, J2 | Packets sent to an unreachable ToR do not follow their prefix | Impossible | The sender cannot tell a lost copy from a written one, so resending could repeat it (checked). J2's packet whose prefix moves twice was not examined |
| K7 | An unannounced MAC address loses packets | Impossible | No ToR can know of it (checked). The bound fell from 1 s to 0.1 s for hosts that answer ARP ([entry](bugs/stream-client-changes-mac-address.md)) |
| K9 | A ToR dies with both port holders | Impossible | Frames cannot outlive every holder of their descriptor (checked). The number of holders is a choice |
| K14 | A closing client's unread frames count as `delivered` | Impossible | Linux does not say how much it had read, while several frames are written ahead (checked). `unread` bounds them |
| K18, J15 | A bridge stops forwarding during a write | Impossible | The write reports nothing (checked). `unread` bounds the loss |
| J10 | A memory limit above the cgroup namespace gets a ToR killed | Impossible | The ToR's inputs are the same without the limit (not checked) ([entry](bugs/inherited-mounts.md)) |
| K3 | A TAP port drops what it cannot pause, TCP without ECN, and all on an existing device | Fixed, apart from packets without a socket | `test_sockets_of_a_device_that_existed_before_lose_nothing`, `DelayMarksEcnCapableFramesAndDropsNone`. A finite queue overflows if its sender cannot be paused (checked) ([entry](bugs/existing-tap-device-is-never-paused.md)) |
| K5, LIMITS-2 | A ToR gives up its packets after a long downtime or a slow start; a paused one's are given up | Fixed | `TorDeliversWhatItHeldHoweverLongItWasAway`, `SilentRackGetsItsPacketsAfterTenTimesHoldTimeout`. A destination that is gone for H, or silent for 12 H, [still loses them](expiry-permits-a-drop.md) |
| CHECK-EXPIRY-2 | One earlier packet to another host lets a full port drop for a live, stalled host | Fixed | `FlowThatEndedAtTheStallCostsAStalledHostNoPacket` ([entry](bugs/full-port-hides-other-flow.md)) |
| CHECK-EXPIRY-3 | A neighbor's restart makes a paused ToR's earlier silence count as its death | Fixed | `RestartOfItsNeighborsDoesNotProlongABriefDeathOfASilentTor` |
| CHECK-EXPIRY-1, CHECK-FINAL-1 | A reconnecting client that reads is given up | Fixed | `test_client_that_reads_a_little_in_each_connection_is_not_given_up` |
| PORTS-1, PORTS-2, PORTS-4 | UDP behind a bridge that floods or filters is dropped or reordered | Partly fixed | `FlowKeepsItsQueueWhenItsPacketsLoseTheirSocket`, `FullQueueDiscardsOnlyPacketsWithoutASocket`. Open behind br_netfilter, beyond 65,536 frames as in 0.5.0: `test_socket_whose_packets_a_bridge_copies_loses_none_of_over_65536` ([entry](bugs/bridge-detaches-packets-from-sockets.md)) |
| CORE2-4 | A wipe loses packets that the ToR had discarded for an absent host | Fixed | `WipeLosesNoPacketThatItsTorHadDiscardedForAnAbsentHost` |
| K6, K15 | A starved host, or a link that loses over 99%, is given up | Fixed | Up to 12 H: `test_stall_of_the_hosts_loses_nothing`, `SilentRackGetsItsPacketsAfterTenTimesHoldTimeout` ([entry](bugs/starvation-gives-packets-up.md)) |
| J7, J8, J13, J16 | The RTNL lock, a long recovery, short connections or a slow ARP retry outlast H | Fixed, not rerun | They now count as silence, not as absence ([entry](bugs/starvation-gives-packets-up.md)) |
| K11 | Without privileges, short carrier losses merge into one outage | Partly fixed | That is now silence, so packets wait (not rerun). The session still ends, which is impossible to avoid only behind a router (checked) ([entry](bugs/carrier-losses-merge.md)) |
| K2 | Linux before 7.2 drops what a TAP host sends | Fixed | With `sch_plug`: `WithoutBackpressureTheRingGetsOnlyTheCreditsThatThePortRenews`, and runs on 6.1 ([entry](bugs/old-kernels-drop-tap-frames.md)) |
| K12 | A restart loses the rest of a run for a down device | Fixed | `RestOfARunThatATapDeviceRefusesPrecedesItsLaterFrames`; not with a real device |
| CORE-1 | A slow reader in a container loses its runs | Fixed | `SeesEachFrameOfARunThatAClientInAnotherNetworkNamespaceReads` |
| CORE-2 | A run that exceeds the underlay's queue never arrives | Fixed | `RunsPassQueueThatIsSmallerThanOne` |
| J28, J33 | Runs stall a link that becomes slow or lossy | Fixed, not rerun | Runs go on in [parts](run-parts.md): `OnlyLostPartsAreSentAgain` |
| CORE-3, CORE2-11 | Congestion or a long pause spreads a datagram | Fixed | `NoFragmentPassesADatagramWhoseRestIsDelayedBeyondHoldTimeout` ([entry](bugs/fragment-gate-loses-datagrams.md)) |
| CORE-12 | Another flow's change of class spreads a datagram | Fixed | `DatagramAroundAnotherFlowsChangeOfClassIsNotSpread` |
| CORE2-1, K21, J5, J6 | Interleaved datagrams, several owners or two connections spread a datagram | Fixed | `RandomFlowsKeepTheirHostsOrderAmongOutagesLossesAndRestarts`, `SeveralOwnersOnASaturatedPortNeverStall`, `TwoConnectionsTest` |
| CORE2-7 | The ToR pauses a connection within an interleaved datagram | Fixed | `FewFragmentsPassAnInterleavedDatagramOfAPausedConnection` |
| CORE2-2, CORE2-3, K46 | An incomplete datagram stops other classes | Fixed | `IncompleteDatagramsDelayNothing` |
| CORE-4, OPS-16 | A full file system or a crash closes a class connection; `run` then hangs | Fixed | `ClassConnectionWaitsUntilItsFileCanBeCreated`, `test_run_goes_on_after_a_class_connection_closes` |
| CORE-5, HOSTS-6 | A full TAP store drops TCP or a control flow | Fixed | `ReadWithMoreFramesThanSlotsOutlastsOtherReadsAndTheProcess`, `FloodOfSmallFramesBesideAPausedQueueDisplacesNoOtherFlow` |
| CORE-6 | With little space, a TAP host's TCP stops for good | Fixed | `RunSlotStaysAvailableWhileTheMemoryCannotGrow` |
| HOSTS-1, REVIEW-1 | Many blocking UDP sockets overflow their queue | Fixed | `test_queue_holds_send_buffers_of_over_65536_packets` |
| HOSTS-5, REVIEW-2, USERS-2 | A masqueraded flood drops the host's own UDP | Fixed | `test_forwarded_flood_in_a_tunnel_loses_only_its_own_packets` |
| HOSTS-9 | A forwarded burst is dropped for its age | Fixed | `NoFrameIsDroppedForItsAge` |
| USERS-9 | TCP with ECN is dropped | Fixed | `DelayMarksEcnCapableFramesAndDropsNone` |
| HOSTS-2, HOSTS-11 | A port's removal cuts off its backlog | Fixed | `test_delete_waits_for_the_packets_of_a_paused_tor`, `test_backlog_that_outlasts_hold_timeout_arrives` |
| HOSTS-3 | A prefix move splits a datagram | Partly fixed | `FragmentMoveTest`. Open while the former host's disconnection is unknown, and, by reading, if a recall meets a half-sent datagram |
| REVIEW-3 | Large class rules reorder a TAP host's flows | Fixed | `RulesBeyondTheOffsetOfAJumpKeepTheQueuesOfWaitingFlows`. On Linux 6.12, 512 IPv6 ranges keep the order but select no queue |
| J3 | New rules reorder the fragments of over 32 open datagrams | Fixed | Up to about 3,000: `LaterFragmentsFollowTheirFirstAcrossNewRules` |
| K29 | A stalled TAP frame is taken for lost, and passed | Fixed, not rerun | It was never reproduced. `FlowChangesItsQueueOnceItsLostFramesAreSettled` |
| K30 | An interrupted read gains old bytes | Not a bug | 0.5.0 had the fix: `InterruptedTapReadOfATruncatedFrameGainsNoBytes` |
| USERS-1, OPERATIONS-9, OPS-9 | Containers or `apply` keep a crashed ToR dead | Fixed | `test_no_start_waits_for_the_directory_lock`, `test_supervisor_starts_a_tor_that_dies_while_apply_waits_for_another` |
| USERS-3 | Packets for a deleted container loop | Fixed | `test_packets_for_an_unused_address_of_their_host_do_not_loop` |
| USERS-6 | CNI ADD from a slave mount namespace gives a dead port | Fixed | `test_runtime_in_a_slave_mount_namespace_gets_a_working_port` |
| USERS-7 | A new MAC address reorders a container's UDP | Fixed | `test_change_of_the_mac_address_makes_no_packet_wait_for_the_tor` |
| USERS-10 | A repair omits ECN | Fixed | `test_add_restores_ecn_on_the_route_of_the_rack` |
| CLIENTS-1, CLIENTS-6 | A repair or an attachment loses the first packets | Fixed | `test_packets_that_wait_for_a_down_device_outlast_its_repair`, `test_each_call_during_an_attachment_fails_or_delivers` |
| CLIENTS-2, CLIENTS-12 | An IPv6-only host's MAC address is not learned | Fixed | `PortSearchesForTheRouterOfAPrefix`, `StationKeepsThePortWithANewMacAddress` |
| CLIENTS-3 | A device that moves twice loses its backpressure | Fixed | `test_port_finds_a_device_that_is_renamed_as_it_moves` |
| CLIENTS-4 | The port of a namespace in use is closed | Fixed | `test_namespace_that_an_outside_process_uses_keeps_its_port` |
| CLIENTS-5 | A prefix move between rails refuses the server's packets | Fixed | `test_server_sends_from_a_prefix_while_that_changes_the_port` |
| CLIENTS-7 | A dead first rail stops the second | Fixed | `test_prefix_is_reached_by_the_rail_of_its_owner`, `test_port_that_may_use_all_sources_takes_no_other_rail` |
| CLIENTS-8, HOSTS-12 | A backlog restores a former MAC address; DHCP from one is ignored | Fixed | `BacklogDoesNotRestoreTheMacAddressBeforeAnAnnouncement`, `TapNeighborTest` |
| CLIENTS-11 | A ToR without space leaves an ARP reply unread | Fixed | `PausedPortShowsEachArpFrameOnceAndKeepsIt` |
| CLIENTS-13 | Packets for a down device do not follow their prefix | Fixed | `test_packets_for_a_device_that_is_down_follow_their_prefix` |
| J1 | A namespace's route changes before its packets have arrived | Fixed | For running local ToRs: `test_namespace_gets_no_route_to_a_prefix_whose_packets_are_on_their_way` |
| LIMITS-1 | `restart` kills a ToR that waits for a core | Fixed | `test_new_process_that_waits_for_a_core_is_not_killed` |
| MACHINES-2 | Congestion looks like an MTU below 576 | Fixed | `FullQueueThatAdmitsOnlySomeSmallDatagramsEndsNoSession` |
| MACHINES-3 | A minority fences live ToRs | Fixed | `test_minority_moves_nothing` |
| MACHINES-4, OPERATIONS-10 | After a killed `apply`, the next skips its checks or refuses the previous file | Fixed | `test_repeated_apply_checks_the_moves_again`, `test_previous_file_follows_a_killed_addition_of_ipv6` |
| MACHINES-5, MACHINES-10 | An earlier move fences a later instance | Fixed | `test_move_after_restarts_with_another_file_outranks_the_first`, `test_added_switch_is_not_fenced_by_an_earlier_move` |
| OPERATIONS-1 | `apply` removes a dead ToR's connected host | Partly fixed | `test_connected_host_of_a_dead_tor_stays`. `status` still shows it as not connected |
| OPERATIONS-2, OPERATIONS-3 | A prefix that moves with other changes loses packets | Fixed | `test_prefix_moves_before_the_handovers`, `test_packets_follow_the_prefix_of_a_removed_host`. Several machines refuse two combinations |
| CHECK-OPS-1 | A removed rack's prefix falls to a shorter one, and loses packets | Fixed | By a refusal: `test_prefix_moves_between_lasting_ports_on_several_machines` |
| OPS-1, OPS-2 | After a reboot, old drains and deaths return | Fixed | `test_no_time_of_an_earlier_boot_lies_in_the_future` |
| J11, OPERATIONS-4 | A dead switch has no previous program; `apply` changes it under systemd | Fixed | `test_failed_restart_of_a_dead_switch_returns_to_the_previous_program`, `test_apply_keeps_the_programs_under_the_capabilities_of_the_unit` |
| J12 | An upgrade loses a neighbor without another path | Fixed | `test_upgrade_that_loses_a_neighbor_without_another_path_is_undone` |
| J9 | A full ZFS raises SIGBUS | Fixed, not rerun | `test_up_maps_no_file_on_an_overlay_of_zfs` injects the results; no real ZFS |
| K83, J47 | A loss beside a stall or a partition gives `not_exercised` | Fixed | `LossInAStallFailsAndNamesOnlyALongStallOfTheDestination`, `LossInAPartitionFailsAndNamesItOnlyIfItCutAllPathsForTheHoldTimeout`; [the options](loss-verdicts.md) |
| J46, CHECK-RUNS-4 | Frames from before a run hide a loss, or fail a correct run | Fixed | `EarlierFramesBesideUnreadOnesHideNoLoss`, `EarlierFramesMayBeGivenUpOnlyInALoggedOutage` |
| CHECK-EXPIRY-4 | `run` fails `order` after a long pause of a source ToR | Fixed | `HostMayAbandonAFlowThatHasLostNothingOnlyInALongOne` |
| J44 | A killed command's link fault is in no result | Partly fixed | `CutOfAKilledCommandIsRepaired`. Open if `run` is stopped throughout the fault |
| K23 | After a wipe, `accounting` misses a lost notice | Open | Notices need a sequence; not built. `WipeHidesNoLossOfAConfirmedNoticeAmongUnconfirmedOnes` |
| J48 | `failover` does not judge late sends between machines without flows | Open | It needs the clocks' offset; not built. `LateSendsToARemoteHopFailWithoutFlowsBetweenTheMachines` |
| J21 | `run` waits 15 minutes for a ToR that holds packets for ever | Open | Not attempted. `FlowEndsWithinFiveMinutesIfItsTorHoldsPacketsForEver` |
| ROUTING-4, CHECK-RUNS-5 | `balance` passes a lasting violation, or fails beside peaks of a rate | Fixed | `NoFaultExemptsTwoHundredPeriodsInARow`, `ShortPeaksOfAFullLinksRateMakeItNoAlternative` |
| ROUTING-5 | `failover` dates a failure from a repaired one | Fixed | `FailureBehindARepairedHopCountsFromItsOwnTime` |
| ROUTING-6 | `lower_bound_s` uses another host's link | Fixed | `HostThatWasAddedToARackHasThatRacksLink` |
| ROUTING-7 | `checkpoint` and `rebuild` exceed `--load` | Fixed | `LoadOfACheckpointOrRebuildIsThatOfTheBusiestResource` |
| ROUTING-8 | `ideal_fct_s` ignores a detour | Fixed | `IdealTimeTakesALongerPathWithLessDelayWithoutAFault` |
| ROUTING-9 | `delivered_s` precedes the link delay | Fixed | `DeliveryTimeIsNeverEarly` |
| ROUTING-10 | `mixed` ignores `--inter-pod` | Fixed | `MixedWithInterPodKeepsNoFlowInItsPod` |
| USERS-8 | `record` misstates flows by 80 times | Fixed | `FlowsThatTakeTurnsGetEqualShares` |
| OPS-14 | `report` crashes on a damaged topology | Fixed | `DamagedOrNewerEvidenceIsRefused` |
| PAGE-1, K25, J51 | The report blames a harmless fault, or misses the real one | Open | Not attempted. `test_delay_that_does_not_slow_a_flow_is_not_its_cause` |
| PAGE-2 | A paused ToR is missing from a step's cause | Open | Not attempted. `test_pause_is_the_cause_of_the_training_step_that_it_delays` |
| PAGE-3 | Loads are wrong in runs of microseconds | Open | Not attempted. `test_heat_map_shows_a_full_link_in_a_step_of_microseconds` |
| PAGE-4 | A job's waits on all links are credited to one | Fixed | `test_link_is_credited_only_with_its_own_waits` |
| PAGE-5 | Five misleading labels and figures | Partly fixed | `test_simulation_without_batches_names_no_batches`. The other four were not attempted |
| PAGE-6 | The page's chart does not rescale, and its view and tooltips leave the screen | Open | Not attempted |
| K32 | A job can end a few percent below `lower_bound_s` | Open | Not attempted. 18 simulated pauses, kills and one-way cuts did not show it |
| K26 | A crash miscounts a host's packets | Fixed | `InterruptedWriteIsCountedInItsClass` |
| K27, K28 | Without eBPF, or after a kill in a TAP write, a counter is only a bound | Open | The manual states both. Not attempted |
| K31 | A link exceeds its rate by two batches | Open | Impossible only where probes fill it (checked). Not attempted for classes |
| K33 | A simulated flow with over 280 MB in flight stays below its rate | Open | The manual states it. Not attempted |
| K34 | Quantiles of counters are up to 41% too high | Not a bug | That is the documented width of a histogram's bucket |
| K35 | Two deviations from RFC 1812 | Open | Not attempted. One has `test_broadcast_frame_gets_no_icmp_error` |
| CORE2-10 | An address in `sources` gets no ICMP error | Fixed | `test_permitted_source_gets_an_error_for_an_absent_host` |
| CLIENTS-14 | A link capture counts records, not packets | Fixed | `test_slow_reader_of_a_link_gets_or_is_told_of_every_packet` |
| CLIENTS-10, CLIENTS-15 | CNI chooses a used port; `netns delete` deletes another device | Fixed | `test_port_with_only_a_class_connection_is_not_free`, `test_delete_leaves_another_device_with_the_index_of_the_port` |
| REVIEW-5 | CNI gives another address than the requested one | Fixed | `test_container_gets_the_requested_address_or_none` |
| REVIEW-4 | A guest behind a snooping bridge finds no router | Fixed | `test_guest_behind_a_bridge_that_snoops_finds_its_router` |
| HOSTS-8 | No TAP port in a user namespace | Fixed | `test_tap_port_works_in_a_user_namespace` |
| J50 | Two sides of a partition give their files one generation | Open | Without `--force`, only one can now move a switch. `test_two_sides_of_a_partition_give_their_files_different_generations` |
| J49 | `status` names a missing key only after H | Open | Its packets now wait (not rerun). The message is unchanged |
| CHECK-OPS-2 | Replacing the first of two machines needs `--force` | Not a bug | The survivor cannot tell that from a partition. The manual now says so |
| CHECK-OPS-3 | A ToR's restart during `netns add` fails it | Fixed | `test_netns_add_succeeds_if_its_request_is_repeated` |
| CHECK-OPS-4 | A machine that missed its neighbors' moves needs `--force` to catch up | Fixed | `test_minority_follows_the_moves_of_all_its_neighbors`. Not if it has also missed a key rotation |
| CHECK-OPS-5 | A drained link makes a move depend on the machines' order | Not a bug | The refusal keeps the drain. The manual and the upgrade steps give the order |
| CHECK-OPS-6 | After a killed `apply`, a third file fails once | Partly fixed | `test_switch_of_a_killed_apply_gets_another_udp_port`. Open, by reading, if it gives that port to another switch |
| CHECK-OPS | A changed link delay restarts every switch | Fixed | `test_max_probe_period_follows_a_delay_in_place` |
| MACHINES-8 | A machine without a ToR cannot move one first | Fixed | `test_machine_without_a_tor_moves_one_first` |
| MACHINES-9 | Machines disagree whether a file moves a switch | Fixed | `test_edit_of_the_applied_file_moves_a_switch_that_an_earlier_file_could_not` |
| MACHINES-11 | Rebooted neighbors do not tell a fenced machine | Fixed | `test_neighbors_that_started_after_a_move_tell_the_old_instance` |
| MACHINES-12, OPERATIONS-12 | A generation omits classes and settings | Fixed | `DigestCoversSettingsAndClasses` |
| OPERATIONS-5 | A rollback returns a removed switch without its state | Partly fixed | `test_removed_switches_return_with_their_state`. It still starts the installed program |
| OPERATIONS-6, OPS-15 | `apply` keeps the values of `auto` | Fixed | `AutomaticSettingsFollowTheFile`, `NewMachineMustHaveTheRunningProbePeriod`. The period cannot change, so a large difference is refused |
| OPERATIONS-7 | A switch reports a mismatch with itself | Fixed | `HostCountOfARunningSwitchIsFloodedWithoutANewRevision` |
| OPERATIONS-11, OPERATIONS-13 | A dead switch keeps its class queues; an added host inherits counters | Partly fixed | `test_dead_switch_has_no_queue_in_any_class`, `test_added_host_has_no_counts_of_a_removed_one`. Open for a host that is added to a dead ToR |
| OPS-3 | Stopping the unit leaves the fabric running | Fixed | Run once under systemd. `test_unit_has_a_cleanup_that_runs_only_when_it_is_stopped` only reads the files |
| OPS-11 | The unit misses a moved device | Fixed | `test_unit_finds_a_device_that_was_moved_into_a_container` |
| OPS-5 | A move ends drains silently | Fixed | `test_drain_of_a_link_outlasts_the_move_of_its_switch`. A switch's own drain ends, and is listed |
| OPS-6 | A second key rotation destroys the key | Fixed | In the manual: `test_procedures_of_the_manual_lose_nothing` |
| OPS-7, OPS-8 | `applied.yaml` is stale, and its rules miss IPv6 | Fixed | `test_applied_file_follows_each_change`, `WrittenRuleExtendsToALaterNetwork6` |
| OPS-10, OPS-12 | A hangup or 30 s end a rollback | Fixed | `test_second_hangup_does_not_end_the_rollback`, `test_rollback_may_take_longer_than_the_timeout` |
| OPS-13 | A rule's key without a value matches everything | Fixed | `RuleWithAKeyWithoutAValueIsInvalid` |
| K60, J43, LIMITS-4 | `apply` and a handover ignore `--timeout` | Fixed | `test_update_waits_for_a_slow_switch_until_the_timeout`, `test_handover_waits_for_a_successor_whose_check_is_slow` |
| SCALE-1 | `restart` takes 20 to 90 s on `large` | Fixed, not rerun | `CheckOfAllRacksCostsAFewSearches`. At 1,024 racks it takes 0.7 s of CPU time against 2.0 in 0.5.0, and 26 to 28 s in all (one run) ([entry](bugs/path-check-searches-for-each-rack.md)) |
| Lead | `apply` cannot replace a machine while another runs no batch | Open | That machine is outside the operating range. Not attempted |
| K61 | Each machine's `run` reads all flows | Open | Not attempted |
| LIMITS-3 | Under a CPU quota, heartbeats stop delivery | Partly fixed | `HeartbeatBudgetTest`. Delivery still pauses for 4 to 8 s, and is a third of 0.4.0's at a tenth of the idle CPU time. A starved switch loses its links: `SwitchWithSuspendedHeartbeatsKeepsItsLinksUp`; [the options](control-budget.md) |
| Review | Suspended heartbeats take links down beside busy loops, and inherit a ToR's low weight | Partly fixed | `RealTimeThreadOutlastsTheCreditOfItsBatches`, `test_low_weight_of_a_packed_tor_spares_its_heartbeats`. Without `SCHED_FIFO`, more links go down than in 0.5.0 ([entry](bugs/suspended-heartbeats-take-links-down.md)) |
| TEST1-1 | A switch that alone is slow suspends its heartbeats, and its links flap | Fixed | `NeighborWhoseProbesMakeRequestsNeedlessIsTimely` ([entry](bugs/slow-switch-suspends-heartbeats.md)) |
| Review | A ToR that accepts clients on a busy core counts as hung | Fixed | `ThreadThatWaitsForARunnableChildDoesNotHang` ([entry](bugs/accepting-tor-counts-as-hung.md)) |
| Review | Blocked stream ports stall a late ToR | Fixed | `FirstBlockedWriteNeedsNoQuery` ([entry](bugs/blocked-ports-walk-all-sockets.md)) |
| LIMITS-5 | Hundreds of ToRs on a core starve their aggregation switches | Fixed | `SwitchWithHundredsOfLinksOutweighsDozensOfItsTors`, `test_packets_wait_for_stopped_transit_switches` |
| MACHINES-6, MACHINES-7 | Heartbeats or probes keep a slow underlay full | Fixed | `HeartbeatsToADeadMachineLeaveTheUnderlayToTheSurvivors`, `ProbesLetAFullQueueDrainOnceTheUnderlayHasRoom` |
| K42 | Probes alone exceed the underlay | Partly fixed | In simulation, for the mean of the racks: `SaturatedUnderlayCarriesDataBesideTheProbes`. Open for single racks: `SaturatedUnderlayCarriesEachRacksShareBesideTheProbes`. Links still flap, and real processes delivered nothing at 60 and 150 kbit/s ([entry](bugs/probes-fill-underlay.md)) |
| J41, J34, K52 | A saturated, policed or deeply queued underlay takes links down, or causes resends and gaps | Open | Not attempted. The first has `UnderlayThatCarriesAnEighthOfTheLoadKeepsItsLinksUp` |
| Campaign | A slow switch's heartbeats fill a shallow queue | Open | One reordering of the sends changed nothing ([entry](bugs/heartbeats-fill-shallow-queue.md)) |
| PORTS-3 | A client that reconnects often stops its ToR | Fixed | `BatchWaitsForOneAcceptingProcessAtMost` |
| PORTS-6, CHECK-FINAL-5 | On a device that existed before, one slow destination stops all flows and classes | Partly fixed | `test_slow_destination_stops_no_other_flow_of_a_device_that_existed_before`. Open for one destination in 32 ([entry](bugs/slow-destination-stops-existing-device.md)) |
| CHECK-EXPIRY-5, CHECK-EXPIRY-8 | A new flow waits 12 H behind a full port | Partly fixed | For a silent rack: `NewFlowDoesNotWaitForASilentRack`. Open for a connected host that does not read: [a rule must delay this flow or drop a lone one's packets](space-behind-a-paused-port.md#problem), unless it stores 12 H of the link's rate (checked). `NewFlowDoesNotWaitForAStalledHost` |
| CHECK-EXPIRY-6, CHECK-EXPIRY-7, CHECK-EXPIRY-9 | A running flow waits 12 H beside two silent hosts or after a restart, and so does `netns delete` | Fixed | `SparseFlowGoesOnBesideSeveralStalledHosts`, `OtherFlowGoesOnAfterARestartWithAFullPort`, `test_namespace_with_packets_for_a_stalled_destination_is_deleted` |
| CHECK-EXPIRY | A source ToR that restarts every 4 H never gives a paused rack up | Open | Not attempted |
| K36 | A reconnecting client is never given up | Partly fixed | `test_client_that_keeps_connecting_and_never_reads_stops_no_other_flow`, `test_arp_frame_precedes_the_packets_that_wait_for_a_new_client`. Open, by reading, if it reads only ARP frames and each connection's first packet is a run ([entry](bugs/looping-client-is-never-given-up.md)) |
| TEST3-2 | A flood from behind NAT to many ports stops other containers' new flows | Partly fixed | For other classes: `FlowOfAnotherClassPassesAFloodOfManyPorts`. Open in its own, as in 0.5.0 ([entry](bugs/masqueraded-flood-delays-other-class.md)) |
| K37 | A backlog at the memory limit stops all hosts | Fixed | `test_backlog_at_the_memory_limit_stops_no_other_host` |
| K38 | A slow destination stops its stream connection | Impossible | [The ToR must store without a bound, drop, or stop reading](physical-limits.md#limits) (checked) |
| K40, CORE-7 | A full hold buffer stops flows to healthy racks | Partly fixed | Up to 3.2 Gbit/s: `HoldBufferTakesAGigabitLinkForHoldTimeout`. Open at the ToR's limit for a recovery: `SmallPacketsOfAWholeRackForADeadRackPauseNoPort` ([entry](bugs/hold-buffer-cap-stops-fast-host.md)) |
| J24 | A crash after `apply` has reduced the buffers pauses other hosts | Open | Not attempted |
| CORE2-6 | `ingress_buffer` shrinks the hold buffer | Partly fixed | `ExplicitIngressBufferDoesNotShrinkItForSmallPackets`. `hold_buffer` still shrinks the ingress buffer |
| J25 | A short H fills the hold buffer during an ARP retry | Fixed | `TakesTheLineRateDuringTheArpRetryOfAnUnreachableMachine` |
| K54 | Packets are given up later than H | Not a bug | The manual now promises only that they wait at least that long |
| K43, K90 | A returning rack's backlog delays other racks at 95% load, or stays in a lower class | Open | Not attempted. `BacklogThatOutlastsItsLowerClassDelaysNoUnaffectedFlow` |
| CORE-8 | A backlog delays healthy flows of the class in which it drains | Open | Letting it yield caused the next row, and was undone. `TrainingBacklogDelaysNoDefaultFlowToAnotherRack` ([entry](bugs/backlog-delays-its-new-class.md)) |
| CHECK-FINAL-3 | A backlog beside bulk traffic grows instead of draining | Fixed, not rerun | By undoing that fix; it has no test |
| K44 | An outage's backlog drains at 3% | Open | Not attempted. `IncastBacklogReturnsToItsSizeBesideAnUncongestedFlow` |
| CORE2-5, CHECK-FINAL-2 | After a wipe, control packets wait behind a bulk queue, or beside training traffic | Fixed | `TakeoverQueueTest` |
| CORE2-8 | Bulk copies in a remote queue stop control packets | Fixed | `UnreportedCopiesOfOneClassDelayNoOtherClass` |
| CORE2-9 | One old drop delays control packets after each restart | Partly fixed | `SettledGiveUpDelaysNoOtherClassAfterARestart`. Open if the ToR restarted before the next report |
| CORE-9, K57 | A flow that changes its class stalls itself and its ToR | Fixed | `NoBatchExaminesTheWholeBacklogOfAFlowThatChangesItsClass`, `FlowThatOftenChangesItsClassWaitsForOneChangeAtATime` |
| CHECK-RUNS-1, CHECK-RUNS-2 | Lone fragments starve another connection; bulk fragments take the control class | Fixed | `WaitsForIncompleteDatagramsDoNotFollowEachOther`, `FragmentsNeverTakeAHigherClassAndWaitForFewChanges` |
| CHECK-RUNS-3 | Control fragments wait behind bulk ones | Open | New in 0.6.0, as [the cost of their order](fragments-across-classes.md#cost). `ControlFragmentsPassABacklogOfCompleteBulkDatagrams` |
| CORE-10 | Low classes miss their share of a slow link | Fixed | `LowClassesGetTheirMinimumSharesOfSlowLinks` |
| J29 | A class with 1% of a slow link waits seconds for its first turn | Open | Not attempted. `test_small_packet_gets_its_minimum_share_of_a_slow_link` |
| CORE-11 | Runs take a shared uplink | Fixed | `ChannelsGetEqualBytesOfAFullUplinkWhateverTheirRecordsSizes` |
| HOSTS-7, USERS-4, USERS-5 | A TCP backlog stops all of its host's TCP | Partly fixed | `test_tcp_backlog_for_a_slow_destination_stops_no_other_tcp`. Open from nine such destinations on |
| CLIENTS-9 | An ICMP backlog delays all ICMP | Fixed | `IcmpForAnotherDestinationTakesAnotherQueue` |
| K55, K56, J31 | UDP flows share a TAP queue or a steering slot | Open | Designs were considered, and none built ([entry](bugs/udp-flows-share-shaper-queue.md)) |
| K39 | On an overloaded core, a TAP host's UDP flow gets nothing for seconds | Open | Not traced, and not rerun |
| K41, K24 | A last link of 10 kbit/s stops, and fails `accounting` | Open | Not attempted. `test_flow_completes_over_a_very_slow_last_link` |
| K45 | A very slow parallel link stalls flows | Open | Not attempted. `VerySlowUplinkBesideAFullOneStallsFlowsNoLongerThanACut` |
| K53 | A path that loses over 95% has long gaps | Not a bug | It is outside the operating range |
| K47 | Overload lowers goodput to 76% | Open | Not attempted. `GoodputKeepsNinetyPercentAtFourTimesTheCapacityOfTheCores` |
| K49, J36, SCALE-2 | On overloaded cores, single flows fall far behind | Open | Not traced. `SlightlyLaterRackKeepsItsShareOfAnOverloadedFabric` |
| K58, J20, J35, K59, J32 | A switch that runs only for instants is slow, and so is the recovery after busy loops | Open | Not attempted |
| K48 | `apply` pauses delivery for 17 P | Open | Not attempted. `ConsecutiveHandoversUnderLoadPauseNoHostForTenPeriods` |
| J23, J26 | Simultaneous drains, or a prefix move beside a dead ToR, pause delivery | Open | Not attempted |
| J27 | A ToR at its task limit stops while the RTNL lock is held | Open | Not attempted |
| K50, SCALE-4, J19 | Campaign seeds miss deadlines; data may enter a dead end among slow switches | Open | Most late packets were probably fragments at the deleted gate (not rerun). `ListedCampaignSeedsMeetTheirDeadlines` |
| K51, J22, K82, J37 | Campaign seeds delay an unaffected flow, or keep a link degraded | Open | Not traced. `UntracedCampaignSeedsMeetTheirDeadlines` |
| K62, J30 | Kernel TCP stalls after a long pause | Not a bug | It is Linux's retransmission timer ([entry](bugs/tcp-stalls-after-long-pause.md)) |
| K63 | QEMU does not resume after a lost connection | Not a bug | It is QEMU's behavior, and needs K9 |
| ROUTING-1 | A higher class stays on a full link | Open | Not attempted. `test_higher_class_leaves_a_link_that_a_lower_class_needs` |
| ROUTING-2 | Many racks' short flows keep a link full | Open | Not attempted. `test_short_flows_of_many_racks_avoid_a_full_link` |
| ROUTING-3 | A detour never overflows to a degraded link | Open | Not attempted. `test_full_detour_overflows_to_a_degraded_one` |
| K72 | `balance` fails among late links | Open | Not traced. `BalanceHoldsAmongDelaySpikesThatCauseAProbeFallback` |
| K78, J52, J53, J54 | `balance` fails beside delayed, lossy or small links | Open | Not attempted. `test_balance_holds_among_unequal_delays`, `test_balance_holds_among_lossy_links` |
| K79 | A link that loses 25 to 33% is left late | Open | Not attempted. `LinkThatLosesOverAQuarterIsLeftWithinFiveHundredDatagrams` |
| K80 | `balance` fails as a backlog ends | Impossible | [Two runs give the same inputs when the packet chooses](physical-limits.md#limits) (checked) |
| K71 | After a fallback, failover takes 10 longer periods | Open | Not attempted. `FailoverIsTimelyAfterTheProbePeriodFallsBack` |
| K73, K74, K75 | On overloaded cores, failover is late, or takes 32 P by design | Open | Not attempted. `BusyLoopIsFoundInTimeOnAnOverloadedCore` |
| K76, K81, J40 | Failover is late on paths with a delay of several P | Open | Impossible only [from 10 P on](physical-limits.md#limits) (checked). `FailoverIsTimelyOnLinksWithADelayOfNinePeriods` |
| K77, J38, J39, J42 | Failover is late while the map lags | Open | Not attempted. `LongerDetourIsLeftInTimeWithoutAPacketAtItsDeadEnd` |
| K88, K89, SCALE-3 | The main job is slower than in 0.4.0, and misses targets | Open | Not attempted |
| TEST2-1 | The long cycle never ends where switches of one tier are linked | Fixed | `RequestsWithinATierDoNotSustainEachOther` ([journal](bugs/long-cycle-outlasts-shortage.md)) |
| TEST2-2 | A ToR with fast hosts and slow uplinks takes the long cycle | Fixed | `TorWithAFastHostHasNoLongCycle` |
| TEST4-1 | The heaps exceed a memory limit | Fixed | `TransitSwitchesCountAgainstTheMemoryLimit` ([journal](bugs/heaps-exceed-memory-limit.md)) |
| TEST4-2 | A second flood from behind NAT, in another class, delays the host's own sockets | Open | Not attempted. The merged flow's key has no class; 0.5.0 has it too |
| TEST3-5 | An interrupted `netns delete` leaves `rp_filter` on the single devices; a ToR maps tens of GB | Not a bug | Each other device filters as before. The manual states both |
| J18 | A client can displace each scrape of the exporter | Open | Not attempted |
| K64, K65, K67, K68, K69 | One shared key or none; custody files and the exporter without authentication; static linking | Not a bug | They are the documented scope of security |
| K70 | A datagram's header showed bits of the link secret, and a flag is not authenticated | Partly fixed | By reading, the header has had a hash of the secret since 0.5.0. The flag was not examined |
| K85, K91, K92 | `balance` covers equally long paths, order one connection, and no rail fails over | Not a bug | They are the documented scope of the promises |
| K93 | The supervisor kills commands; a huge inline list or a moved run directory is refused | Partly fixed | It kills none now (J45). The two refusals are documented limits |
| K84, K86, K87 | Verdicts leave some sends, samples and wipes unjudged | Open | Not attempted. [The exemptions for losses](loss-verdicts.md#the-exemptions-that-remain) have tests |
| K94, K97, K98, K99 | Loosened tests, and tests that depend on seeds or idle cores | Open | Not reviewed |
| K95, K96 | The independent check omits many set-ups, and tests are skipped without root | Partly fixed | Testers have since covered most of those set-ups, and the tests of backpressure run before Linux 7.2 |
| K100 | Two tests failed intermittently | Fixed | In 0.5.0: `test_apply_that_cannot_finish_rolls_back`, `test_holders_start_each_other_and_copy_the_ports_of_a_dead_tor` |
