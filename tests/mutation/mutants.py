"""Each mutant removes one rule of the protocol by replacing text that occurs once in a file."""

from typing import NamedTuple


class Edit(NamedTuple):
    path: str  # Relative to src/.
    original: str
    replacement: str


CHANNEL = "core/transport/ingress_channel.cc"
RECOVERY = "core/transport/ingress_channel_recovery.cc"
EXPIRY = "core/transport/ingress_channel_expiry.cc"
GIVE_UP = "core/transport/give_up_timer.cc"
EGRESS = "core/transport/egress.cc"
TRANSACTION = "core/custody/transaction.cc"
CUSTODY = "core/custody/custody.cc"
DELIVERY = "core/custody/delivery_log.cc"
RESTORE = "core/transport/ingress_restore.cc"
ROUTES = "core/routing/route_advertisement.cc"
EXCHANGE = "core/routing/probe_exchange.cc"
FLOODER = "core/routing/map_flooder.cc"
OUTAGES = "core/routing/outage_filter.cc"
MONITOR = "core/link/link_monitor.cc"
SHARES = "core/balance/share_controller.cc"
BALANCE_VERDICT = "lab/check/balance_verdict.cc"

# Keyed by the rule that the edits remove.
MUTANTS: dict[str, list[Edit]] = {
    "probe_period_is_twice_batch_interval": [
        Edit("core/config/settings_table.cc", "< 2 * *settings.batch_interval", "< Duration()"),
    ],
    "flowlet_ends_with_its_epoch": [
        Edit("core/balance/hop_selector.cc", "flowlet->epoch != epoch", "false"),
    ],
    "late_report_gives_no_round_trip": [
        Edit(RECOVERY, "packet->sequence < timed_end", "timed_end > 0"),
    ],
    "outage_gets_the_whole_hold_timeout": [
        Edit(GIVE_UP, "    route_deadline_ = kNever;\n  } else", "  } else"),
    ],
    "host_progress_restarts_the_hold_timeout": [
        Edit(GIVE_UP, " || report.progress_count != blocked_.count", ""),
    ],
    "only_a_fresh_report_ends_the_hold_timeout": [
        Edit(GIVE_UP, "std::max(end, echoed_send_time)", "std::max(now, echoed_send_time)"),
    ],
    "silent_rack_keeps_its_packets": [
        Edit(GIVE_UP, "return route_ == RouteStatus::kNone ?", "return true ?"),
    ],
    "port_without_another_flow_gets_backpressure": [
        Edit(EXPIRY, " && HasOtherFlow(port)) ||", ") ||"),
    ],
    "silent_rack_stops_no_new_flow": [
        Edit(EXPIRY, "reachable_rack_count_ > 0;", "false;"),
    ],
    "session_timeout_follows_the_probe_period": [
        Edit("core/link/link_expiry.h",
             "std::max(context_.limits.dead_interval, neighbor_dead_interval_)",
             "kDeadIntervalPeriods * context_.config.probe_period()"),
    ],
    "share_can_reach_zero": [
        Edit(SHARES, "kMultiplierOffset = 0.15F", "kMultiplierOffset = 0"),
    ],
    "imbalance_moves_a_share_fast": [
        Edit(SHARES, "kImbalanceWeight = 60", "kImbalanceWeight = 0"),
    ],
    "sparse_traffic_makes_up_missed_updates": [
        Edit(SHARES, "kMaxIntervalCount = 32", "kMaxIntervalCount = 1"),
    ],
    "step_exempts_only_its_own_paths": [
        Edit(BALANCE_VERDICT, "return has_step_[wire];", "return true;"),
    ],
    "step_exempts_no_lasting_imbalance": [
        Edit(BALANCE_VERDICT, "streak.window_count >= kLastingWindowCount", "false"),
    ],
    "crash_exempts_only_its_count": [
        Edit("lab/check/order_verdict.cc", "counts.total += loss.packet_count;", "continue;"),
    ],
    "late_path_is_no_other_path": [
        Edit("lab/check/delay_log.cc", "state.CutLink(delay.wire);", "continue;"),
    ],
    "balance_passes_only_if_half_is_judged": [
        Edit(BALANCE_VERDICT, "kMinJudgedShare = 0.5", "kMinJudgedShare = 0.01"),
    ],
    "old_echo_makes_a_link_late": [
        Edit(MONITOR, " || age >= GetMaxAge()", ""),
    ],
    "lasting_round_trip_is_not_late": [
        Edit(MONITOR, "has_echo() ? window_range_ : range", "has_echo() ? recent_range_ : range"),
    ],
    "heartbeats_bring_no_link_back": [
        Edit(MONITOR, "if (is_silent_ && !has_new_echo_) return;", ""),
    ],
    "heartbeats_prove_the_outgoing_direction": [
        Edit("core/link/heartbeat_agent.cc", "std::min(delay, kHeartbeatPeriods * period_)",
             "delay"),
    ],
    "lateness_causes_no_probe_fallback": [
        Edit("core/switch/switch_core.cc", "links_[port].IsLate() ? wait", "false ? wait"),
    ],
    "resequenced_packets_wait_for_their_release": [
        Edit("core/transport/egress.cc", "packet->ready_time = active.release_time =",
             "active.release_time ="),
    ],
    "own_stall_is_no_silence": [
        Edit(MONITOR, "is_latest = times.echo == sent_timestamp_", "is_latest = false"),
    ],
    "false_suspicion_widens_the_margin": [
        Edit(MONITOR, "margin_ + step", "margin_ + 0 * step"),
    ],
    "probes_slow_down_with_the_round_trip": [
        Edit("core/link/probe_pacer.cc", "scale_ = max_scale_", "scale_ = 1"),
    ],
    "lag_widens_the_reorder_window": [
        Edit("core/transport/ingress.cc", "ack.max_lag > Duration::zero()", "false"),
    ],
    "stall_does_not_widen_the_reorder_window": [
        Edit(EGRESS, "header.has_waited_in_stall", "false"),
    ],
    "silent_rack_gets_no_first_transmission": [
        Edit(CHANNEL, "if (IsRackSilent()) {", "if (false) {"),
    ],
    "backlog_is_held_while_it_drains": [
        Edit(CHANNEL, "is_stalled() || (IsDraining() && !account.is_congested)", "is_stalled()"),
    ],
    "only_a_successful_retry_ends_the_random_delay": [
        Edit(RECOVERY, "    if (packet->is_retransmitted) {\n",
             "    loss_timer_.RecordSuccessfulRetry();\n    if (packet->is_retransmitted) {\n"),
    ],
    "window_outlives_its_idle_channel": [
        Edit("core/transport/ingress.cc", "channel->RestoreHistory(GetHistory(key));", ";"),
    ],
    "placeholder_replaces_an_oversized_packet": [
        Edit(CHANNEL, "packet.largest_packet_size() > egress_mtu_", "false"),
    ],
    "degraded_hop_takes_the_overflow": [
        Edit(ROUTES, "kOverflowStartLoad = 0.78F", "kOverflowStartLoad = 9"),
    ],
    "copy_expires_in_a_standing_queue": [
        Edit("core/link/link_queue.cc", "context_.now >= queue.discard_time", "false"),
    ],
    "probe_change_is_repeated_until_acknowledged": [
        Edit(EXCHANGE, "if ((blocks_[index].version_mask >> age & 1) == 0) return false;", ""),
    ],
    "vector_changes_have_a_budget": [
        Edit(EXCHANGE, "token_count_ -= kProbeEntrySize;", ""),
    ],
    "flags_cannot_starve_loads": [
        Edit(EXCHANGE, "kMaxUrgentFraction = 1.0 / 3", "kMaxUrgentFraction = 1"),
    ],
    "lost_map_entries_are_resent": [
        Edit(FLOODER, "received_count != expected_count", "false"),
    ],
    "digests_shorten_a_new_session": [
        Edit(FLOODER, "peer.digest != digest_", "true"),
    ],
    "deleted_entry_is_requested_again": [
        Edit(FLOODER, "deletion_count_ > 0", "false"),
    ],
    "outage_needs_the_report_of_both_ends": [
        Edit("core/routing/path_search.cc", "end.GetGrade()", "LinkGrade::kHealthy"),
    ],
    "few_neighbors_report_a_dead_switch": [
        Edit(OUTAGES, "may_wait || IsNeighborDistrusted(port)", "may_wait && false"),
    ],
    "reported_outage_is_confirmed_at_once": [
        Edit(OUTAGES, " || edge.far_grade >= LinkGrade::kDown", ""),
    ],
    "withheld_outage_outlasts_a_short_pause": [
        Edit(OUTAGES, "covered_ports_ & outage_ports", "PortSet()"),
    ],
    "withheld_outage_becomes_evidence": [
        Edit(OUTAGES, "lack_periods_ + 1", "0"),
    ],
    "loss_defers_the_last_resort": [
        Edit(MONITOR, "kMaxLossyOutagePeriods = 100", "kMaxLossyOutagePeriods = 0"),
    ],
    "handshake_defers_the_last_resort": [
        Edit("core/link/link.cc", ": monitor_.grade(),", ": LinkGrade::kMaxDown,"),
    ],
    "small_fabric_floods_outages_under_jitter": [
        Edit(ROUTES, "double flood_periods = 0", "double flood_periods = kMaxSpikePeriods"),
    ],
    "jitter_without_spikes_defers_no_flood": [
        Edit(MONITOR, "kMinSpikePeriods = kDeadIntervalPeriods - 2", "kMinSpikePeriods = 0"),
    ],
    "probe_that_ends_an_outage_has_the_flags": [
        Edit("core/routing/route_table.cc", "data(), has_outage)", "data(), has_outage && false)"),
    ],
    "source_route_is_checked_to_its_end": [
        Edit("core/switch/forwarder.cc", "!routes_.detours().IsSourceRouteTrusted(record)",
             "false"),
    ],
    "lasting_delay_is_a_cost": [
        Edit(ROUTES, "kSlowLevelCount = 2", "kSlowLevelCount = 999"),
    ],
    "sequence_is_given_at_first_transmission": [
        Edit(CHANNEL, "(packet, identity_.next_sequence++)", "(packet, packet->sequence)"),
        Edit(CHANNEL, "  packet->queue_time = context_.now;",
             "  packet->sequence = identity_.next_sequence++; packet->queue_time = context_.now;"),
    ],
    "predecessor_array_is_per_channel": [
        Edit("core/transport/ingress_channel.h", "  std::array<uint32_t, kFlowBucketCount> tails_",
             "  static inline std::array<uint32_t, kFlowBucketCount> tails_"),
    ],
    "packet_waits_for_its_predecessor": [
        Edit(CHANNEL, "has_tail_[bucket] = true;", ""),
    ],
    "every_packet_carries_base": [
        Edit(EGRESS, "if (header.base > active.window.cumulative())", "if (false)"),
    ],
    "probe_timeout_asks_for_a_report": [
        Edit(RECOVERY, "if (context_.now >= GetProbeTime()) RequestAckIfAllowed();",
             "if (context_.now >= GetProbeTime()) loss_timer_.BackOffProbeTimer();"),
    ],
    "discarded_copy_is_resent": [
        Edit(RECOVERY, "  MarkDiscardedPackets(ack, echoed_send_time);", ""),
    ],
    "duplicates_are_acknowledged": [
        Edit(EGRESS, "  if (active.arrival_count == 0",
             "  if (!header.is_ack_request && active.window.IsDuplicate(header.sequence) &&\n"
             "      header.base <= active.window.cumulative()) return true;\n"
             "  if (active.arrival_count == 0"),
    ],
    "egress_never_drops": [
        Edit(EGRESS, "    return discard(DiscardReason::kEgressFull);",
             "    active.window.MarkReleased(header.sequence);\n"
             "    active.window.MarkResolved(header.sequence);\n"
             "    return true;"),
    ],
    "sent_packets_are_given_up_oldest_first": [
        Edit(EXPIRY, "  GiveUpSentPackets(reason);",
             "  Packet* oldest = sent_.size() < 2 ? nullptr : sent_.PopFront();\n"
             "  GiveUpSentPackets(reason);\n"
             "  if (oldest != nullptr) sent_.PushBack(oldest);"),
        # `base` is the only way to tell the egress ToR, and it passes the older packet too.
        Edit(CHANNEL, "  header.is_ack_request = true;",
             "  header.is_ack_request = true;\n"
             "  if (give_up_timer_.state() == State::kExpired) {\n"
             "    header.sequence = header.base = identity_.next_sequence;\n"
             "  }"),
    ],
    "ready_packet_bypasses_a_full_resequencer": [
        Edit(EGRESS, "return is_ready && active.channel->queued_count == 0;",
             "return false && is_ready;"),
    ],
    "fragment_waits_for_earlier_packets": [
        Edit(CHANNEL, "header.is_fragment = packet.is_fragment;", ""),
    ],
    "later_packets_wait_for_a_fragment": [
        Edit(CHANNEL, "if (packet->is_fragment) last_fragment_ = packet->sequence;", ""),
    ],
    "nothing_passes_a_queued_fragment": [
        Edit("core/transport/fair_queue.h", "packet->is_fragment || !behind_fragment_.empty()",
             "packet->is_fragment"),
    ],
    "queued_fragment_passes_nothing": [
        Edit("core/transport/fair_queue.h", "if (active_count_ == 0) return PopFragment();",
             "if (active_count_ == 0 || !behind_fragment_.empty()) return PopFragment();"),
    ],
    "incarnations_are_compared_only_for_equality": [
        Edit(EGRESS, "owner != header.replaced_owner", "owner > sender"),
    ],
    "acknowledgment_names_the_ingress_incarnation": [
        Edit("core/transport/ingress.cc", "ack.ingress_incarnation != context_.incarnation",
             "false"),
    ],
    "acknowledgment_names_the_egress_incarnation": [
        Edit(RECOVERY, "if (ack.egress_incarnation != identity_.target) return;",
             "if (ack.egress_incarnation != identity_.target && ack.kind != AckKind::kReport) "
             "return;"),
    ],
    "egress_channel_refuses_other_incarnations": [
        Edit(EGRESS, "owner != header.replaced_owner", "false"),
    ],
    "refusal_must_echo_the_current_target": [
        Edit(RECOVERY, "if (ack.egress_incarnation != identity_.target) return;",
             "if (ack.egress_incarnation != identity_.target && ack.kind == AckKind::kReport) "
             "return;"),
    ],
    "packet_is_never_resent_to_another_incarnation": [
        Edit(RECOVERY, "    GiveUpSentPackets(LossReason::kEgressRestart);",
             "    sent_.ForEach([&](Packet& packet) { SetSendState(packet, SendState::kLost); });"),
    ],
    "idle_channel_keeps_its_owner": [
        Edit(EGRESS, "active.channel->active = nullptr;",
             "active.channel->active = nullptr;\n    active.channel->owner = 0;"),
    ],
    "idle_channel_keeps_its_base": [
        Edit(EGRESS, "active.channel->cumulative = active.window.cumulative();",
             "active.channel->cumulative = 0;"),
    ],
    "window_is_at_least_one_packet": [
        Edit("core/transport/congestion_window.h", "in_flight_ < size_",
             "in_flight_ + packet_size() <= size_"),
    ],
    "grant_is_at_least_one_packet": [
        Edit(RECOVERY, "scale, 1, limits.sequence_window)", "scale, 0, limits.sequence_window)"),
        Edit(CHANNEL, "if (sent_.empty()) return true;", "if (sent_.empty()) return grant_ > 0;"),
    ],
    "datagram_is_accepted_once": [
        Edit("core/link/replay_window.h", " || gap->begin > sequence", ""),
    ],
    "sealed_header_is_authenticated": [
        Edit("core/link/datagram_protector.cc", "datagram.first(kFixedHeaderSize),\n",
             "datagram.first(1),\n"),
        Edit("core/link/datagram_protector.cc", "datagram.first(kFixedHeaderSize), payload",
             "datagram.first(1), payload"),
    ],
    "cipher_nonce_has_the_datagram_kind": [
        Edit("core/link/datagram_protector.cc", "nonce[0] = datagram[1];", ""),
    ],
    "session_needs_a_fresh_echo": [
        Edit("core/link/session.cc", "hello.echoed_offer == offer_",
             "hello.echoed_offer != Nonce{}"),
    ],
    "blocked_link_pads_its_hellos": [
        Edit("core/link/link_connection.cc", "? SizeDiscovery::kMinSize : 0", "? 1 : 0"),
    ],
    "in_custody_is_derived": [
        # A stored gauge would start from zero, and the crash's losses would not be counted.
        Edit(CUSTODY, "counters.GetInCustody()", "0"),
    ],
    "unconfirmed_packets_are_not_counted_as_dropped": [
        Edit(RECOVERY, "counters.unconfirmed[reason]", "counters.dropped[reason]"),
    ],
    "recovery_keeps_the_predecessors": [
        Edit(RESTORE, "packet->is_retransmitted = true;",
             "packet->is_retransmitted = true; packet->predecessor = 0;"),
    ],
    "recovery_keeps_the_channels_of_a_removed_rack": [
        Edit(CUSTODY, "std::max<size_t>(identity.rack_count,", "std::max<size_t>(0,"),
    ],
    "recovery_keeps_resolved_sequences": [
        Edit(DELIVERY, "    SetBit(window, sequence);", ""),
    ],
    "recovery_reuses_no_sequence": [
        Edit(RESTORE, "GetRestartSequence(custody)", "1"),
    ],
    "restored_predecessor_stands_for_all_below_it": [
        Edit("core/transport/resequencer.h", "predecessor < restored_end_", "false"),
    ],
    "undo_entry_precedes_its_change": [
        Edit(TRANSACTION, "  SaveBytes(address);\n", ""),
        Edit(TRANSACTION, "&words, sizeof words);\n}\n\nvoid Transaction::CommitChanges",
             "&words, sizeof words);\n  SaveBytes(address);\n}\nvoid Transaction::CommitChanges"),
    ],
    "counters_follow_their_commit": [
        Edit(CUSTODY, "  counters.RedoLastCommit();\n", ""),
    ],
    "frame_is_consumed_and_accepted_in_one_commit": [
        Edit("core/switch/host_port.cc", "  DispatchFrame(frame);",
             "  transaction_.Commit();\n  DispatchFrame(frame);"),
    ],
    "sequence_is_committed_before_its_transmission": [
        Edit("core/transport/stored_packet.h", "  }\n  transaction.Commit();", "  }"),
        Edit("core/transport/stored_packet.h", "  record.target = target;",
             "  record.target = target;\n  transaction.Commit();"),
    ],
    "write_is_committed_before_it_happens": [
        Edit(DELIVERY, "port});\n  transaction_.Commit();\n  for", "port});\n  for"),
    ],
    "write_progress_belongs_to_one_write": [
        Edit(DELIVERY, "progress.commit_count == write.commit_count", "true"),
    ],
    "digest_exposes_a_changed_record": [
        Edit("core/custody/custody_scan.cc", "digest != expected_digest", "false"),
    ],
    "checksum_exposes_a_changed_packet": [
        Edit(CUSTODY, "record.ip_size > 0", "false"),
    ],
    "kept_connection_keeps_its_mac_address": [
        Edit("core/switch/edge_restore.cc",
             "    if (is_kept) host_ports_[port].RestoreConnection();\n", ""),
    ],
    "flow_waits_for_its_packets_in_another_class": [
        Edit("core/transport/class_order.cc", "const bool must_wait = ",
             "const bool must_wait = false && "),
    ],
    "class_waits_until_a_give_up_is_stored": [
        Edit(EXPIRY, "MarkUnsettled();", ""),
    ],
    "egress_stores_an_advanced_base": [
        Edit(EGRESS, "log_.Resolve(key, header.base - 1, header.base - 1);", ""),
    ],
    "takeover_puts_queued_packets_first": [
        Edit(EGRESS, "if (!has_queued_packets) return;", "if (has_queued_packets) return;"),
    ],
    "copy_never_returns_to_a_visited_switch": [
        Edit("core/switch/forwarder.cc",
             "neighbors_.InsertPort(record.GetVisited(index), ports);", ""),
    ],
}
