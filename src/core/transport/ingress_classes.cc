// How Ingress keeps each flow in order across the channels of one destination, its *siblings*.
//
// ClassOrder lets a flow enter another class only when its earlier packets have left custody. That
// suffices if they were written to the host. A sent packet that was given up can still be written,
// until the egress ToR has stored the channel's new `base`. Until a report shows that, the channel
// is *unsettled*, and its siblings send no new packet. A recovery finds only which classes had
// an unsettled channel, and takes those as unsettled for all hosts.
#include "core/transport/ingress.h"

namespace suvi {

void Ingress::TrackClassOrder(IngressChannel& new_channel) {
  const HostLocation host = new_channel.destination();
  ForEachChannelTo(host, [&](IngressChannel& sibling) {
    if (&sibling == &new_channel) return;
    if (sibling.class_order() == nullptr) sibling.SetClassOrder(&class_orders_[host]);
    if (new_channel.class_order() == nullptr) new_channel.SetClassOrder(sibling.class_order());
  });
}

// The first sibling would otherwise add the whole backlog to a ClassOrder in one batch.
void Ingress::TrackLongBacklog(IngressChannel& channel) {
  if (channel.class_order() == nullptr && channel.entry_count() >= ClassOrder::kMaxBatchPacketCount)
    channel.SetClassOrder(&class_orders_[channel.destination()]);
}

void Ingress::ReleaseClassOrder(HostLocation host) {
  bool has_channel = false;
  ForEachChannelTo(host, [&](const IngressChannel& /*channel*/) { has_channel = true; });
  if (!has_channel) class_orders_.erase(host);
}

IngressChannel& Ingress::ChooseChannel(Packet& packet) {
  IngressChannel& own_channel = GetChannel({packet.destination, packet.traffic_class});
  TrackLongBacklog(own_channel);
  if (own_channel.class_order() == nullptr) return own_channel;
  const TrafficClass traffic_class = own_channel.class_order()->ChooseClass(packet);
  if (traffic_class == packet.traffic_class || !ledger_.TryChangeClass(packet, traffic_class)) {
    return own_channel;
  }
  CommitClass(*context_.custody, packet);
  // The channel may be new and idle.
  UpdateDeadline(own_channel);
  return GetChannel({packet.destination, traffic_class});
}

void Ingress::RequestAnswers(HostLocation host, ClassSet classes) {
  for (; classes != 0; classes &= classes - 1) {
    RequestAnswer({host, static_cast<TrafficClass>(std::countr_zero(classes))});
  }
}

void Ingress::ServeSiblings() {
  // A host with more ready packets than one batch takes is listed again, for the next batch.
  if (hosts_with_sibling_work_.empty()) return;
  for (const HostLocation host : std::exchange(hosts_with_sibling_work_, {})) {
    ClassSet requested_classes = 0;
    ForEachChannelTo(host, [&](IngressChannel& channel) {
      requested_classes |= channel.TakeRequestedSiblings();
    });
    RequestAnswers(host, requested_classes);
    const auto order = class_orders_.find(host);
    if (order == class_orders_.end() || !order->second.has_changed()) continue;
    order->second.TakeReadyPackets().Drain([&](Packet* packet) {
      GetChannel({host, packet->traffic_class}).EndWait(packet);
    });
    ForEachChannelTo(host, [&](IngressChannel& channel) { Schedule(channel); });
  }
}

// So that a later packet need not wait for the report. With one class in use, none would.
void Ingress::PollUnsettledChannels() {
  if (context_.custody->header().sequences.unsettled_classes == 0) return;
  bool has_several_classes = false;
  for (size_t port = 0; port < context_.config.host_ports.size(); ++port) {
    has_several_classes |= ledger_.HasSentSeveralClasses(port);
  }
  if (!has_several_classes) return;
  const AddressPlan& addresses = context_.config.addresses;
  const HostLocation host = polled_host_;
  if (++polled_host_.port == addresses.GetHostCount(host.rack)) {
    polled_host_ = {static_cast<RackId>((host.rack + 1) % addresses.rack_count()), 0};
  }
  if (router_.GetRouteStatus(host.rack) == RouteStatus::kTrusted) {
    RequestAnswers(host, unsettled_classes_[GetHostIndex(host)]);
  }
}

void Ingress::SettleChannel(ChannelKey key, const Ack& ack) {
  if (context_.custody->header().sequences.unsettled_classes == 0) return;
  ClassSet& unsettled_classes = unsettled_classes_[GetHostIndex(key.host)];
  if ((unsettled_classes & GetClassBit(key.traffic_class)) == 0) return;
  const auto& [identity, channel] = GetDestination(key);
  const uint64_t base =
      channel != nullptr ? channel->GetBase() : std::max(identity.next_sequence, first_sequence_);
  if (ack.kind != AckKind::kReport || ack.cumulative < base) return;
  unsettled_classes &= ~GetClassBit(key.traffic_class);
  ForEachChannelTo(key.host, [&](IngressChannel& sibling) { Schedule(sibling); });

  const ClassSet class_bit = GetClassBit(key.traffic_class);
  const auto has_class = [&](ClassSet classes) { return (classes & class_bit) != 0; };
  if (has_class(inherited_unsettled_classes_) || std::ranges::any_of(unsettled_classes_, has_class))
    return;
  Custody& custody = *context_.custody;
  SequenceRecord record = custody.header().sequences;
  record.unsettled_classes &= ~uint64_t{class_bit};
  custody.transaction().Write(&custody.header().sequences, record);
  custody.transaction().Commit();
}

void IngressChannel::SetClassOrder(ClassOrder* order) {
  class_order_ = order;
  const auto activate = [&](const Packet& packet) { order->Activate(packet); };
  sent_.ForEach(activate);
  queue_.ForEach(activate);
}

void IngressChannel::EndWait(Packet* packet) {
  --waiting_count_;
  // The times in queue_ must ascend.
  packet->queue_time = context_.now;
  PushPacket(packet);
}

void IngressChannel::MarkUnsettled() {
  unsettled_classes_ |= GetClassBit(traffic_class_);
  CommitUnsettledClass(*context_.custody, traffic_class_);
}

void IngressChannel::DropWaitingPackets(TimePoint cutoff_time, HostPortSet ports,
                                        LossReason reason) {
  if (waiting_count_ == 0) return;
  const auto is_expired = [&](const Packet& packet) {
    if (packet.traffic_class != traffic_class_ || packet.queue_time > cutoff_time) return false;
    return ports[packet.source_port] && drop_budget_ > 0 && drop_budget_-- > 0;
  };
  class_order_->ExtractWaitingPackets(is_expired).Drain([&](Packet* packet) {
    --waiting_count_;
    router_.HandleUndeliverablePacket(*packet);
    ledger_.Release(accounts_[packet->source_port], packet, context_.counters.dropped[reason]);
  });
}

}  // namespace suvi
