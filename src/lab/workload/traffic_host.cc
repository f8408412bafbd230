#include "lab/workload/traffic_host.h"

#include "base/packet_digest.h"
#include "base/prefetch.h"
#include "base/serialization_clock.h"
#include "core/wire/ip_packet.h"
#include "lab/workload/flow_receiver.h"
#include "lab/workload/flow_sender.h"
#include "lab/workload/load_meter.h"

namespace suvi {

// Owns the host link: ARP goes first, then the class that ClassScheduler selects, and in it notices
// before the sender's frames, all paced at the link's rate. Times count from the start of the run.
class TrafficHost::Implementation {
 public:
  Implementation(TrafficContext& context, HostIndex index)
      : context_(context),
        index_(index),
        link_rate_(GetHostLinkRate(context.topology, index)),
        lead_time_(std::max(
            context.options.lead_batch_count * context.topology.settings.batch_interval.value(),
            link_rate_.GetTransferTime(context.options.lead_size) + kMinLeadTime)),
        bucket_arrivals_(context.records.bucket_arrivals[context.codec.GetRack(index)]),
        notices_(context.codec, index),
        sender_(context, index, notices_),
        receiver_(context, index, notices_) {
    const HostPlacement& placement = context.placement;
    if (context.tracker.has_peers() &&
        std::ranges::binary_search(placement.active_hosts[placement.local_machine], index)) {
      next_poll_time_ = context.query_interval;
    }
  }

  [[nodiscard]] TimePoint start_time() const { return context_.options.start_time; }
  [[nodiscard]] const HostTotals& totals() const { return totals_; }

  void SetConnected(Duration now, bool is_connected) {
    if (is_connected == std::exchange(is_connected_, is_connected)) return;
    must_announce_ = is_connected;
    if (is_connected) {
      MarkWritable(kAllClasses);
      has_received_frame_ = false;
    } else {
      const std::scoped_lock lock(context_.port_failure_mutex);
      context_.records.port_failures.push_back({now, index_, has_received_frame_});
    }
  }

  void PrefetchState() const {
    PrefetchObject(*this);
    PrefetchObject(context_.records.host_loads[index_]);
    sender_.PrefetchQueues();
  }

  void PrefetchDueFlows(Duration now) const {
    sender_.PrefetchDueFlows(now);
    const HostLoad& load = context_.records.host_loads[index_];
    for (const ByteSeries* series : {&load.sent, &load.received}) {
      if (!series->bytes.empty()) PrefetchObject(series->bytes.back());
    }
  }

  void PrefetchReceivedFlow(Bytes frame) const {
    if (frame.size() < kFrameHeaderBytes) return;
    PrefetchLine(&bucket_arrivals_[GetFlowBucket(&frame[kEthernetHeaderSize])]);
    if (const std::optional<FlowIndex> flow = context_.codec.PeekFlow(frame)) {
      PrefetchObject(context_.flows[*flow]);
      PrefetchObject(context_.receive_states[*flow]);
    }
  }

  void HandleFrame(Duration now, Bytes frame) {
    has_received_frame_ = true;
    const ReceivedFrame parsed = context_.codec.Parse(index_, frame);
    if (const auto* packet = std::get_if<DataPacket>(&parsed)) {
      CountArrival(frame);
      receiver_.HandleData(*packet, now);
      if (context_.tracker.has_peers()) ReportProgress(*packet, now);
    } else if (const auto* notice = std::get_if<Notice>(&parsed)) {
      CountArrival(frame);
      ++totals_.received_notices;
      HandleNotice(*notice, now);
    } else if (const auto* request = std::get_if<ArpRequest>(&parsed)) {
      arp_request_ = *request;
    } else if (std::get<UnusableFrame>(parsed) == UnusableFrame::kForeign) {
      ++totals_.foreign_packets;
    } else if (std::get<UnusableFrame>(parsed) == UnusableFrame::kCorrupted) {
      ++totals_.received_packets;
      ++totals_.corrupted_packets;
    }
  }

