// How an IngressChannel reacts to acknowledgments, and to their absence.
#include "core/transport/ingress_channel.h"

namespace suvi {
namespace {

// Retries bypass the window, and a ToR has thousands of channels, so only the second follows the
// first without backoff. By then a failed hop is avoided.
constexpr int kEvenRetryCount = 1;
constexpr int kMaxBackoffShift = 4;
// Where probes show room, the path is lossy rather than congested, and waiting gains nothing.
constexpr int kMaxUncongestedBackoffShift = 2;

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
  is_host_disconnected_ = !ack.is_host_connected;
  grant_ = std::max(ack.grant, 1U);
  if (ack.has_duplicates) reorder_window_.RecordDuplicate();

  bool answers_request = false;
  if (ack.arrival_count > 0) {
    const Duration round_trip =
        std::chrono::microseconds(static_cast<uint32_t>(context_.now_us() - ack.echoed_timestamp));
    const TimePoint send_time = context_.now - round_trip;
    delay_.RecordSample(round_trip);
    if (send_time >= arrived_send_time_) {
      arrived_send_time_ = send_time;
      arrived_round_trip_ = round_trip;
    }
    answers_request = send_time >= request_time_;
    if (answers_request) request_time_ = kNever;
    // Within the rack there is no link queue to protect.
    if (destination_.rack != context_.config.id) {
      window_.RecordArrivals(ack.arrival_count, ack.mean_queue_delay, context_.now,
                             delay_.mean_round_trip());
    }
  }

  const ReportEnds ends = GetReportEnds(ack);
  const uint64_t timed_end = std::exchange(described_end_, ends.described);
  if (answers_request) MarkDiscardedPackets(ack);
  const bool has_received = MarkReceivedPackets(ack, timed_end);
  const bool has_resolved = ReleaseResolvedPackets(ack, ends.resolved);
  const bool has_new_state = has_received || has_resolved;
  const bool is_host_ready = ack.is_host_connected && !ack.is_host_blocked;
  is_host_failing_ = !is_host_ready && !ack.has_host_progressed;
  report_time_ = context_.now;
  if (has_resolved || ack.has_host_progressed ||
      (state_ == State::kUnresponsive && is_host_ready)) {
    RecordProgress();
  }
  if (has_new_state) timeout_count_ = 0;
  if (sent_.empty() && state_ != State::kUnresponsive) {
    retry_time_ = kNever;
  } else if (has_new_state) {
    ArmRetryTimer();
  }
  DetectLosses();
}

void IngressChannel::HandleRefusal(const Ack& ack) {
  if (ack.kind == AckKind::kWrongEgress) {
    GiveUpSentPackets(LossReason::kEgressRestart);
    // A delayed refusal can name an incarnation that has died since, so `advertised` stays as it
    // is, and UpdateTarget still follows probes that report a later one.
    identity_.target = ack.correct_incarnation;
    identity_.replaced_owner = 0;
    grant_ = kSequenceWindow;
    if (state_ == State::kUnresponsive) {
      retry_time_ = context_.now;
    } else {
      retry_time_ = kNever;
      RecordProgress();
    }
  } else if (identity_.replaced_owner != ack.correct_incarnation) {
    identity_.replaced_owner = ack.correct_incarnation;
    if (state_ == State::kUnresponsive) retry_time_ = context_.now;
    unreceived_.ForEach([&](Packet& packet) { SetSendState(packet, SendState::kLost); });
  }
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
    if (!packet->is_retransmitted && packet->sequence < timed_end)
      round_trips.Add(MeasureRoundTrip(*packet, ack));
    SetSendState(*unreceived_.RemoveAfter(previous), SendState::kReceived);
  }
  delay_.RecordRoundTrips(round_trips);
  return unreceived_.size() < old_count;
}

Duration IngressChannel::MeasureRoundTrip(const Packet& packet, const Ack& ack) {
  const Duration round_trip = context_.now - packet.send_time;
  // Sparse traffic has too few packets to compare hops by, and would pay a cache miss for each.
  if (ack.arrival_count > 1)
    router_.RecordRoundTrip(destination_.rack, packet.hop.port, round_trip);
  return round_trip;
}

