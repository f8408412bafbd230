// How Ingress and IngressChannel rebuild their queues and accounts from the stored packets.
#include "core/transport/ingress.h"

namespace suvi {

// A packet's predecessor may have been one that is resolved by now. That one's unresolved
// predecessor, which takes its role here, orders the same flows.
void IngressChannel::RestorePacket(Packet* packet, const PacketRecord& record) {
  if (!record.is_sent()) return Enqueue(packet);
  if (class_order_ != nullptr) class_order_->Activate(*packet);
  identity_.target = identity_.advertised = record.target;
  AdmissionLedger::ChargeAccount(accounts_[packet->source_port], *packet);
  AddSentPacket(packet, record.number);
  newest_accept_time_ = context_.now;
  // The first report shows whether a copy has arrived, and gives no round trip for it.
  packet->send_state = SendState::kUndescribed;
  packet->is_retransmitted = true;
  loss_timer_.RestartProbeTimer();
}

void Ingress::Restore() {
  Custody& custody = *context_.custody;
  // No channel's next sequence is stored. All go on beyond the window of any sent packet, so a
  // channel sends new packets once its old ones are resolved, and its `base` then skips the gap.
  first_sequence_ = GetRestartSequence(custody);

  std::vector<std::pair<PacketRecord, Slot>> packets;
  for (const Slot slot : std::exchange(custody.recovered_contents().packet_slots, {})) {
    packets.emplace_back(LoadRecord<PacketRecord>(custody.slots().GetRecord(slot)), slot);
  }
  std::ranges::sort(packets, {}, [](const auto& packet) {
    return std::pair(!packet.first.is_sent(), static_cast<int64_t>(packet.first.number));
  });
  const AddressPlan& addresses = context_.config.addresses;
  std::set<HostLocation> pinned_destinations;
  DatagramDestinations datagrams;
  for (auto& [record, slot] : packets) {
    // The configuration may have given the address to another host.
    if (!record.is_sent() && !addresses.prefixes.empty()) {
      const HostLocation host =
          RedirectPacket(slot, {record.destination_rack, record.destination_port}, datagrams);
      record = LoadRecord<PacketRecord>(custody.slots().GetRecord(slot));
      record.destination_rack = host.rack;
      record.destination_port = host.port;
    }
    if (record.is_pinned)
      pinned_destinations.insert({record.destination_rack, record.destination_port});
    const bool has_destination =
        record.destination_rack < addresses.rack_count() &&
        record.destination_port < addresses.GetHostCount(record.destination_rack);
    if (has_destination) {
      RestorePacket(record, slot);
      continue;
    }
    if (record.is_sent()) CommitUnsettledClass(custody, record.traffic_class);
    auto& losses = record.is_sent() ? context_.counters.unconfirmed : context_.counters.dropped;
    CommitLoss(custody, slot, context_.counters, losses[LossReason::kNoSuchHost]);
    custody.slots().Free(slot);
  }
  inherited_unsettled_classes_ = custody.header().sequences.unsettled_classes;
  std::ranges::fill(unsettled_classes_, inherited_unsettled_classes_);
  BeginRecalls(pinned_destinations);
  channels_.ForEach([&](IngressChannel& channel) {
    channel.accounts().ForEach([&](HostPortIndex port, AdmissionLedger::Account& account) {
      ledger_.HoldOverflow(port, channel.traffic_class(), account);
    });
  });
  channels_.ForEach([&](IngressChannel& channel) {
    channel.HoldPackets();
    Schedule(channel);
  });
  channels_.ForEach([&](IngressChannel& channel) {
    channel.accounts().ForEach([&](HostPortIndex port, AdmissionLedger::Account& account) {
      ledger_.HoldExcess(port, channel.traffic_class(), account);
    });
  });
  ledger_.AllowExcessMemory();
}

void Ingress::RestorePacket(const PacketRecord& record, Slot slot) {
  Packet* packet = context_.pool.AttachSlot(slot, record.ip_size);
  packet->flow_hash = record.flow_hash;
  packet->is_fragment = record.is_fragment;
  packet->packet_count = record.packet_count;
  packet->traffic_class = record.traffic_class;
  // The last port's buffer takes the packets of a removed port.
  packet->source_port = std::min<size_t>(record.source_port, context_.config.host_ports.size() - 1);
  packet->destination = {record.destination_rack, record.destination_port};
  // As in AcceptPacket, or the flow's later packets could pass this one in the SenderQueue.
  packet->sender =
      context_.config.addresses.GetHostIndex({context_.config.id, packet->source_port});
  CacheDigest(*packet);
  ledger_.ChargePort(*packet);
  IngressChannel& channel = GetChannel({packet->destination, packet->traffic_class});
  TrackLongBacklog(channel);
  channel.RestorePacket(packet, record);
}

}  // namespace suvi
