#include "lab/workload/flow_sender.h"

#include <bit>

#include "base/prefetch.h"

namespace suvi {
namespace {

// Queries back off exponentially, up to this many query intervals.
constexpr uint32_t kMaxQueryBackoff = 8;
// To one destination in a query interval. Flows that wait in a backlog would otherwise multiply it.
constexpr uint32_t kMaxQueryCount = 4;
constexpr uint32_t kDataFramesPerRequest = 4;

}  // namespace

FlowSender::FlowSender(TrafficContext& context, HostIndex host, NoticeQueue& notices)
    : context_(context),
      host_(host),
      shared_state_(context.shared_states[host]),
      notices_(notices),
      requests_(context.codec, host) {
  const std::vector<FlowIndex> flows = std::move(context.independent_flows[host]);
  start_times_.reserve(flows.size());
  timers_.Reserve(flows.size());
  for (const FlowIndex flow : flows) start_times_.emplace_back(context.flows[flow].start, flow);
  std::ranges::sort(start_times_, std::greater<>());
}

void FlowSender::TakeReleasedFlows() {
  const std::scoped_lock lock(shared_state_.mutex);
  for (const FlowIndex flow : shared_state_.released_flows) {
    timers_.Push({GetRecord(flow).scheduled_start, flow});
  }
  shared_state_.released_flows.clear();
  shared_state_.has_released_flows = false;
}

void FlowSender::ActivateFlows(Duration now) {
  if (shared_state_.has_released_flows) TakeReleasedFlows();
  const auto activate_flow = [&](const Timer& timer) {
    PrefetchObject(context_.flows[timer.second]);
    SenderRecord& record = GetRecord(timer.second);
    record.state = FlowState::kStarted;
    ready_flows_.Push(record.traffic_class, timer.second);
  };
  for (; !start_times_.empty() && start_times_.back().first <= now; start_times_.pop_back()) {
    GetRecord(start_times_.back().second).scheduled_start = start_times_.back().first;
    activate_flow(start_times_.back());
  }
  for (; timers_.GetEarliest().first <= now; timers_.Pop()) activate_flow(timers_.GetEarliest());
}

size_t FlowSender::WriteFrame(TrafficClass traffic_class, Duration now, MutableBytes buffer) {
  const FlowIndex flow = ready_flows_.Pop(traffic_class);
  const Flow& row = context_.flows[flow];
  SenderRecord& record = GetRecord(flow);
  const size_t frame_size = context_.codec.WriteData(flow, record.sent_packets,
                                                     now / std::chrono::microseconds(1), buffer);
  context_.GetLoadBin(context_.codec.GetRack(host_), now).sent_bytes += frame_size;
  context_.records.host_loads[host_].sent.AddBytes(now, frame_size);
  if (record.sent_packets++ == 0) record.first_send = now;
  record.last_send = write_time_ = now;
  if (data_credits_[traffic_class] > 0) --data_credits_[traffic_class];

  if (uint64_t{record.sent_packets} * row.packet_bytes >= row.size_bytes) {
    awaited_outcomes_.push_back({now + context_.query_interval, flow, 0});
  } else if (const Duration due = record.scheduled_start + row.GetSendOffset(record.sent_packets);
             due > now) {
    timers_.Push({due, flow});
  } else if (record.sent_packets % context_.options.turn_packet_count != 0) {
    ready_flows_.PushFront(traffic_class, flow);
  } else {
    ready_flows_.Push(traffic_class, flow);
  }
  return frame_size;
}

void FlowSender::HandleOverdueFlows(Duration now) {
  while (!awaited_outcomes_.empty() && awaited_outcomes_.front().deadline <= now) {
    const auto [deadline, flow, timeout_count] = awaited_outcomes_.front();
    awaited_outcomes_.pop_front();
    if (CheckLiveness(flow, now)) {
      const uint32_t attempt = timeout_count + 1;
      const bool is_query_due = std::has_single_bit(attempt) || attempt % kMaxQueryBackoff == 0;
      const bool is_deferred = is_query_due && !TrySendQuery(flow, now);
      awaited_outcomes_.push_back(
          {now + context_.query_interval, flow, is_deferred ? timeout_count : attempt});
    } else {
      EndFlow(flow, FlowState::kIncomplete, now);
    }
    DiscardEndedOutcomes();
  }
}

bool FlowSender::MayBeHeld(HostIndex destination, Duration send_time) const {
  return context_.custody.MayHoldPackets(host_, destination, send_time) ||
         context_.custody.MayHoldPackets(destination, host_, Duration::min());
}

bool FlowSender::TrySendQuery(FlowIndex flow, Duration now) {
  const HostIndex destination = context_.flows[flow].destination;
  if (MayBeHeld(destination, GetRecord(flow).last_send)) return false;
  Liveness& liveness = destinations_[destination];
  if ((now >= liveness.next_query_time && liveness.queued_query_count == 0) ||
      now < liveness.unlimited_query_time) {
    liveness.query_credit = kMaxQueryCount;
    liveness.next_query_time = now + context_.query_interval;
  }
  if (liveness.query_credit == 0) return false;
  --liveness.query_credit;
  ++liveness.queued_query_count;
  requests_.Add({NoticeKind::kQuery, destination, flow});
  return true;
}

bool FlowSender::CheckLiveness(FlowIndex flow, Duration now) {
  const HostIndex destination = context_.flows[flow].destination;
  Liveness& liveness = destinations_[destination];
  // In a large incast even a ping takes long, so deliveries at a local destination count too.
  const HostSharedState& destination_state = context_.shared_states[destination];
  const Duration progress_time = std::max({GetRecord(flow).last_send, liveness.last_notice_time,
                                           destination_state.last_delivery_time.Get()});
  const Duration silence_timeout = context_.tracker.silence_timeout();
  const auto get_held_time = [&](HostIndex sender, HostIndex receiver) {
    return context_.custody.GetHeldTime(sender, receiver, now - silence_timeout)
        .value_or(Duration::zero());
  };
  const Duration held_time =
      std::max(get_held_time(host_, destination), get_held_time(destination, host_));
  // The time that the first ping waits for a port that takes other frames is no silence either.
  const bool is_first_ping_queued =
      liveness.has_queued_ping && liveness.first_ping_time == Duration::zero();
  const Duration ping_time = is_first_ping_queued ? write_time_ : liveness.first_ping_time;
  const Duration wait_end_time = std::max(held_time, ping_time - context_.query_interval);
  if (now - context_.tracker.ExtendByCustody(progress_time, wait_end_time) >= silence_timeout) {
    return false;
  }
  if (held_time > Duration::zero() && MayBeHeld(destination, Duration::min())) return true;
  if (now - std::max(progress_time, liveness.last_ping_time) >= context_.query_interval &&
      !liveness.has_queued_ping) {
    liveness.has_queued_ping = true;
    liveness.last_ping_time = now;
    requests_.Add({NoticeKind::kPing, destination});
  }
  return true;
}

void FlowSender::HandleNotice(const Notice& notice, Duration now) {
  if (const auto entry = destinations_.find(notice.peer); entry != destinations_.end()) {
    entry->second.last_notice_time = now;
    entry->second.first_ping_time = {};
  }
  const FlowIndex flow = notice.subject;
  if (notice.kind == NoticeKind::kPong || flow >= context_.flows.size() ||
      context_.flows[flow].source != host_ ||
      GetRecord(flow).sent_packets != context_.flows[flow].GetPacketCount()) {
    return;
  }
  SenderRecord& record = GetRecord(flow);
  const FlowOutcome outcome(notice.value);
  if (outcome.is_answer() && record.state == FlowState::kStarted) {
    destinations_[notice.peer].unlimited_query_time = now + 2 * context_.query_interval;
  }
  if (notice.kind == NoticeKind::kIncomplete) {
    const std::scoped_lock lock(context_.gap_mutex);
    context_.records.loss_notice_times.try_emplace(flow, now);
  } else if (record.state != FlowState::kCompleted) {
    // The destination can have another clock.
    record.delivery = std::clamp(outcome.GetDeliveryTime(now), record.last_send, now);
  }
  EndFlow(flow,
          notice.kind == NoticeKind::kCompleted ? FlowState::kCompleted : FlowState::kIncomplete,
          now);
  DiscardEndedOutcomes();
}

std::optional<Notice> FlowSender::PollRequest(TrafficClass traffic_class, Duration now) {
  if (!requests_.HasWaiting(traffic_class) ||
      (ready_flows_.HasWaiting(traffic_class) && data_credits_[traffic_class] > 0)) {
    return std::nullopt;
  }
  const Notice request = requests_.Pop(traffic_class);
  data_credits_[traffic_class] = kDataFramesPerRequest;
  write_time_ = now;
  Liveness& liveness = destinations_[request.peer];
  if (request.kind == NoticeKind::kQuery) {
    --liveness.queued_query_count;
  } else {
    liveness.has_queued_ping = false;
    if (liveness.first_ping_time == Duration::zero()) liveness.first_ping_time = now;
  }
  return request;
}

void FlowSender::EndFlow(FlowIndex flow, FlowState state, Duration now) {
  SenderRecord& record = GetRecord(flow);
  if (record.state == FlowState::kCompleted || record.state == state) return;
  const FlowState previous_state = std::exchange(record.state, state);
  if (state == FlowState::kCompleted) {
    record.finish = now;
    shared_state_.completed_count.Add();
  } else {
    shared_state_.incomplete_count.Add();
  }
  if (previous_state == FlowState::kIncomplete) {
    // The notice came after the timeout.
    shared_state_.incomplete_count.Set(shared_state_.incomplete_count.Get() - 1);
    context_.tracker.RecordLateCompletion(flow);
  } else {
    context_.tracker.EndFlow(flow, now, notices_);
  }
}

void FlowSender::DiscardEndedOutcomes() {
  while (!awaited_outcomes_.empty() &&
         GetRecord(awaited_outcomes_.front().flow).state != FlowState::kStarted) {
    awaited_outcomes_.pop_front();
  }
}

void FlowSender::AbandonReadyFlows(TrafficClass traffic_class, Duration now) {
  while (ready_flows_.HasWaiting(traffic_class)) {
    EndFlow(ready_flows_.Pop(traffic_class), FlowState::kIncomplete, now);
  }
}

Duration FlowSender::GetDeadline() const {
  if (shared_state_.has_released_flows) return Duration::zero();
  Duration deadline = timers_.GetEarliest().first;
  if (!start_times_.empty()) deadline = std::min(deadline, start_times_.back().first);
  if (!awaited_outcomes_.empty()) deadline = std::min(deadline, awaited_outcomes_.front().deadline);
  return deadline;
}

void FlowSender::PrefetchQueues() const {
  PrefetchObject(shared_state_);
  if (!start_times_.empty()) PrefetchObject(start_times_.back());
  timers_.Prefetch();
  if (!awaited_outcomes_.empty()) PrefetchObject(awaited_outcomes_.front());
}

void FlowSender::PrefetchDueFlows(Duration now) const {
  const auto prefetch_flow = [&](const Timer& timer) {
    if (timer.first > now) return;
    PrefetchObject(context_.flows[timer.second]);
    PrefetchObject(GetRecord(timer.second));
  };
  std::ranges::for_each(std::span(start_times_).last(std::min<size_t>(start_times_.size(), 2)),
                        prefetch_flow);
  timers_.VisitEarlyTimers(prefetch_flow);
}

}  // namespace suvi