// Returns whether there were any. None is at or above `end`.
bool IngressChannel::ReleaseResolvedPackets(const Ack& ack, uint64_t end) {
  const size_t old_count = sent_.size();
  ReportCursor cursor(ack);
  Packet* previous = nullptr;
  for (Packet* packet = sent_.front(); packet != nullptr && packet->sequence < end;) {
    Packet* next = packet->next_sent;
    if (cursor.GetState(packet->sequence) == CopyState::kResolved) {
      buffers_.Release(sent_.RemoveAfter(previous), context_.counters.confirmed);
    } else {
      previous = packet;
    }
    packet = next;
  }
  return sent_.size() < old_count;
}

// Reports overtake each other, so only the answer to a request proves that a copy which was
// reported as received has been discarded since.
void IngressChannel::MarkDiscardedPackets(const Ack& ack) {
  ReportCursor cursor(ack);
  unreceived_ = {};
  sent_.ForEach([&](Packet& packet) {
    const CopyState state = cursor.GetState(packet.sequence).value_or(CopyState::kMissing);
    if (state == CopyState::kMissing && packet.sequence < described_end_ &&
        packet.send_state == SendState::kReceived) {
      SetSendState(packet, SendState::kLost);
    }
    if (packet.send_state != SendState::kReceived) unreceived_.PushBack(&packet);
  });
}

void IngressChannel::SetSendState(Packet& packet, SendState state) {
  if (packet.send_state == SendState::kInFlight) window_.RecordLeftFabric(packet.ip_size);
  packet.send_state = state;
  if (state == SendState::kLost) has_packets_to_resend_ = true;
}

Duration IngressChannel::GetLossDelay() const {
  const PathTiming timing = delay_.GetTiming();
  // A queue that drains makes the samples vary more than the paths do, so the round trip bounds
  // their spread, as it bounds RACK's reordering window (RFC 8985, section 6.2).
  const Duration spread = std::min(2 * timing.delay_difference, timing.round_trip);
  return std::max(timing.round_trip, std::min(arrived_round_trip_, context_.limits.stall_timeout)) +
         std::max(reorder_window_.size(), spread);
}

void IngressChannel::DetectLosses() {
  const Duration loss_delay = GetLossDelay();
  loss_time_ = kNever;
  bool has_lost_packets = false;
  for (Packet* packet = unreceived_.front(); packet != nullptr; packet = packet->next_unreceived) {
    if (packet->send_state == SendState::kInFlight && packet->sequence < described_end_) {
      if (packet->send_time > arrived_send_time_) {
        // All later packets were first sent later still.
        if (!packet->is_retransmitted && !has_packets_to_resend_) break;
      } else if (packet->send_time + loss_delay <= context_.now) {
        SetSendState(*packet, SendState::kLost);
        if (router_.HasLongQueue(destination_.rack, packet->hop.port)) {
          window_.RecordCongestionLoss(packet->ip_size);
        }
      } else {
        loss_time_ = std::min(loss_time_, packet->send_time + loss_delay);
      }
    }
    if (packet->send_state == SendState::kLost && IsWithinGrant(*packet)) has_lost_packets = true;
  }
  has_packets_to_resend_ = has_lost_packets;
}

void IngressChannel::RecordProgress() {
  progress_time_ = healthy_time_ = context_.now;
  state_ = State::kFlowing;
}

void IngressChannel::ArmRetryTimer() {
  int shift = std::clamp(timeout_count_ - kEvenRetryCount, 0, kMaxBackoffShift);
  if (shift > kMaxUncongestedBackoffShift && !sent_.empty() && !is_host_failing_ &&
      router_.HasSpareCapacity(destination_.rack, sent_.front()->hop.port)) {
    shift = kMaxUncongestedBackoffShift;
  }
  const Duration timeout = GetRetryTimeout();
  // A request is cheap, and must notice a host that returns well within hold_timeout.
  const bool is_request = sent_.empty() || sent_.front()->send_state == SendState::kReceived;
  const Duration longest = std::max(
      timeout, context_.config.settings.hold_timeout / (is_request || is_host_failing_ ? 16 : 2));
  retry_time_ = context_.now + std::min(timeout * (1 << shift), longest);
}