  void HandleTimers(Duration now) {
    const bool was_idle = sender_.ready_classes() == 0;
    sender_.ActivateFlows(now);
    // An idle link earns no credit, not even since a flow was due: the ToR serializes a frame
    // from when it reads it, so the excess would stay queued there for as long as the flow lasts.
    if (was_idle && sender_.ready_classes() != 0) link_clock_.AdvanceTo(TimePoint(now));
    VisitClasses(sender_.ready_classes() & ~blocked_classes_,
                 [&](TrafficClass index) { blocked_times_[index] = now; });
    blocked_classes_ |= sender_.ready_classes();
    sender_.HandleOverdueFlows(now);
    if (now >= next_poll_time_) {
      const int64_t round_index = now / context_.query_interval;
      context_.tracker.PollMachines(index_, round_index, now, notices_);
      next_poll_time_ = (round_index + 1) * context_.query_interval;
    }
    if (now < GetAbandonTime()) return;
    held_time_ =
        context_.custody.GetHeldTime(index_, std::nullopt, now - context_.tracker.silence_timeout())
            .value_or(Duration::zero());
    VisitClasses(GetBlockedReadyClasses(), [&](TrafficClass index) {
      if (now < GetAbandonTime(index)) return;
      dead_classes_ |= GetClassBit(index);
      sender_.AbandonReadyFlows(index, now);
    });
  }

  std::optional<TrafficClass> SelectClass(Duration now, ClassSet writable) {
    if (!is_connected_) return std::nullopt;
    MarkWritable(writable);
    candidates_ = GetWaitingClasses() & writable;
    if (candidates_ == 0 || now < GetSendTime()) return std::nullopt;
    return IsArpNext() ? kDefaultClass : scheduler_.Select(candidates_);
  }

  size_t WriteFrame(Duration now, MutableBytes buffer) {
    size_t frame_size = 0;
    if (IsArpNext()) {
      must_announce_ = false;
      frame_size =
          context_.codec.WriteArp(index_, std::exchange(arp_request_, std::nullopt), buffer);
    } else {
      const TrafficClass traffic_class = scheduler_.Select(candidates_);
      frame_size = WritePacket(traffic_class, now, buffer);
      scheduler_.Charge(traffic_class, frame_size, candidates_,
                        context_.topology.classes.minimum_shares);
    }
    link_clock_.AdvanceTo(TimePoint(now - lead_time_));
    link_clock_.Append(link_rate_.GetExactTransferTime(static_cast<double>(frame_size)));
    return frame_size;
  }

  [[nodiscard]] Duration GetDeadline(ClassSet writable) const {
    if (!is_connected_) writable = 0;
    Duration deadline = std::min({sender_.GetDeadline(), next_poll_time_, GetAbandonTime()});
    if ((GetWaitingClasses() & writable) != 0) deadline = std::min(deadline, GetSendTime());
    // HandleTimers has yet to note that a class is blocked.
    if ((sender_.ready_classes() & ~writable & ~blocked_classes_) != 0) {
      deadline = std::min(deadline, GetLinkFreeTime() + context_.query_interval);
    }
    return deadline;
  }

  [[nodiscard]] ClassSet separate_classes() const { return context_.separate_classes; }

 private:
  static constexpr int kReportsPerSilenceTimeout = 4;
  // Times are rounded to whole nanoseconds, so a frame must be at the ToR this early to follow the
  // previous one without a gap.
  static constexpr Duration kMinLeadTime{2};

  void CountArrival(Bytes frame) {
    ++totals_.received_packets;
    const uint8_t* packet = &frame[kEthernetHeaderSize];
    bucket_arrivals_[GetFlowBucket(packet)] += GetPacketWeight(packet);
  }

