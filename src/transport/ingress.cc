#include "transport/ingress.h"

namespace suvi {

Ingress::Ingress(SwitchContext& context, RecordRouter& router)
    : context_(context),
      router_(router),
      buffers_(context),
      reorder_window_(context.limits),
      destinations_(context.config.addresses.host_count()),
      delays_(context.config.addresses.rack_count(), PathDelay(context.limits)),
      channel_pool_(destinations_.size()) {}

void Ingress::Accept(HostPortIndex source_port, Ipv4Packet ip_packet, uint32_t flow_hash,
                     HostLocation destination) {
  Packet* packet = context_.pool.CopyIpPacket(ip_packet.bytes());
  DecrementTtl(packet->ip_packet());
  packet->flow_hash = flow_hash;
  packet->is_fragment = ip_packet.is_fragment();
  packet->source_port = source_port;

  auto& [identity, channel] = GetDestination(destination);
  if (channel == nullptr) {
    channel = channel_pool_.Create(
        IngressChannel::Environment{context_, router_, buffers_, reorder_window_}, destination,
        identity, delays_[destination.rack]);
    active_.PushBack(channel);
  }
  channel->Enqueue(packet);
  if (!channel->is_scheduled) Schedule(*channel);
}

void Ingress::HandleAck(RackId source_rack, const Ack& ack) {
  if (ack.ingress_incarnation != context_.incarnation ||
      ack.host_port >= context_.config.addresses.GetHostCount(source_rack)) {
    return;
  }
  if (IngressChannel* channel = GetDestination({source_rack, ack.host_port}).channel) {
    channel->HandleAck(ack);
    Schedule(*channel);
  }
}

void Ingress::HandleRouteChange() {
  active_.ForEach([&](IngressChannel& channel) { Schedule(channel); });
}

void Ingress::Schedule(IngressChannel& channel) {
  deadline_ = std::min(deadline_, channel.GetDeadline());
  if (channel.is_scheduled || !channel.IsReadyToSend()) return;
  channel.is_scheduled = true;
  ready_.PushBack(&channel);
}

void Ingress::RunTimers() {
  deadline_ = kNever;
  active_
      .ExtractIf([&](IngressChannel& channel) {
        channel.HandleTimers();
        Schedule(channel);
        return channel.IsIdle() && !channel.is_scheduled;
      })
      .Drain([&](IngressChannel* channel) {
        GetDestination(channel->destination()).channel = nullptr;
        channel_pool_.Destroy(channel);
      });
}

void Ingress::Poll() {
  if (context_.now >= deadline_) RunTimers();
  decltype(ready_) blocked;
  while (!ready_.empty()) {
    IngressChannel* channel = ready_.PopFront();
    if (!channel->IsReadyToSend()) {
      channel->is_scheduled = false;
      Schedule(*channel);
    } else if (router_.CanSend(channel->destination().rack)) {
      channel->Send();
      ready_.PushBack(channel);
    } else {
      deadline_ = std::min(deadline_, channel->GetDeadline());
      blocked.PushBack(channel);
    }
  }
  ready_ = blocked;
}

}  // namespace suvi