TimePoint IngressChannel::GetProgressDeadline() const {
  if (queue_.empty() && sent_.empty()) return kNever;
  return state_ == State::kStalled ? healthy_time_ + context_.limits.give_up_timeout
                                   : progress_time_ + context_.limits.stall_timeout;
}

// However slow or lossy the fabric is, that alone never sends a channel's packets to the hold
// buffer or makes it give them up. Both take evidence against the destination.
void IngressChannel::PostponeProgressDeadline() {
  if (state_ == State::kUnresponsive) return;
  const SwitchLimits& limits = context_.limits;
  const TimePoint next_check_time = context_.now + limits.probe_period;
  if (router_.GetIncarnation(destination_.rack) == 0) {
    // A short outage must not finish a timeout that an earlier report began.
    healthy_time_ = std::max(healthy_time_,
                             std::min(reachable_time_, next_check_time - limits.give_up_timeout));
    return;
  }
  reachable_time_ = context_.now;
  if (!is_host_failing_) {
    healthy_time_ = context_.now;
    progress_time_ = std::max(progress_time_, next_check_time - limits.stall_timeout);
  } else if (context_.now - report_time_ > limits.give_up_timeout / 4) {
    // The host may have recovered long ago.
    healthy_time_ = std::max(healthy_time_, next_check_time - limits.give_up_timeout);
  }
}

void IngressChannel::HandleTimers() {
  timer_run_time_ = context_.now;
  if (state_ == State::kStalled || context_.now >= GetProgressDeadline())
    PostponeProgressDeadline();
  if (context_.now >= GetProgressDeadline()) HandleProgressTimeout();
  if (context_.now >= loss_time_) DetectLosses();
  if (context_.now >= retry_time_) HandleRetryTimeout();
}

// The oldest packet blocks all others, so it is resent whatever the window says. If it was reported
// as received, a request finds out whether that still holds, at a fraction of the cost.
void IngressChannel::HandleRetryTimeout() {
  if (router_.GetIncarnation(destination_.rack) == 0) {
    timeout_count_ = 0;
    retry_time_ = context_.now + context_.limits.probe_period;
    return;
  }
  Packet* oldest = sent_.front();
  if (oldest != nullptr && oldest->send_state == SendState::kInFlight) {
    // The rack's other channels may have measured a longer round trip since the timer was armed.
    retry_time_ = oldest->send_time + GetRetryTimeout();
    if (retry_time_ > context_.now) return;
    // The copy probably waits in that queue, and another one would only lengthen it.
    if (context_.now < retry_time_ + context_.limits.queue_timeout &&
        router_.HasLongQueue(destination_.rack, oldest->hop.port)) {
      retry_time_ = context_.now + GetRetryTimeout();
      return;
    }
  }
  if (timeout_count_ < UINT8_MAX) ++timeout_count_;
  ArmRetryTimer();
  if (oldest == nullptr || oldest->send_state == SendState::kReceived) return RequestAck();
  if (oldest->send_state == SendState::kInFlight) window_.RecordLeftFabric(oldest->ip_size);
  oldest->is_retransmitted = true;
  Transmit(*oldest);
}

void IngressChannel::HandleProgressTimeout() {
  if (state_ == State::kFlowing) {
    state_ = State::kStalled;
    const auto move = [&](Packet& packet) { buffers_.MoveToHoldBuffer(packet); };
    sent_.ForEach(move);
    queue_.ForEach(move);
    return;
  }
  if (state_ == State::kStalled) {
    state_ = State::kUnresponsive;
    context_.RecordEvent(EventKind::kHoldTimeout,
                         context_.config.addresses.GetHostIndex(destination_));
    GiveUpSentPackets(GetTimeoutReason());
    retry_time_ = context_.now;
  }
  DropQueuedPackets();
}

void IngressChannel::GiveUpSentPackets(LossReason reason) {
  unreceived_ = {};
  sent_.Drain([&](Packet* packet) {
    SetSendState(*packet, SendState::kLost);
    buffers_.Release(packet, context_.counters.unconfirmed[reason]);
  });
  has_packets_to_resend_ = false;
  loss_time_ = kNever;
}

void IngressChannel::DropQueuedPackets() {
  Counter& dropped = context_.counters.dropped[GetTimeoutReason()];
  while (!queue_.empty()) buffers_.Release(queue_.Pop(), dropped);
}

}  // namespace suvi