  [[nodiscard]] ClassSet GetWaitingClasses() const {
    return notices_.waiting() | sender_.ready_classes() | sender_.request_classes() |
           (HasArp() ? GetClassBit(kDefaultClass) : 0);
  }
  [[nodiscard]] bool HasArp() const { return must_announce_ || arp_request_; }
  [[nodiscard]] bool IsArpNext() const {
    return HasArp() && (candidates_ & GetClassBit(kDefaultClass)) != 0;
  }

  void MarkWritable(ClassSet classes) {
    blocked_classes_ &= ~classes;
    dead_classes_ &= ~classes;
  }
  [[nodiscard]] ClassSet GetBlockedReadyClasses() const {
    return sender_.ready_classes() & blocked_classes_;
  }

  [[nodiscard]] Duration GetLinkFreeTime() const {
    return link_clock_.end_time().time_since_epoch();
  }
  // The ToR reads once per batch interval, so the host runs that far ahead of its link.
  [[nodiscard]] Duration GetSendTime() const { return GetLinkFreeTime() - lead_time_; }

  // A connected port that takes nothing may be backpressure, as long as any data still arrives or
  // its ToR holds packets.
  [[nodiscard]] Duration GetAbandonTime(TrafficClass traffic_class) const {
    const Duration blocked_time = blocked_times_[traffic_class];
    const Duration last_progress_time =
        is_connected_ && (dead_classes_ & GetClassBit(traffic_class)) == 0
            ? context_.tracker.ExtendByCustody(
                  std::max(blocked_time, context_.last_delivery_time.Get()), held_time_)
            : blocked_time;
    return last_progress_time + context_.tracker.silence_timeout();
  }
  [[nodiscard]] Duration GetAbandonTime() const {
    Duration time = Duration::max();
    VisitClasses(GetBlockedReadyClasses(),
                 [&](TrafficClass index) { time = std::min(time, GetAbandonTime(index)); });
    return time;
  }

  size_t WritePacket(TrafficClass traffic_class, Duration now, MutableBytes buffer) {
    ++totals_.sent_packets;
    const std::optional<Notice> notice = notices_.HasWaiting(traffic_class)
                                             ? notices_.Pop(traffic_class)
                                             : sender_.PollRequest(traffic_class, now);
    if (!notice) return sender_.WriteFrame(traffic_class, now, buffer);
    ++totals_.sent_notices;
    if (notice->kind >= NoticeKind::kEvent) {
      context_.records.notified_racks[context_.codec.GetRack(index_)].insert(
          context_.codec.GetRack(notice->peer));
    }
    return context_.codec.WriteNotice(index_, *notice, buffer);
  }

  // Senders and notices wait behind a backlog for any time, and only its receiver sees that it
  // moves.
  void ReportProgress(const DataPacket& packet, Duration now) {
    const HostIndex source = context_.flows[packet.flow].source;
    context_.tracker.RecordArrival(source, now);
    if (packet.send_time_us) {
      const auto delay_us =
          static_cast<int32_t>(now / std::chrono::microseconds(1) - *packet.send_time_us);
      // Both times are rounded down.
      const Duration delay = std::chrono::microseconds(delay_us) + std::chrono::microseconds(1);
      auto& min_delay = context_.min_delays[context_.placement.host_machines[source]];
      if (packet.is_intact && delay < min_delay.Get()) min_delay.Set(delay);
      if (std::chrono::microseconds(delay_us) >= context_.query_interval) last_delay_time_ = now;
    } else if (packet.sequence + 1 < context_.flows[packet.flow].GetPacketCount()) {
      last_delay_time_ = now;  // No packet of this flow is long enough to show its delay.
    }
    if (now < next_report_time_ || now - context_.tracker.silence_timeout() > last_delay_time_)
      return;
    next_report_time_ = now + context_.tracker.silence_timeout() / kReportsPerSilenceTimeout;
    context_.tracker.ReportBacklog(now, notices_);
  }

