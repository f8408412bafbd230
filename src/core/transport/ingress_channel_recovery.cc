// How an IngressChannel reacts to acknowledgments, and to their absence.
#include "core/transport/ingress_channel.h"

namespace suvi {
namespace {

// Reads the states that an acknowledgment reports, for ascending sequences.
class ReportCursor {
 public:
  explicit ReportCursor(const Ack& ack) : ack_(ack), run_end_(ack.cumulative) {}

  // Returns nothing for a sequence beyond the runs.
  std::optional<CopyState> GetState(uint64_t sequence) {
    while (sequence >= run_end_) {
      if (run_index_ == ack_.run_count) return std::nullopt;
      const AckRun& run = ack_.runs[run_index_++];
      run_end_ += run.length;
      state_ = run.state;
    }
    return state_;
  }

 private:
  const Ack& ack_;
  size_t run_index_ = 0;
  uint64_t run_end_;
  CopyState state_ = CopyState::kResolved;
};

struct ReportEnds {
  // The sequence after the last one that is reported as resolved.
  uint64_t resolved;
  // The first sequence that the report says nothing about, because it had no room for more runs.
  uint64_t described;
};

ReportEnds GetReportEnds(const Ack& ack) {
  uint64_t run_end = ack.cumulative;
  uint64_t resolved_end = run_end;
  for (const AckRun& run : std::span(ack.runs).first(ack.run_count)) {
    run_end += run.length;
    if (run.state == CopyState::kResolved) resolved_end = run_end;
  }
  return {resolved_end, ack.run_count < Ack::kMaxRunCount ? UINT64_MAX : run_end};
}

}  // namespace

void IngressChannel::HandleAck(const Ack& ack) {
  if (ack.egress_incarnation != identity_.target) return;
  if (ack.kind != AckKind::kReport) return HandleRefusal(ack);
  identity_.replaced_owner = 0;
  egress_mtu_ = ack.host_mtu;
  const SwitchLimits& limits = context_.limits;
  const double scale = std::min(class_path_.delay.GetBufferScale(limits), limits.max_grant_scale);
  grant_ = static_cast<uint32_t>(std::clamp<double>(ack.grant * scale, 1, limits.sequence_window));
  reported_grant_ = ack.grant;
  const TimePoint echoed_send_time = ack.arrival_count > 0 ? RecordEcho(ack) : TimePoint::min();
  give_up_timer_.RecordReport(ack, echoed_send_time, context_.now);

  const ReportEnds ends = GetReportEnds(ack);
  const uint64_t timed_end = std::exchange(described_end_, ends.described);
  const uint32_t flight_count = class_path_.window.flight_count();
  bool has_received = MarkReceivedPackets(ack, timed_end);
  if (ack.partial_run_count > 0) has_received |= MarkReceivedParts(ack);
  if (ack.arrival_count > 0) {
    const bool is_marked =
        is_remote() && (ack.has_overload_mark || context_.overload.is_overloaded());
    class_path_.window.RecordReport(flight_count - class_path_.window.flight_count(), is_marked,
                                    context_.now - echoed_send_time,
                                    class_path_.delay.GetTargetRoundTrip(), context_.now);
  }
  const bool has_resolved = ReleaseResolvedPackets(ack, ends.resolved);
  // News of earlier copies must not postpone the request for one that is still missing.
  if (has_received || has_resolved) {
    loss_timer_.RestartProbeTimer(unreceived_.empty() ? kNever : loss_timer_.probe_time());
    is_request_deferred_ &= !unreceived_.empty();
  }
  MarkDiscardedPackets(ack, echoed_send_time);
  if (context_.overload.is_fabric_overloaded()) HoldPacketsBehindLoss();
  DetectLosses();
}

// Takes the report's delay samples, and returns the send time that it echoes.
TimePoint IngressChannel::RecordEcho(const Ack& ack) {
  const TimePoint send_time = context_.DecodeChannelTimestamp(ack.echoed_timestamp);
  class_path_.delay.RecordEcho(send_time, context_.now, ack.mean_queue_delay,
                               ack.has_overload_mark);
  loss_timer_.RecordArrival(send_time);
  if (!is_remote()) return send_time;
  const Duration mean_round_trip = class_path_.delay.mean_round_trip();
  if (IsDraining() && !queue_.empty()) {
    window_.RecordBacklogArrivals(ack.arrival_count, ack.mean_queue_delay, context_.now,
                                  mean_round_trip);
  } else {
    window_.RecordArrivals(ack.arrival_count, ack.mean_queue_delay, context_.now, mean_round_trip);
  }
  return send_time;
}

void IngressChannel::HandleRefusal(const Ack& ack) {
  if (ack.kind == AckKind::kWrongEgress) {
    GiveUpSentPackets(LossReason::kEgressRestart);
    // A delayed refusal can name an incarnation that has died since, so `advertised` stays as it
    // is, and UpdateTarget still follows probes that report a later one.
    SetTarget(ack.correct_incarnation);
  } else if (identity_.replaced_owner != ack.correct_incarnation) {
    identity_.replaced_owner = ack.correct_incarnation;
    unreceived_.ForEach([&](Packet& packet) { SetSendState(packet, SendState::kLost); });
  } else {
    return;
  }
  if (IsRackSilent()) RequestAck();
}

// Returns whether there were any. A packet from `timed_end` on gives no round trip: it may have
// arrived long ago, when reports had no room for it.
bool IngressChannel::MarkReceivedPackets(const Ack& ack, uint64_t timed_end) {
  const size_t old_count = unreceived_.size();
  ReportCursor cursor(ack);
  RoundTrips round_trips;
  Packet* previous = nullptr;
  for (Packet* packet = unreceived_.front(); packet != nullptr; packet = packet->next_unreceived) {
    const std::optional<CopyState> state = cursor.GetState(packet->sequence);
    if (!state) break;
    if (state == CopyState::kMissing) {
      previous = packet;
      continue;
    }
    if (packet->is_retransmitted) {
      loss_timer_.RecordSuccessfulRetry();
    } else if (packet->sequence < timed_end) {
      round_trips.Add(MeasureRoundTrip(*packet, ack));
    }
    SetSendState(*unreceived_.RemoveAfter(previous), SendState::kReceived);
    packet->state_time = context_.now;
  }
  class_path_.delay.RecordRoundTrips(round_trips);
  return unreceived_.size() < old_count;
}

Duration IngressChannel::MeasureRoundTrip(const Packet& packet, const Ack& ack) {
  const Duration round_trip = context_.now - packet.state_time;
  // Sparse traffic has too few packets to compare hops by, and would pay a cache miss for each.
  if (ack.arrival_count > 1)
    router_.RecordRoundTrip(destination_.rack, GetSchedulingClass(), packet.hop.port, round_trip);
  return round_trip;
}

// Returns whether there were any. None is at or above `end`.
bool IngressChannel::ReleaseResolvedPackets(const Ack& ack, uint64_t end) {
  const size_t old_count = sent_.size();
  ReportCursor cursor(ack);
  Packet* previous = nullptr;
  for (Packet* packet = sent_.front(); packet != nullptr && packet->sequence < end;) {
    Packet* next = packet->next_sent;
    const bool is_resolved = cursor.GetState(packet->sequence) == CopyState::kResolved;
    if (is_resolved) sent_count_ -= packet->packet_count;
    if (!is_resolved) {
      previous = packet;
    } else if (packet->ip_size > 0) {
      path_.run_limit.RecordDelivery(packet->packet_count, packet->is_retransmitted);
      Deactivate(*packet);
      ledger_.Confirm(accounts_[packet->source_port], sent_.RemoveAfter(previous));
    } else {
      Release(sent_.RemoveAfter(previous), context_.counters.dropped[LossReason::kTooBig]);
    }
    packet = next;
  }
  return sent_.size() < old_count;
}

// Finds the copies that the egress ToR has discarded since it reported them as received. Reports
// overtake each other, so only one that answers a later record proves that. The oldest packet
// stands for all, since the egress ToR discards all its held copies at once.
void IngressChannel::MarkDiscardedPackets(const Ack& ack, TimePoint echoed_send_time) {
  ReportCursor cursor(ack);
  const auto is_discarded = [&](const Packet& packet) {
    return packet.send_state == SendState::kReceived && packet.state_time <= echoed_send_time &&
           packet.sequence < described_end_ &&
           cursor.GetState(packet.sequence).value_or(CopyState::kMissing) == CopyState::kMissing;
  };
  if (sent_.empty() || !is_discarded(*sent_.front())) return;
  unreceived_ = {};
  sent_.ForEach([&](Packet& packet) {
    if (is_discarded(packet)) SetSendState(packet, SendState::kLost);
    if (packet.send_state != SendState::kReceived) unreceived_.PushBack(&packet);
  });
}

// Packets that have arrived behind an overdue copy cost the fabric nothing more. If they counted
// against their ports' limits, each loss would stop those ports, and so lower the limits.
void IngressChannel::HoldPacketsBehindLoss() {
  if (unreceived_.empty() || unreceived_.front() != sent_.front()) return;
  const Packet& oldest = *sent_.front();
  if (!oldest.is_retransmitted &&
      context_.now - oldest.state_time <= class_path_.delay.round_trip())
    return;
  const size_t received_count = sent_.size() - unreceived_.size();
  accounts_.ForEach([&](HostPortIndex port, Account& account) {
    ledger_.Hold(port, traffic_class_, account, /*is_stalled=*/false,
                 account.size * received_count / (sent_.size() + queue_.size()));
  });
}

void IngressChannel::SetSendState(Packet& packet, SendState state) {
  if (packet.send_state == SendState::kInFlight) {
    window_.RecordLeftFabric(divided_runs_ == nullptr ? packet.ip_size : EndFlight(packet));
    class_path_.window.RecordLeftFabric();
  }
  if (divided_runs_ != nullptr && state == SendState::kReceived) EraseDividedRun(packet);
  packet.send_state = state;
  if (state == SendState::kLost) has_packets_to_resend_ = true;
}

void IngressChannel::DetectLosses() {
  loss_timer_.BeginLossDetection();
  bool has_lost_packets = false;
  bool has_failed_retry = false;
  for (Packet* packet = unreceived_.front(); packet != nullptr; packet = packet->next_unreceived) {
    ++thread_work_count.scanned_entries;
    const bool is_described = packet->sequence < described_end_;
    if (packet->send_state == SendState::kUndescribed && is_described) {
      packet->send_state = SendState::kLost;
    } else if (packet->send_state == SendState::kInFlight) {
      if (!loss_timer_.IsOvertaken(packet->state_time)) {
        // All later packets were first sent later still.
        if (!packet->is_retransmitted && !has_packets_to_resend_) break;
      } else if (loss_timer_.CheckLoss(packet->state_time)) {
        const size_t lost_size = GetFlightSize(*packet);
        SetSendState(*packet, is_described ? SendState::kLost : SendState::kUndescribed);
        has_failed_retry |= is_described && packet->is_retransmitted;
        if (is_described && is_remote()) ShrinkWindow(*packet, lost_size);
      }
    }
    if (NeedsTransmission(*packet) && IsWithinGrant(*packet)) has_lost_packets = true;
  }
  has_packets_to_resend_ = has_lost_packets;
  if (has_failed_retry) loss_timer_.RecordFailedRetry();
}

// What an outage took shows no congestion, and a backlog's window would take many round trips to
// grow back from a fraction of a packet.
void IngressChannel::ShrinkWindow(const Packet& lost_packet, size_t lost_size) {
  if (lost_packet.state_time < silence_time_) return window_.ShrinkToFlight();
  window_.RecordLoss(lost_size, loss_timer_.IsPersistentLoss(lost_packet.state_time));
}

void IngressChannel::HandleTimers() {
  if (has_packets() && context_.now >= give_up_timer_.check_time()) CheckDestination();
  if (context_.now >= loss_timer_.loss_time()) DetectLosses();
  if (context_.now >= GetProbeTime()) RequestAckIfAllowed();
}

void IngressChannel::RequestAckIfAllowed() {
  loss_timer_.BackOffProbeTimer();
  if (router_.GetIncarnation(destination_.rack) == 0) return;
  if (class_path_.request_budget.TryRequest(last_send_time_, loss_timer_.probe_time(),
                                            context_.overload.is_fabric_overloaded(),
                                            context_.now)) {
    if (!queue_.empty()) requested_siblings_ = GetUnsettledSiblings();
    return RequestAck();
  }
  loss_timer_.DeferRequest();
  if (std::exchange(is_request_deferred_, true)) return;
  if (std::ranges::count(path_.deferred_ports, destination_.port) == 0)
    path_.deferred_ports.push_back(destination_.port);
}

bool IngressChannel::ResumeRequest() {
  if (!is_request_deferred_) return true;
  if (!sent_.empty() && !class_path_.request_budget.IsOvertaken(last_send_time_)) return false;
  is_request_deferred_ = false;
  loss_timer_.ResumeRequest();
  return true;
}

void IngressChannel::HandleRouteChange() {
  const RouteStatus route = router_.GetRouteStatus(destination_.rack);
  // Nothing checks an empty channel, which would miss the time when the route becomes trusted.
  if (!has_packets() && route > RouteStatus::kSilent && give_up_timer_.CanSendToHost()) {
    // Its `base` tells the egress ToR what has been given up.
    if (give_up_timer_.state() == State::kExpired) RequestAck();
    return give_up_timer_.Reset(context_.now);
  }
  RecordRoute(route);
}

void IngressChannel::RecordRoute(RouteStatus route) {
  // The backoff was for a route that did not work.
  if (route > std::max(give_up_timer_.route(), RouteStatus::kSilent)) loss_timer_.ResetBackoff();
  give_up_timer_.RecordRoute(path_.GetRoute(route, context_.now), context_.now);
}

// If most reports are late, there is no other traffic to protect, and a held packet only takes RAM.
void IngressChannel::HoldOverduePackets() {
  TimePoint wait_start = give_up_timer_.progress_time();
  if (!sent_.empty()) wait_start = std::max(wait_start, sent_.front()->state_time);
  const bool is_waiting = !sent_.empty() || IsRackSilent() || !HasRackCapacity();
  if (!is_waiting || context_.overload.is_fabric_overloaded()) wait_start = context_.now;
  const TimePoint overdue_time = wait_start + loss_timer_.GetReportTimeout();
  if (context_.now >= overdue_time) {
    HoldPackets();
  } else if (!give_up_timer_.has_evidence()) {
    give_up_timer_.ScheduleCheck(overdue_time);
  }
}

void IngressChannel::CheckDestination() {
  has_given_up_ &= give_up_timer_.state() == State::kExpired;
  const RouteStatus route = router_.GetRouteStatus(destination_.rack);
  RecordRoute(route);
  give_up_timer_.CheckDeadlines(context_.now);
  if (is_stalled()) {
    RecordOutage(route);
  } else {
    HoldOverduePackets();
  }
  if (give_up_timer_.state() == State::kExpired) GiveUpExpiredPackets();
}

void IngressChannel::RecordOutage(RouteStatus route) {
  HoldPackets();
  const SwitchLimits& limits = context_.limits;
  has_backlog_ |= static_cast<double>(ledger_.held_size()) >
                  limits.host_rate.GetBytesIn(kMinBacklogPeriods * limits.probe_period);
  const Duration duration =
      std::min(context_.now - give_up_timer_.progress_time(), context_.limits.give_up_timeout);
  const bool is_rack_outage = !IsRouteUsable(route);
  TimePoint& end_time = is_rack_outage ? path_.hold_end_time : hold_end_time_;
  end_time = std::max(end_time, context_.now + kDrainTimeFactor * duration);
  backlog_extension_.Allow(duration, context_.now);
  max_backlog_size_ =
      std::max(max_backlog_size_, static_cast<size_t>(limits.host_rate.GetBytesIn(duration)));
  if (!IsRackSilent()) return;
  path_.is_silent = true;
  silence_time_ = context_.now;
  // The flight has grown for a round trip without reports, and a paused ToR will acknowledge all of
  // it at once. Keeping it would make the burst larger after each pause in a series.
  window_.ShrinkToFlight(duration > 2 * class_path_.delay.round_trip() ? 0.5 : 1);
}

// An account that was congested before the outage, or has grown beyond what the outage explains,
// needs backpressure instead.
void IngressChannel::ExtendBacklog() {
  if (queue_.empty()) backlog_extension_ = {};
  if (!IsDraining() || accounts_.HasAny([&](const Account& account) {
        return account.is_congested || account.size > max_backlog_size_;
      })) {
    return;
  }
  hold_end_time_ = std::max(hold_end_time_, backlog_extension_.GetEndTime(context_));
}

void IngressChannel::GiveUpSentPackets(LossReason reason) {
  unreceived_ = {};
  sent_count_ = 0;
  sent_.Drain([&](Packet* packet) {
    SetSendState(*packet, SendState::kLost);
    Release(packet, context_.counters.unconfirmed[reason]);
  });
  divided_runs_.reset();
  has_packets_to_resend_ = false;
}

}  // namespace suvi
