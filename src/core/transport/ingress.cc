#include "core/transport/ingress.h"

#include <cmath>

#include "core/transport/fragment_flow_table.h"

namespace suvi {
namespace {

// A batch drops one packet for each such part of a probe period, and a drop takes about a fifth.
constexpr Duration kDropInterval = std::chrono::microseconds(1);
// Spreads the requests that follow an outage of all uplinks.
constexpr size_t kPolledRacksPerPeriod = 4;

}  // namespace

Ingress::Ingress(SwitchContext& context, RecordRouter& router)
    : context_(context),
      router_(router),
      ledger_(context),
      destinations_(context.config.addresses.host_count()),
      unsettled_classes_(destinations_.size()),
      channels_(destinations_.size() * kTrafficClassCount) {
  paths_.reserve(context.config.addresses.rack_count());
  while (paths_.size() < context.config.addresses.rack_count())
    paths_.emplace_back(context.limits, common_window_, common_reorder_windows_);
  QuiesceMovingRacks();
  // An earlier process may have paused a port that has other flows.
  for (size_t port = 0; context.custody->is_recovered() && port < context.config.host_ports.size();
       ++port) {
    RequestSpace(port);
  }
}

bool Ingress::HasCapacity(HostPortIndex source_port, ChannelKey key) {
  EnqueueAcceptedPackets();
  IngressChannel* channel = GetDestination(key).channel;
  return channel == nullptr ? ledger_.HasCapacity(source_port, key.traffic_class)
                            : ledger_.HasCapacity(source_port, key.traffic_class,
                                                  channel->accounts().GetCopy(source_port));
}

double Ingress::GetWindowSize(ChannelKey key) {
  const auto& [identity, channel] = GetDestination(key);
  if (channel != nullptr) return channel->window_size();
  if (!identity.has_history) return HUGE_VAL;
  const SavedWindow& window = GetHistory(key).window;
  return context_.now < window.expiry_time ? window.size : HUGE_VAL;
}

void Ingress::AcceptPacket(HostPortIndex source_port, IpPacket ip_packet, uint32_t flow_hash,
                           HostLocation destination, TrafficClass traffic_class,
                           size_t packet_count) {
  const size_t size = GetTotalPacketSize(ip_packet, packet_count);
  const Slot slot = context_.custody->AllocatePacketSlot(size);
  Packet* packet = context_.pool.AttachSlot(slot, size);
  std::memcpy(packet->ip_packet(), ip_packet.bytes().data(), size);
  // The stores above would compete with it for the core's outstanding misses.
  context_.custody->PrefetchNextSlot(slot.size_class, size);
  ForEachIpHeader(packet->ip_packet(), size, packet_count, DecrementTtl);
  FragmentFlowTable fragment_flows(context_.counters.fragments);
  bool is_pinned = false;
  if (ip_packet.is_fragment()) {
    const FragmentFlowTable::Flow flow = fragment_flows.AddFragment(ip_packet, destination);
    flow_hash = flow.hash;
    is_pinned = flow.destination != destination && CanFinishDatagram(flow.destination);
    if (is_pinned) destination = flow.destination;
  }
  packet->flow_hash = flow_hash;
  packet->is_fragment = ip_packet.is_fragment();
  packet->packet_count = packet_count;
  packet->source_port = source_port;
  packet->destination = destination;
  packet->traffic_class = traffic_class;
  packet->sender = context_.config.addresses.GetHostIndex({context_.config.id, source_port});
  CommitAcceptance(*context_.custody, *packet, is_pinned);
  if (packet->is_fragment) fragment_flows.FinishFragment(ip_packet);
  ledger_.ChargePort(*packet);
  CacheDigest(*packet);
  const size_t flow_index = flow_hash % accepted_flows_.size();
  AcceptedPacket& accepted = accepted_.emplace_back();
  accepted.packet = packet;
  accepted.key = {destination, traffic_class};
  accepted.needs_prefetch = !accepted_flows_[flow_index];
  accepted_flows_[flow_index] = true;
}

IngressChannel& Ingress::CreateChannel(ChannelKey key) {
  auto& [identity, channel] = GetDestination(key);
  identity.next_sequence = std::max(identity.next_sequence, first_sequence_);
  ++paths_[key.host.rack].channel_count;
  channel = channels_.Create(
      IngressChannel::Environment{context_, router_, ledger_, sender_pool_, drop_budget_,
                                  reachable_rack_count_, stalls_, port_backlogs_, sent_hints_},
      key, identity, paths_[key.host.rack], unsettled_classes_[GetHostIndex(key.host)]);
  if (identity.has_history) channel->RestoreHistory(GetHistory(key));
  TrackClassOrder(*channel);
  channels_.PrefetchNextSlot(IngressChannel::GetFootprint());
  return *channel;
}

void Ingress::DestroyChannel(IngressChannel& channel) {
  Destination& destination = GetDestination(channel.key());
  const ChannelHistory history = channel.SaveHistory();
  destination.identity.has_history =
      context_.now < std::max(history.window.expiry_time, history.hold_end_time);
  if (destination.identity.has_history) GetHistory(channel.key()) = history;
  destination.channel = nullptr;
  timer_deadlines_.SetDeadline(channels_.GetIndex(&channel), kNever);
  if (channel.class_order() != nullptr) ReleaseClassOrder(channel.destination());
  --paths_[channel.destination().rack].channel_count;
  channels_.Destroy(&channel);
}

void Ingress::DestroyIdleChannels() {
  for (const ChannelKey key : idle_keys_) {
    IngressChannel* channel = GetDestination(key).channel;
    if (channel != nullptr && channel->IsIdle() && !channel->is_scheduled) DestroyChannel(*channel);
  }
  idle_keys_.clear();
}

void Ingress::EnqueueAcceptedPackets() {
  RunPipeline(
      accepted_,
      [&](const AcceptedPacket& accepted) {
        PrefetchObject(*accepted.packet);
        if (accepted.needs_prefetch) PrefetchDestination(accepted.key);
      },
      [&](const AcceptedPacket& accepted) {
        // Reading the other hosts' frames has evicted these.
        accepted.packet->PrefetchHeaderAndTrailer();
        PrefetchLine(context_.custody->slots().GetRecord(accepted.packet->slot));
        if (!accepted.needs_prefetch) return;
        PrefetchChannel(accepted.key);
        router_.PrefetchRoute(accepted.key.host.rack, accepted.packet->flow_hash);
      },
      [&](const AcceptedPacket& accepted) {
        IngressChannel& channel = ChooseChannel(*accepted.packet);
        channel.Enqueue(accepted.packet);
        if (!channel.is_scheduled || channel.HasSiblingWork()) Schedule(channel);
      });
  accepted_.clear();
}

void Ingress::PrefetchChannel(ChannelKey key) {
  paths_[key.host.rack].Prefetch();
  if (const IngressChannel* channel = GetDestination(key).channel) {
    PrefetchBytes(channel, IngressChannel::GetFootprint());
    timer_deadlines_.PrefetchDeadline(channels_.GetIndex(channel));
  }
}

void Ingress::HandleAck(RackId source_rack, const Ack& ack) {
  if (ack.ingress_incarnation != context_.incarnation ||
      ack.host_port >= context_.config.addresses.GetHostCount(source_rack)) {
    return;
  }
  Rack& path = paths_[source_rack];
  const ChannelKey key{{source_rack, ack.host_port}, ack.traffic_class};
  const auto& [identity, channel] = GetDestination(key);
  if (ack.kind == AckKind::kReport) {
    // Without an echo, a report can be of any age.
    if (ack.arrival_count > 0 && ack.egress_incarnation == identity.target) {
      const TimePoint send_time = context_.DecodeChannelTimestamp(ack.echoed_timestamp);
      path.RecordAnswer(identity.target, key.traffic_class, send_time, context_);
    }
    if (source_rack != context_.config.id) context_.overload.RecordReport(ack.has_overload_mark);
  } else if (ack.kind == AckKind::kWrongEgress &&
             ack.egress_incarnation == path.answered_incarnation) {
    path.ForgetIncarnation(context_.now);
  }
  ClassPath& class_path = path.GetClassPath(key.traffic_class);
  if (ack.max_lag > Duration::zero())
    class_path.reorder_window.RecordLag(ack.max_lag, class_path.delay, context_.now);
  // The channel of RequestAnswer is gone by the time of its refusal.
  if (ack.kind != AckKind::kReport) {
    GetChannel(key);
    // A refusal has no echo, and each channel needs its own.
    class_path.request_budget.RecordEcho(context_.now);
  }
  if (channel != nullptr) {
    channel->LoadReportedPackets(ack);
    channel->HandleAck(ack);
    if (ack.is_sealed || identity.is_recalling) HandleRecallReport(*channel, ack);
    if (identity.awaits_recall) ResumeRack(source_rack, ack);
    Schedule(*channel);
    if (channel->IsIdle()) idle_keys_.push_back(key);
  } else if (ack.run_count > 0 && ack.cumulative < first_sequence_) {
    // The egress ToR still has packets that Restore has given up.
    RequestAnswer(key);
  }
  SettleChannel(key, ack);
  if (!path.deferred_ports.empty()) ResumeDeferredRequests(source_rack);
}

void Ingress::ResumeDeferredRequests(RackId rack) {
  std::erase_if(paths_[rack].deferred_ports, [&](HostPortIndex port) {
    bool has_resumed_all = true;
    ForEachChannelTo(HostLocation{rack, port}, [&](IngressChannel& channel) {
      if (channel.ResumeRequest()) return Schedule(channel);
      has_resumed_all = false;
    });
    return has_resumed_all;
  });
}

void Ingress::HandleRouteChange(RackId rack) {
  const Rack& path = paths_[rack];
  if (path.channel_count == 0) return;
  if (path.is_trusted() && router_.GetRouteStatus(rack) == RouteStatus::kTrusted &&
      router_.GetIncarnation(rack) == path.advertised_incarnation) {
    return;
  }
  ForEachChannelTo(rack, [&](IngressChannel& channel) {
    channel.HandleRouteChange();
    Schedule(channel);
  });
}

void Ingress::UpdatePath(RackId rack) {
  if (rack == context_.config.id) return;
  Rack& path = paths_[rack];
  const bool was_trusted = path.is_trusted();
  const bool was_reachable = IsRouteUsable(path.route_status);
  bool is_released = false;
  if (path.RecordRoute(router_.GetRouteStatus(rack), router_.GetIncarnation(rack), context_.now)) {
    is_released = path.AcceptAliveTime(router_.GetAliveTime(rack), context_);
    // Among unequal links, the answer is also the only sample of the round trip before any data.
    if (!is_released || context_.limits.round_trip < context_.limits.max_round_trip)
      RequestAnswer({{rack, 0}});
  }
  reachable_rack_count_ += int{IsRouteUsable(path.route_status)} - int{was_reachable};
  const bool has_lost_trust = was_trusted && !path.is_trusted();
  if (!std::exchange(path.has_unused_answer, false) && !has_lost_trust && !is_released) return;
  ForEachChannelTo(rack, [&](IngressChannel& channel) {
    if (has_lost_trust) channel.HandleUntrustedRoute();
    path.has_unused_answer |= channel.has_unused_answer();
    Schedule(channel);
  });
}

void Ingress::EndPeriod() {
  PollUnsettledChannels();
  PollQuiescedRacks();
  for (size_t count = 0; count < kPolledRacksPerPeriod; ++count) {
    polled_rack_ = (polled_rack_ + 1) % paths_.size();
    if (paths_[polled_rack_].PollRequest(context_.now, context_.limits))
      RequestAnswer({{static_cast<RackId>(polled_rack_), 0}});
  }
}

void Ingress::RequestAnswer(ChannelKey key) {
  IngressChannel& channel = GetChannel(key);
  channel.RequestAck();
  Schedule(channel);
  // RunTimers destroys the channel if it is idle.
  deadline_ = std::min(deadline_, context_.now + context_.limits.probe_period);
}

void Ingress::HandleStall(Duration duration) {
  // A route may have been withdrawn and restored meanwhile.
  if (duration >= context_.limits.dead_interval) {
    for (size_t rack = 0; rack < paths_.size(); ++rack) {
      if (rack != context_.config.id) paths_[rack].HandleStall(duration, context_.now);
    }
  }
  RecordOwnOutage(duration);
  // Pacing and the loss timers go on during the stall, as the fabric does.
  stalls_.RecordStall(duration, context_.now, context_.limits);
}

void Ingress::UpdateDeadline(IngressChannel& channel) {
  const TimePoint deadline = channel.GetDeadline();
  deadline_ = std::min(deadline_, deadline);
  timer_deadlines_.SetDeadline(channels_.GetIndex(&channel),
                               channel.IsIdle() ? context_.now : deadline);
}

void Ingress::Schedule(IngressChannel& channel) {
  UpdateDeadline(channel);
  ChannelQueue& waiting = GetWaitingChannels(channel);
  if (!channel.is_scheduled && channel.IsReadyToSend()) {
    channel.is_scheduled = true;
    waiting.empty() ? MarkReady(&channel) : waiting.PushBack(&channel);
  }
  if (channel.HasSiblingWork()) hosts_with_sibling_work_.insert(channel.destination());
  if (!waiting.empty() && channel.HasRackCapacity()) MarkReady(waiting.PopFront());
}

void Ingress::FinishSend(IngressChannel* channel) {
  if (!channel->FinishTurn())
    return ready_[channel->GetSchedulingClass()].InsertAfter(nullptr, channel);
  ChannelQueue& waiting = GetWaitingChannels(*channel);
  if (waiting.empty() && channel->HasRackCapacity()) return MarkReady(channel);
  channel->is_scheduled = channel->IsReadyToSend();
  if (channel->is_scheduled) waiting.PushBack(channel);
  Schedule(*channel);
}

void Ingress::RunTimers() {
  drop_budget_ = context_.limits.probe_period / kDropInterval;
  const auto handle_timers = [&](size_t index) {
    IngressChannel& channel = channels_.GetObject(index);
    ++thread_work_count.timers;
    channel.HandleTimers();
    Schedule(channel);
    if (!channel.IsIdle()) return;
    channel.is_scheduled ? timer_deadlines_.SetDeadline(index, kNever) : DestroyChannel(channel);
  };
  deadline_ = timer_deadlines_.HandleDueDeadlines(
      context_.now, handle_timers,
      [&](size_t index) {
        PrefetchBytes(&channels_.GetObject(index), IngressChannel::GetFootprint());
      },
      [&](size_t index) {
        const ChannelKey key = channels_.GetObject(index).key();
        PrefetchDestination(key);
        paths_[key.host.rack].Prefetch();
      });
}

void Ingress::Poll() {
  CommitConfirmations();
  ledger_.AdvanceTime();
  common_window_.are_ports_limited = ledger_.AreAllPortsLimitedByService();
  EnqueueAcceptedPackets();
  accepted_flows_.reset();
  idle_keys_.clear();
  if (context_.now >= next_scan_time_) ScanCustody();
  while (context_.now >= recall_deadline_) EndRecall(*recalling_channels_.begin());
  if (context_.now >= deadline_) RunTimers();
  ServeSiblings();
  PerClass<ChannelQueue> blocked;
  // Sending can resume a channel of any class.
  while (ready_count() > 0) {
    for (TrafficClass index = 0; index < kTrafficClassCount; ++index)
      SendClass(index, blocked[index]);
  }
  ready_ = blocked;
}

void Ingress::SendClass(TrafficClass scheduling_class, ChannelQueue& blocked) {
  ChannelQueue& ready = ready_[scheduling_class];
  size_t overtaken_count = 0;
  while (!ready.empty()) {
    IngressChannel* channel = ready.PopFront();
    if (!channel->IsReadyToSend()) {
      channel->is_scheduled = false;
      Schedule(*channel);
    } else if (!channel->HasRackCapacity()) {
      UpdateDeadline(*channel);
      GetWaitingChannels(*channel).InsertAfter(nullptr, channel);
    } else if (channel->GetSchedulingClass() != scheduling_class) {
      MarkReady(channel);
    } else if (router_.CanSend(channel->destination().rack, scheduling_class)) {
      if (channel->SkipTurn(/*has_competitor=*/!ready.empty())) {
        ready.PushBack(channel);
        continue;
      }
      channel->Send();
      FinishSend(channel);
      if (channel->destination().rack != context_.config.id) overtaken_count = blocked.size();
    } else {
      channel->HandleBlockedSend();
      UpdateDeadline(*channel);
      blocked.PushBack(channel);
    }
  }
  // A channel with more next hops can keep the only ones of another full for good.
  for (IngressChannel* channel = blocked.front(); overtaken_count-- > 0;
       channel = channel->next_ready) {
    if (!channel->IsReadyToSend() || !channel->HasRackCapacity()) continue;
    if (channel->SkipTurn(/*has_competitor=*/true)) continue;
    channel->Send();
    channel->FinishTurn();
    UpdateDeadline(*channel);
  }
}

}  // namespace suvi
