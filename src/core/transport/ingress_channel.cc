// The sending side of IngressChannel. ingress_channel_recovery.cc handles what comes back, or fails
// to.
#include "core/transport/ingress_channel.h"

#include <utility>

namespace suvi {
namespace {

// An ECN-capable packet is marked after it has waited for this many round trips.
constexpr int kEcnRoundTrips = 4;
// For each list of one report. It bounds the cost of loading packets that the report skips.
constexpr size_t kMaxLoadedPacketCount = 48;
constexpr size_t kHintsPerLine = kCacheLineSize / sizeof(void*);

}  // namespace

IngressChannel::IngressChannel(const Environment& environment, ChannelKey key,
                               ChannelIdentity& identity, RackPath& path,
                               ClassSet& unsettled_classes)
    : context_(environment.context),
      router_(environment.router),
      ledger_(environment.ledger),
      drop_budget_(environment.drop_budget),
      reachable_rack_count_(environment.reachable_rack_count),
      port_backlogs_(environment.port_backlogs),
      sent_hints_(environment.sent_hints),
      accounts_(context_.config.host_ports.size()),
      identity_(identity),
      path_(path),
      class_path_(path.GetClassPath(key.traffic_class)),
      unsettled_classes_(unsettled_classes),
      destination_(key.host),
      traffic_class_(key.traffic_class),
      window_(context_.limits, class_path_.delay, context_.config.settings.congestion_control),
      loss_timer_(context_, class_path_.delay, class_path_.reorder_window),
      give_up_timer_(context_.limits, environment.stalls, context_.now),
      queue_(context_.limits.host_mtu, &environment.sender_pool) {}

void IngressChannel::PrefetchOldestPackets() const {
  if (sent_.empty()) return;
  PrefetchObject(*sent_.front());
  if (sent_.size() == 1) return;
  const auto prefetch_hints = [&](size_t distance) {
    PrefetchLine(&GetHint(identity_.next_sequence - distance));
    if (distance > kHintsPerLine / 2)
      PrefetchLine(&GetHint(identity_.next_sequence - distance + kHintsPerLine));
  };
  prefetch_hints(sent_.size());
  if (unreceived_.empty() || unreceived_.size() == sent_.size()) return;
  PrefetchObject(*unreceived_.front());
  prefetch_hints(unreceived_.size());
}

// HandleAck walks sent_ through the last resolved packet, and unreceived_ through the last run. It
// also reads the packet after each.
void IngressChannel::LoadReportedPackets(const Ack& ack) const {
  if (sent_.size() <= 1 || ack.kind != AckKind::kReport) return;
  uint64_t run_end = ack.cumulative;
  uint64_t resolved_end = run_end;
  for (const AckRun& run : std::span(ack.runs).first(ack.run_count)) {
    run_end += run.length;
    if (run.state == CopyState::kResolved) resolved_end = run_end;
  }
  // Returns the last sequence that it has covered.
  const auto load_packets = [&](uint64_t previous, uint64_t last) {
    last = std::min({last, identity_.next_sequence - 1, previous + kMaxLoadedPacketCount});
    for (uint64_t sequence = previous + 1; sequence <= last; ++sequence) {
      if (const Packet* packet = GetHint(sequence)) LoadBytes(packet, sizeof(Packet));
    }
    return last;
  };
  const uint64_t last = load_packets(GetBase(), resolved_end);
  if (!unreceived_.empty()) load_packets(std::max(last, unreceived_.front()->sequence), run_end);
}

void IngressChannel::Enqueue(Packet* packet) {
  if (queue_.empty()) requested_siblings_ = GetUnsettledSiblings();
  if (queue_.empty() && unreceived_.empty()) has_backlog_ = false;
  if (IsIdle()) {
    give_up_timer_.Reset(context_.now);
    window_.DeferPause();
    // The report ends a pause that remains, if the queue that caused it is gone.
    if (window_.GetSendTime() > context_.now + class_path_.delay.GetNominalRoundTrip())
      RequestAck();
  }
  packet->queue_time = context_.now;
  Account& account = accounts_[packet->source_port];
  AdmissionLedger::ChargeAccount(account, *packet);
  account.is_long |= account.size > SenderQueue::kBurstQuanta * context_.limits.host_mtu;
  if (const size_t size = GetMaxHeldSize(account))
    ledger_.Hold(packet->source_port, traffic_class_, account, is_stalled(), size);
  if (class_order_ == nullptr || class_order_->TryActivate(packet)) return PushPacket(packet);
  ++waiting_count_;
}

// Apart from an outage, the hold buffer takes what a long path needs beyond the ingress buffer.
size_t IngressChannel::GetMaxHeldSize(const Account& account) const {
  if (is_stalled() || (IsDraining() && !account.is_congested)) return SIZE_MAX;
  // A few racks that are short of CPU time must not stop the traffic to the others.
  if (class_path_.window.is_late() && !context_.overload.is_fabric_overloaded()) return SIZE_MAX;
  const SwitchLimits& limits = context_.limits;
  const double scale = class_path_.delay.GetBufferScale(limits);
  if (scale == 1) return 0;
  const size_t size = std::min(static_cast<size_t>(scale * limits.ingress_buffer_size),
                               limits.sequence_window * limits.host_mtu);
  return size - std::min(size, limits.ingress_buffer_size);
}

void IngressChannel::HoldPackets() {
  accounts_.ForEach([&](HostPortIndex port, Account& account) {
    ledger_.Hold(port, traffic_class_, account, is_stalled());
  });
}

TimePoint IngressChannel::GetSendTime() const {
  if ((queue_.empty() && !has_packets_to_resend_) || !give_up_timer_.CanSendToHost()) return kNever;
  if (GetAdvertisedIncarnation() == 0) return kNever;
  if (!has_packets_to_resend_ && !CanSendNewPacket()) return kNever;
  return has_packets_to_resend_ ? std::max(window_.GetSendTime(), loss_timer_.resend_time())
                                : window_.GetSendTime();
}

// See RackPath.
bool IngressChannel::NeedsAnswer() const {
  return context_.now >= path_.answer_deadline &&
         (path_.is_silent || router_.GetRouteStatus(destination_.rack) != RouteStatus::kTrusted);
}

bool IngressChannel::IsRackSilent() const {
  return NeedsAnswer() && !(context_.now < path_.late_answer_deadline &&
                            queue_.HasPacketQueuedBy(path_.answer_deadline));
}

// A slow switch may have a next hop only between answers, so one packet can use an answer late.
void IngressChannel::HandleBlockedSend() {
  if (!path_.is_trusted() && sent_.empty() && queue_.HasPacketQueuedBy(silence_time_))
    has_unused_answer_ = path_.has_unused_answer = true;
}

// A short flow must not wait until the egress port has served the channel's elephants, so a small
// account may use the channel's whole share of the egress buffer. The end of a long flow may not:
// all senders of an incast reach theirs together.
bool IngressChannel::HasGrant() const {
  const SwitchLimits& limits = context_.limits;
  return sent_count_ < grant_ ||
         (sent_count_ < static_cast<size_t>(reported_grant_ * limits.max_grant_scale) &&
          accounts_.HasAny(
              [](const Account& account) { return account.queued_count > 0 && !account.is_long; }));
}

bool IngressChannel::CanSendNewPacket() const {
  if (identity_.awaits_recall || GetUnsettledSiblings() != 0) return false;
  if (IsRackSilent()) {
    return has_unused_answer_ && queue_.HasPacketQueuedBy(path_.answer_deadline) && CanUseUplink();
  }
  if (sent_.empty()) return true;
  // If the egress ToR has restarted, more packets for the old target would be lost too.
  const Incarnation answered = path_.answered_incarnation;
  if (answered != 0 && answered != identity_.target) return false;
  return HasGrant() && identity_.next_sequence - GetBase() < context_.limits.sequence_window;
}

TimePoint IngressChannel::GetProbeTime() const {
  const bool waits_for_report =
      !sent_.empty() || waiting_count_ > 0 ||
      (!queue_.empty() &&
       (!give_up_timer_.CanSendToHost() || IsRackSilent() || GetUnsettledSiblings() != 0));
  return waits_for_report ? loss_timer_.probe_time() : kNever;
}

TimePoint IngressChannel::GetDeadline() const {
  if (!has_packets()) return kNever;
  const TimePoint send_time = GetSendTime();
  return std::min({loss_timer_.loss_time(), GetProbeTime(), give_up_timer_.check_time(),
                   send_time > context_.now ? send_time : kNever});
}

void IngressChannel::Send() {
  if (has_packets_to_resend_) {
    ResendLostPackets();
  } else {
    SendNewPacket();
  }
}

// A packet that was sent to one egress incarnation may have been delivered, so it must never reach
// another. So the target changes only while none is outstanding. The map can be stale, and decides
// only if no incarnation has answered.
void IngressChannel::UpdateTarget(Incarnation advertised) {
  if (!sent_.empty()) return;
  const bool has_changed = std::exchange(identity_.advertised, advertised) != advertised;
  if (path_.answered_incarnation != 0) {
    SetTarget(path_.answered_incarnation);
  } else if (has_changed) {
    SetTarget(advertised);
  }
}

// Nothing that one incarnation has reported applies to another.
void IngressChannel::SetTarget(Incarnation target) {
  const Incarnation old_target = std::exchange(identity_.target, target);
  if (old_target == target || old_target == 0) return;
  identity_.replaced_owner = 0;
  grant_ = reported_grant_ = context_.limits.sequence_window;
  egress_mtu_ = kMaxHostMtu;
  give_up_timer_.Reset(context_.now);
}

Packet* IngressChannel::PopNewPacket() {
  if (NeedsAnswer()) return queue_.ExtractPacketsQueuedBy(path_.answer_deadline, 1).front();
  return queue_.Pop();
}

void IngressChannel::SendNewPacket() {
  has_unused_answer_ = false;
  UpdateTarget(GetAdvertisedIncarnation());
  Packet* packet = PopNewPacket();
  newest_accept_time_ = std::max(newest_accept_time_, packet->queue_time);
  const TimePoint arrival_time = std::max(packet->queue_time, packet->ready_time);
  context_.waits.ReportIngressWait(WaitKind::kSourceLink, *packet, packet->queue_time,
                                   arrival_time);
  context_.waits.ReportIngressWait(WaitKind::kIngress, *packet, arrival_time, context_.now);
  --accounts_[packet->source_port].queued_count;
  // A second hash of every packet would cost more than the interval that it covers.
  if (context_.now - packet->queue_time > context_.limits.silence_timeout &&
      IsAltered(*context_.custody, *packet)) [[unlikely]] {
    return Release(packet, context_.counters.dropped[LossReason::kIngressCrash]);
  }
  AddSentPacket(packet, identity_.next_sequence++);
  CommitSequence(
      *context_.custody, *packet, identity_.target,
      context_.now - packet->queue_time > kEcnRoundTrips * class_path_.delay.GetNominalRoundTrip());
  Transmit(*packet);
  if (has_backlog_) ExtendBacklog();
  // Ingress has prefetched for the packets of this batch.
  const Packet* next = queue_.PredictNextPacket();
  if (next != nullptr && next->queue_time != context_.now) {
    next->PrefetchHeaderAndTrailer();
    PrefetchLine(context_.custody->slots().GetRecord(next->slot));
    router_.PrefetchRoute(destination_.rack, next->flow_hash);
  }
}

void IngressChannel::AddSentPacket(Packet* packet, uint64_t sequence) {
  const size_t bucket = packet->flow_hash % kFlowBucketCount;
  packet->sequence = sequence;
  const uint32_t distance =
      has_tail_[bucket] ? static_cast<uint32_t>(sequence) - tails_[bucket] : 0;
  packet->predecessor = std::max(distance != 0 ? sequence - distance : 0, last_fragment_);
  tails_[bucket] = static_cast<uint32_t>(sequence);
  has_tail_[bucket] = true;
  if (packet->is_fragment) last_fragment_ = packet->sequence;
  if (!sent_.empty()) GetHint(sequence) = packet;
  sent_.PushBack(packet);
  sent_count_ += packet->packet_count;
  unreceived_.PushBack(packet);
}

void IngressChannel::ResendLostPackets() {
  for (Packet* packet = unreceived_.front(); packet != nullptr && IsWithinGrant(*packet);
       packet = packet->next_unreceived) {
    ++thread_work_count.scanned_entries;
    if (!NeedsTransmission(*packet)) continue;
    if (!CanResend()) return;
    // An earlier copy may have arrived, and one `base` gives up all sent packets.
    if (IsAltered(*context_.custody, *packet)) [[unlikely]] {
      MarkUnsettled();
      GiveUpSentPackets(LossReason::kIngressCrash);
      return RequestAck();
    }
    if (FindDividedRun(*packet) == nullptr) packet->is_retransmitted = true;
    if (packet->send_state == SendState::kLost) {
      context_.waits.ReportIngressWait(WaitKind::kRetransmission, *packet, packet->state_time,
                                       context_.now);
    }
    Transmit(*packet);
    if (NeedsTransmission(*packet)) return;
  }
  has_packets_to_resend_ = false;
}

DataHeader IngressChannel::MakeHeader() const {
  return {.host_port = destination_.port,
          .traffic_class = traffic_class_,
          .is_backlog = IsBacklog(),
          .ingress_incarnation = context_.incarnation,
          .egress_incarnation = identity_.target,
          .timestamp = context_.GetChannelTimestamp(),
          .sequence = GetBase(),
          .base = GetBase(),
          .replaced_owner = identity_.replaced_owner};
}

void IngressChannel::RecordTransmission(Packet& packet, size_t size) {
  packet.send_state = SendState::kInFlight;
  packet.state_time = last_send_time_ = context_.now;
  turn_size_ += size;
  loss_timer_.RestartProbeTimer();
  is_request_deferred_ = false;
  window_.RecordSent(size, context_.now, class_path_.delay.round_trip());
}

void IngressChannel::Transmit(Packet& packet) {
  if (packet.packet_count > 1 && TryTransmitParts(packet)) return;
  // The egress ToR has accepted no copy and never will, so a placeholder takes the sequence.
  if (packet.largest_packet_size() > egress_mtu_) CommitPlaceholder(*context_.custody, packet);
  class_path_.window.RecordSent(context_.now);
  RecordTransmission(packet, packet.ip_size);
  // The previous copy has not left this switch yet, and stands in for a new one.
  if (packet.reference_count > 1) return;
  if (packet.is_retransmitted) path_.run_limit.RecordLoss();
  ++packet.reference_count;
  SendCopy(packet, &packet, std::nullopt, packet.is_retransmitted);
}

void IngressChannel::SendCopy(const Packet& packet, Packet* copy, std::optional<RunPart> part,
                              bool is_retransmission) {
  DataHeader header = MakeHeader();
  header.flow_hash = packet.flow_hash;
  header.sequence = packet.sequence;
  header.predecessor = packet.predecessor;
  header.is_fragment = packet.is_fragment;
  header.part = part;
  if (copy->ip_size > 0) header.packet_count = copy->packet_count;
  copy->SetOutputWithHeader(PrependDataHeader(destination_.rack, header, copy->ip_packet()));
  if (is_retransmission) {
    context_.counters.retransmitted.Add(copy->packet_count);
    context_.counters.retransmitted_bytes.Add(copy->ip_size);
    if (is_remote())
      context_.counters.links[packet.hop.port].tx_retransmitted_packets.Add(copy->packet_count);
  }
  router_.SendData(copy, class_path_.delay.GetTiming(), is_retransmission);
}

void IngressChannel::RequestAck() {
  const Incarnation advertised = router_.GetIncarnation(destination_.rack);
  if (advertised == 0) return;
  last_send_time_ = context_.now;
  is_request_deferred_ = false;
  UpdateTarget(advertised);
  DataHeader header = MakeHeader();
  header.is_ack_request = true;
  // After a brief absence, it costs less to resend only the discarded copies.
  const bool has_discarded_copies =
      !give_up_timer_.is_host_connected() && is_stalled() && !unreceived_.empty();
  header.is_recall = (identity_.is_recalling && !sent_.empty()) || has_discarded_copies;
  if (header.is_recall) header.sequence = sent_.back()->sequence;
  Packet* request = context_.pool.Allocate(Packet::kHeadroom + kMaxVisitedSize);
  request->SetOutputWithHeader(PrependDataHeader(destination_.rack, header, request->ip_packet()));
  router_.SendControl(request);
}

}  // namespace suvi
