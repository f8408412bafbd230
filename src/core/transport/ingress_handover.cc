// The methods of Ingress and IngressChannel that export and import handover_state.h.
#include "core/transport/ingress.h"

namespace suvi {

std::vector<IngressPacketState> IngressChannel::ExportPackets() {
  std::vector<IngressPacketState> packets;
  const auto export_packet = [&](const Packet& packet) {
    packets.push_back({Bytes(packet.ip_packet(), packet.ip_size), packet.flow_hash,
                       packet.is_fragment, packet.source_port, packet.sequence,
                       packet.predecessor});
  };
  sent_.ForEach(export_packet);
  queue_.ForEachInOrder(export_packet);
  return packets;
}

// A bucket's tail may have been a packet that is resolved by now. Its unresolved predecessor, which
// becomes the tail here, orders the same flows.
void IngressChannel::ImportPacket(Packet* packet) {
  if (packet->sequence == 0) return Enqueue(packet);
  AdmissionLedger::ChargeAccount(accounts_[packet->source_port], *packet);
  AddSentPacket(packet);
  // The first report shows whether a copy has arrived, and gives no round trip for it.
  packet->send_state = SendState::kUndescribed;
  packet->is_retransmitted = true;
  loss_timer_.RestartProbeTimer();
}

IngressState Ingress::ExportState() {
  EnqueueAcceptedPackets();
  IngressState state{.unused_sequence = first_sequence_};
  const AddressPlan& addresses = context_.config.addresses;
  for (size_t rack = 0; rack < addresses.rack_count(); ++rack) {
    for (size_t port = 0; port < addresses.GetHostCount(rack); ++port) {
      const HostLocation host{static_cast<RackId>(rack), static_cast<HostPortIndex>(port)};
      const auto& [identity, channel] = GetDestination(host);
      if (identity.target == 0 && channel == nullptr) continue;
      state.unused_sequence = std::max(state.unused_sequence, identity.next_sequence);
      state.channels.push_back(
          {host, identity.next_sequence, identity.target, identity.advertised});
      if (channel != nullptr) state.channels.back().packets = channel->ExportPackets();
    }
  }
  return state;
}

void Ingress::ImportState(const IngressState& state) {
  // The egress ToR of a destination that was removed here and returns may still have its channel.
  first_sequence_ = state.unused_sequence;
  for (Destination& entry : destinations_) entry.identity.next_sequence = first_sequence_;
  const AddressPlan& addresses = context_.config.addresses;
  for (const IngressChannelState& channel : state.channels) {
    const auto [rack, port] = channel.destination;
    if (rack < addresses.rack_count() && port < addresses.GetHostCount(rack)) {
      ImportChannel(channel);
      continue;
    }
    for (const IngressPacketState& packet : channel.packets) {
      auto& losses =
          packet.sequence == 0 ? context_.counters.dropped : context_.counters.unconfirmed;
      losses[LossReason::kNoSuchHost].Add();
    }
  }
}

void Ingress::ImportChannel(const IngressChannelState& state) {
  GetDestination(state.destination).identity = {
      .next_sequence = state.next_sequence, .target = state.target, .advertised = state.advertised};
  if (state.packets.empty()) return;
  IngressChannel& channel = GetChannel(state.destination);
  for (const IngressPacketState& entry : state.packets) {
    Packet* packet = context_.pool.CopyIpPacket(entry.ip_packet);
    packet->flow_hash = entry.flow_hash;
    packet->is_fragment = entry.is_fragment;
    // The last port's buffer takes the packets of a removed port.
    packet->source_port =
        std::min<size_t>(entry.source_port, context_.config.host_ports.size() - 1);
    packet->destination = state.destination;
    packet->sequence = entry.sequence;
    packet->predecessor = entry.predecessor;
    if (entry.sequence == 0)
      packet->sender = FindSender(context_.config.addresses, entry.ip_packet);
    ledger_.ChargePort(*packet);
    channel.ImportPacket(packet);
  }
  channel.HoldPackets();
  Schedule(channel);
}

}  // namespace suvi
