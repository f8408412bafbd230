#include "core/transport/ingress.h"

namespace suvi {
namespace {

// The constructor of an IngressChannel leaves the arrays at its end untouched.
constexpr size_t kNewChannelFootprint = 9 * kCacheLineSize;

}  // namespace

Ingress::Ingress(SwitchContext& context, RecordRouter& router)
    : context_(context),
      router_(router),
      ledger_(context),
      destinations_(context.config.addresses.host_count()),
      paths_(context.config.addresses.rack_count(),
             RackPath(context.limits, common_reorder_window_)),
      channels_(destinations_.size()) {}

bool Ingress::HasCapacity(HostPortIndex source_port, HostLocation destination) {
  EnqueueAcceptedPackets();
  const IngressChannel* channel = GetDestination(destination).channel;
  return channel == nullptr ? ledger_.HasCapacity(source_port)
                            : ledger_.HasCapacity(source_port, channel->accounts()[source_port]);
}

void Ingress::Accept(HostPortIndex source_port, Ipv4Packet ip_packet, uint32_t flow_hash,
                     HostLocation destination) {
  const size_t size = ip_packet.bytes().size();
  Packet* packet = context_.pool.AttachSlot(context_.custody->AllocatePacketSlot(size), size);
  std::memcpy(packet->ip_packet(), ip_packet.bytes().data(), size);
  DecrementTtl(packet->ip_packet());
  packet->flow_hash = flow_hash;
  packet->is_fragment = ip_packet.is_fragment();
  packet->source_port = source_port;
  packet->destination = destination;
  packet->sender = context_.config.addresses.GetHostIndex({context_.config.id, source_port});
  CommitAcceptance(*context_.custody, *packet);
  ledger_.ChargePort(*packet);
  accepted_.PushBack(packet);
  PrefetchChannel(destination);
  router_.PrefetchRoute(destination.rack, flow_hash);
}

IngressChannel& Ingress::GetChannel(HostLocation destination) {
  auto& [identity, channel] = GetDestination(destination);
  if (channel == nullptr) {
    channel = channels_.Create(
        IngressChannel::Environment{context_, router_, ledger_, sender_pool_}, destination,
        identity, paths_[destination.rack], ledger_.GetAccounts(channels_.GetNextIndex()));
    channels_.PrefetchNextSlot(kNewChannelFootprint);
    PrefetchElements(ledger_.GetAccounts(channels_.GetNextIndex()));
    timer_deadlines_.resize(std::max(timer_deadlines_.size(), channels_.GetIndex(channel) + 1));
  }
  return *channel;
}

void Ingress::EnqueueAcceptedPackets() {
  accepted_.Drain([&](Packet* packet) {
    IngressChannel& channel = GetChannel(packet->destination);
    channel.Enqueue(packet);
    if (!channel.is_scheduled) Schedule(channel);
  });
}

void Ingress::PrefetchChannel(HostLocation destination) {
  if (destination.port >= context_.config.addresses.GetHostCount(destination.rack)) return;
  PrefetchObject(GetDestination(destination));
  PrefetchObject(paths_[destination.rack]);
}

void Ingress::HandleAck(RackId source_rack, const Ack& ack) {
  if (ack.ingress_incarnation != context_.incarnation ||
      ack.host_port >= context_.config.addresses.GetHostCount(source_rack)) {
    return;
  }
  RackPath& path = paths_[source_rack];
  path.answer_deadline = context_.now + context_.limits.dead_interval;
  path.is_silent = false;
  if (ack.max_lag_us > 0)
    path.reorder_window.RecordLag(std::chrono::microseconds(ack.max_lag_us), context_.now);
  if (IngressChannel* channel = GetDestination({source_rack, ack.host_port}).channel) {
    channel->HandleAck(ack);
    Schedule(*channel);
  }
}

void Ingress::HandleRouteChange() {
  channels_.ForEach([&](IngressChannel& channel) {
    channel.HandleRouteChange();
    Schedule(channel);
  });
}

void Ingress::HandleStall(Duration duration) {
  channels_.ForEach([&](IngressChannel& channel) { channel.HandleStall(duration); });
}

void Ingress::UpdateDeadline(IngressChannel& channel) {
  const TimePoint deadline = channel.GetDeadline();
  deadline_ = std::min(deadline_, deadline);
  timer_deadlines_[channels_.GetIndex(&channel)] = channel.IsIdle() ? context_.now : deadline;
}

void Ingress::Schedule(IngressChannel& channel) {
  UpdateDeadline(channel);
  if (channel.is_scheduled || !channel.IsReadyToSend()) return;
  channel.is_scheduled = true;
  ready_.PushBack(&channel);
}

void Ingress::RunTimers() {
  deadline_ = kNever;
  channels_.ForEach([&](IngressChannel& channel) {
    const TimePoint deadline = timer_deadlines_[channels_.GetIndex(&channel)];
    if (deadline > context_.now) {
      deadline_ = std::min(deadline_, deadline);
      return;
    }
    channel.HandleTimers();
    Schedule(channel);
    if (!channel.IsIdle() || channel.is_scheduled) return;
    channel.SaveWindow();
    GetDestination(channel.destination()).channel = nullptr;
    channels_.Destroy(&channel);
  });
}

void Ingress::Poll() {
  CommitConfirmations();
  EnqueueAcceptedPackets();
  if (context_.now >= deadline_) RunTimers();
  decltype(ready_) blocked;
  size_t overtaken_count = 0;
  while (!ready_.empty()) {
    IngressChannel* channel = ready_.PopFront();
    if (!channel->IsReadyToSend()) {
      channel->is_scheduled = false;
      Schedule(*channel);
    } else if (router_.CanSend(channel->destination().rack)) {
      channel->Send();
      ready_.PushBack(channel);
      if (channel->destination().rack != context_.config.id) overtaken_count = blocked.size();
    } else {
      UpdateDeadline(*channel);
      blocked.PushBack(channel);
    }
  }
  // A channel with more next hops can keep the only ones of another full for good.
  for (IngressChannel* channel = blocked.front(); overtaken_count-- > 0;
       channel = channel->next_ready) {
    if (!channel->IsReadyToSend()) continue;
    channel->Send();
    UpdateDeadline(*channel);
  }
  ready_ = blocked;
}

}  // namespace suvi
