// How the packets in custody follow a change of prefixes within one process; see ingress_recall.cc.
#include "core/transport/fragment_flow_table.h"
#include "core/transport/ingress.h"

namespace suvi {

bool Ingress::CanFinishDatagram(HostLocation host) {
  const AddressPlan& addresses = context_.config.addresses;
  if (host.rack >= addresses.rack_count() || host.port >= addresses.GetHostCount(host.rack))
    return false;
  bool can_send = true;
  ForEachChannelTo(host,
                   [&](const IngressChannel& channel) { can_send &= channel.CanSendToHost(); });
  return can_send;
}

// A whole packet's record keeps its former destination, from which Restore derives the same one. A
// later fragment goes where its first does, so it is pinned if that has been sent to a former
// owner.
HostLocation Ingress::RedirectPacket(Slot slot, HostLocation destination,
                                     DatagramDestinations& datagrams) {
  Custody& custody = *context_.custody;
  auto record = LoadRecord<PacketRecord>(custody.slots().GetRecord(slot));
  const uint8_t* bytes = custody.slots().GetPacket(slot);
  const HostLocation owner =
      context_.config.addresses.FindOwner(GetDestinationAddress(bytes)).value_or(destination);
  HostLocation host = record.is_pinned ? destination : owner;
  if (!record.is_fragment) return host;

  const IpPacket fragment = IpPacket::Parse({bytes, record.ip_size}).value();
  const FragmentInfo info(fragment);
  if (info.is_first) {
    datagrams[info.datagram_hash] = host;
    FragmentFlowTable(context_.counters.fragments).SetDestination(fragment, host);
  } else if (record.is_pinned) {
    return host;
  } else if (const auto first = datagrams.find(info.datagram_hash); first != datagrams.end()) {
    host = first->second;
  } else if (record.flow_hash != kOrphanFlowHash && CanFinishDatagram(destination)) {
    host = destination;
  }
  if (host == destination && host == owner) return host;
  record.destination_rack = host.rack;
  record.destination_port = host.port;
  record.is_pinned |= host != owner ? 1 : 0;
  custody.transaction().Write(custody.slots().GetRecord(slot), record);
  custody.transaction().Commit();
  return host;
}

void Ingress::FollowPrefixes() {
  std::set<HostLocation> hosts;
  std::set<HostLocation> pinned_destinations;
  const auto record_pin = [&](const Packet& packet) {
    if (LoadRecord<PacketRecord>(context_.custody->slots().GetRecord(packet.slot)).is_pinned != 0)
      pinned_destinations.insert(packet.destination);
  };
  channels_.ForEach([&](const IngressChannel& channel) {
    hosts.insert(channel.destination());
    channel.ForEachSentPacket(record_pin);
  });
  std::map<HostLocation, std::vector<Packet*>> unsent_packets;
  std::map<HostLocation, std::vector<Packet*>> redirected_packets;
  for (const HostLocation host : hosts) {
    bool has_redirected_packet = false;
    const auto examine = [&](const Packet& packet) {
      record_pin(packet);
      has_redirected_packet |= FindRecallDestination(packet) != host;
    };
    ForEachChannelTo(host,
                     [&](const IngressChannel& channel) { channel.ForEachQueuedPacket(examine); });
    if (const auto order = class_orders_.find(host); order != class_orders_.end())
      order->second.ForEachWaitingPacket(examine);
    if (!has_redirected_packet) continue;
    DatagramDestinations datagrams;
    for (Packet* packet : TakeUnsentPackets(host)) {
      packet->destination = RedirectPacket(packet->slot, host, datagrams);
      record_pin(*packet);
      (packet->destination == host ? unsent_packets : redirected_packets)[packet->destination]
          .push_back(packet);
    }
  }
  // A new owner's own packets may include pinned ones of the same flows, which are older.
  for (auto& [host, packets] : redirected_packets) {
    std::vector<Packet*>& all_packets = unsent_packets[host];
    std::ranges::copy(TakeUnsentPackets(host), std::back_inserter(all_packets));
    std::ranges::copy(packets, std::back_inserter(all_packets));
  }
  BeginRecalls(pinned_destinations);
  SkipRecalledSequences();
  for (const auto& [host, packets] : unsent_packets) PrependPackets(host, packets);
  for (const ChannelKey key : recalling_channels_) RequestAnswer(key);
  for (const HostLocation host : hosts)
    ForEachChannelTo(host, [&](IngressChannel& channel) { Schedule(channel); });
}

// As after a restart, later packets lie beyond the sequences that a seal covers. The skip counts
// from a stored sequence, or a restart could continue below a `base` that the egress ToR has.
void Ingress::SkipRecalledSequences() {
  for (const ChannelKey key : recalling_channels_) {
    Destination& destination = GetDestination(key);
    uint64_t& next_sequence = destination.identity.next_sequence;
    destination.channel->ForEachSentPacket([&](const Packet& packet) {
      next_sequence = std::max(next_sequence, packet.sequence + 1 + kSequenceWindow);
    });
  }
}

std::set<HostLocation> Ingress::ListFormerOwners() const {
  std::set<HostLocation> hosts;
  ForEachPacket([&](const Packet& packet) {
    if (packet.ip_size == 0) return;
    const auto owner =
        context_.config.addresses.FindOwner(GetDestinationAddress(packet.ip_packet()));
    if (owner && owner != packet.destination) hosts.insert(packet.destination);
  });
  return hosts;
}

}  // namespace suvi