  void HandleNotice(const Notice& notice, Duration now) {
    if (context_.tracker.has_peers()) context_.tracker.RecordArrival(notice.peer, now);
    switch (notice.kind) {
      case NoticeKind::kQuery:
        last_delay_time_ = now;
        receiver_.AnswerQuery(notice.subject);
        break;
      case NoticeKind::kPing:
        notices_.Add({NoticeKind::kPong, notice.peer});
        break;
      case NoticeKind::kCompleted:
      case NoticeKind::kIncomplete:
      case NoticeKind::kPong:
        sender_.HandleNotice(notice, now);
        break;
      case NoticeKind::kBacklog:
        context_.last_delivery_time.Set(now);
        context_.shared_states[notice.peer].last_delivery_time.Set(now);
        [[fallthrough]];
      case NoticeKind::kEvent:
      case NoticeKind::kPoll:
      case NoticeKind::kPollReply:
        context_.tracker.HandleNotice(notice, now, notices_);
        break;
    }
  }

  TrafficContext& context_;
  const HostIndex index_;
  const Rate link_rate_;
  const Duration lead_time_;
  BucketCounts& bucket_arrivals_;
  NoticeQueue notices_;
  FlowSender sender_;
  FlowReceiver receiver_;
  ClassScheduler scheduler_;
  HostTotals totals_;

  bool is_connected_ = false;
  bool must_announce_ = false;
  // On the present connection.
  bool has_received_frame_ = false;
  // Those that have had a ready flow and have not been writable, since their `blocked_times_`.
  ClassSet blocked_classes_ = 0;
  // Those whose flows were abandoned, until they are writable.
  ClassSet dead_classes_ = 0;
  // Among which SelectClass has last chosen.
  ClassSet candidates_ = 0;
  std::optional<ArpRequest> arp_request_;
  // When the frames written so far will have crossed the link. Hosts connect before time zero.
  SerializationClock link_clock_{TimePoint(Duration::min() / 2)};
  PerClass<Duration> blocked_times_ = {};
  Duration next_poll_time_ = Duration::max();
  // When a late packet or a query last showed that data waits for this host.
  Duration last_delay_time_ = Duration::min();
  Duration next_report_time_{};
  // CustodyReader::GetHeldTime of the port, when the abandon time last passed.
  Duration held_time_{};
};

TrafficHost::TrafficHost(TrafficContext& context, HostIndex index)
    : implementation_(std::make_unique<Implementation>(context, index)) {}

TrafficHost::~TrafficHost() = default;

void TrafficHost::SetConnected(TimePoint now, bool is_connected) {
  implementation_->SetConnected(now - implementation_->start_time(), is_connected);
}

void TrafficHost::PrefetchState() const { implementation_->PrefetchState(); }

void TrafficHost::PrefetchDueFlows(TimePoint now) const {
  implementation_->PrefetchDueFlows(now - implementation_->start_time());
}

void TrafficHost::PrefetchReceivedFlow(Bytes frame) const {
  implementation_->PrefetchReceivedFlow(frame);
}

void TrafficHost::HandleFrame(TimePoint now, Bytes frame) {
  implementation_->HandleFrame(now - implementation_->start_time(), frame);
}

void TrafficHost::HandleTimers(TimePoint now) {
  implementation_->HandleTimers(now - implementation_->start_time());
}

std::optional<TrafficClass> TrafficHost::SelectClass(TimePoint now, ClassSet writable) {
  return implementation_->SelectClass(now - implementation_->start_time(), writable);
}

size_t TrafficHost::WriteFrame(TimePoint now, MutableBytes buffer) {
  return implementation_->WriteFrame(now - implementation_->start_time(), buffer);
}

ClassSet TrafficHost::GetSeparateClasses() const { return implementation_->separate_classes(); }

TimePoint TrafficHost::GetDeadline(ClassSet writable) const {
  const Duration deadline = implementation_->GetDeadline(writable);
  return deadline == Duration::max() ? kNever : implementation_->start_time() + deadline;
}

const HostTotals& TrafficHost::totals() const { return implementation_->totals(); }

}  // namespace suvi
