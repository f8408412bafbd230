// How packets that were sent to an absent host follow their prefix to another one.
//
// A successor whose configuration routes a sent packet elsewhere *recalls* its channel. If the
// former host is disconnected or blocked, its ToR seals the channel (Egress::SealChannel), and its
// report is then final. The packets that it leaves unresolved return to the front of their owners'
// queues.
//
// Order: a new owner gets no packet while a recall is open. One that ends without a seal *pins* its
// packets to the former host, since later ones of their flows then go to the new owner. A returned
// packet is pinned too. No packet is recalled toward a host with pinned ones, which may be older.
//
// A channel also recalls the packets whose copies were discarded for a disconnected host. Without
// the seal, a delayed copy might still be written, so they could not go to a later incarnation.
#include <map>

#include "core/transport/fragment_flow_table.h"
#include "core/transport/ingress.h"

namespace suvi {
namespace {

// One for the successor's sessions and routes, and one for the answer.
constexpr int kRecallStallTimeouts = 2;

PacketRecord ReadRecord(Custody& custody, const Packet& packet) {
  return LoadRecord<PacketRecord>(custody.slots().GetRecord(packet.slot));
}

void CommitRecord(Custody& custody, const Packet& packet, const PacketRecord& record) {
  custody.transaction().Write(custody.slots().GetRecord(packet.slot), record);
  custody.transaction().Commit();
}

void CommitPin(Custody& custody, const Packet& packet, PacketRecord record) {
  record.is_pinned = 1;
  CommitRecord(custody, packet, record);
}

// Makes `packet` the first that has not been sent to its destination.
void CommitReturn(Custody& custody, const Packet& packet, bool always_pins) {
  PacketRecord record = ReadRecord(custody, packet);
  if (always_pins ||
      packet.destination != HostLocation{record.destination_rack, record.destination_port}) {
    record.is_pinned = 1;
  }
  record.number = -custody.transaction().number();
  record.target = 0;
  record.destination_rack = packet.destination.rack;
  record.destination_port = packet.destination.port;
  CommitRecord(custody, packet, record);
}

}  // namespace

std::vector<Packet*> IngressChannel::TakeSealedPackets(const Ack& ack) {
  bool is_final = ack.kind == AckKind::kReport && ack.is_sealed &&
                  ack.egress_incarnation == identity_.target &&
                  GetBase() < ack.cumulative + kSequenceWindow;
  // A packet that a link queue still has waits for the next report.
  sent_.ForEach([&](const Packet& packet) { is_final &= packet.reference_count == 1; });
  if (!is_final) return {};
  // Only a sequence beyond the sealed window ends the seal.
  identity_.next_sequence =
      std::max(identity_.next_sequence, GetRestartSequence(*context_.custody));
  std::vector<Packet*> packets;
  unreceived_ = {};
  sent_count_ = 0;
  sent_.Drain([&](Packet* packet) {
    SetSendState(*packet, SendState::kLost);
    packet->is_retransmitted = false;
    if (packet->ip_size == 0)
      return Release(packet, context_.counters.dropped[LossReason::kTooBig]);
    packets.push_back(packet);
  });
  divided_runs_.reset();
  has_packets_to_resend_ = false;
  return packets;
}

void IngressChannel::RequeuePackets(std::span<Packet* const> packets) {
  for (size_t index = packets.size(); index-- > 0;) {
    ++accounts_[packets[index]->source_port].queued_count;
    // A link's queue has overwritten the time of its acceptance.
    packets[index]->queue_time = newest_accept_time_;
    queue_.PushFront(packets[index]);
  }
}

PacketQueue IngressChannel::TakeQueuedPackets() {
  PacketQueue packets = queue_.ExtractPacketsQueuedBy(kNever, SIZE_MAX);
  packets.ForEach([&](Packet& packet) {
    --accounts_[packet.source_port].queued_count;
    DetachPacket(packet);
  });
  return packets;
}

void IngressChannel::DetachWaitingPacket(Packet& packet) {
  --waiting_count_;
  ledger_.DetachAccount(accounts_[packet.source_port], packet);
}

std::vector<Packet*> Ingress::TakeUnsentPackets(HostLocation host) {
  std::vector<Packet*> later_packets;
  const auto append = [&](Packet* packet) { later_packets.push_back(packet); };
  ForEachChannelTo(host,
                   [&](IngressChannel& channel) { channel.TakeQueuedPackets().Drain(append); });
  if (const auto order = class_orders_.find(host); order != class_orders_.end()) {
    PacketQueue waiting = order->second.ExtractWaitingPackets([](const Packet&) { return true; });
    waiting.ForEach([&](Packet& packet) {
      GetChannel({host, packet.traffic_class}).DetachWaitingPacket(packet);
    });
    waiting.Drain(append);
  }
  return later_packets;
}

void Ingress::PrependPackets(HostLocation host, std::span<Packet* const> packets) {
  const std::vector<Packet*> later_packets = TakeUnsentPackets(host);
  // The channels interleave, so a packet that kept its queue_time could make those times descend.
  for (Packet* packet : packets) ChooseChannel(*packet).Enqueue(packet);
  for (Packet* packet : later_packets) ChooseChannel(*packet).Enqueue(packet);
  ForEachChannelTo(host, [&](IngressChannel& channel) {
    channel.HoldPackets();
    Schedule(channel);
  });
}

HostLocation Ingress::FindRecallDestination(const Packet& packet) const {
  if (packet.ip_size == 0 || ReadRecord(*context_.custody, packet).is_pinned)
    return packet.destination;
  const IpAddress address = GetDestinationAddress(packet.ip_packet());
  return context_.config.addresses.FindOwner(address).value_or(packet.destination);
}

void Ingress::BeginRecalls(const std::set<HostLocation>& pinned_destinations) {
  pins_returned_packets_ = true;
  if (context_.config.addresses.prefixes.empty()) return;
  Custody& custody = *context_.custody;
  channels_.ForEach([&](const IngressChannel& channel) {
    channel.ForEachSentPacket([&](const Packet& packet) {
      const HostLocation owner = FindRecallDestination(packet);
      if (owner == packet.destination) return;
      if (pinned_destinations.contains(owner))
        return CommitPin(custody, packet, ReadRecord(custody, packet));
      OpenRecall(channel.key());
      waiting_hosts_.insert(owner);
      SetAwaitsRecall(owner, true);
    });
  });
}

void Ingress::OpenRecall(ChannelKey key) {
  recalling_channels_.insert(key);
  GetDestination(key).identity.is_recalling = true;
  recall_deadline_ = context_.now + kRecallStallTimeouts * context_.limits.stall_timeout;
}

bool Ingress::TryRequeuePackets(IngressChannel& channel, std::span<Packet* const> packets) {
  bool has_prefix_address = false;
  for (const Packet* packet : packets) {
    if (FindRecallDestination(*packet) != packet->destination) return false;
    has_prefix_address |= context_.config.addresses.FindHost(
                              GetDestinationAddress(packet->ip_packet())) != packet->destination;
  }
  // As in QuiesceRack.
  const bool needs_pin = has_prefix_address && HasPinnedPackets();
  for (size_t index = packets.size(); index-- > 0;)
    CommitReturn(*context_.custody, *packets[index], needs_pin);
  channel.RequeuePackets(packets);
  return true;
}

// A seal can also be the answer to an earlier process, or arrive after the recall has ended.
void Ingress::HandleRecallReport(IngressChannel& channel, const Ack& ack) {
  const std::vector<Packet*> packets = channel.TakeSealedPackets(ack);
  if (!recalling_channels_.contains(channel.key()) && TryRequeuePackets(channel, packets)) return;
  std::map<HostLocation, std::vector<Packet*>> returned_packets;
  for (Packet* packet : packets) {
    channel.DetachPacket(*packet);
    packet->destination = FindRecallDestination(*packet);
    returned_packets[packet->destination].push_back(packet);
    if (!packet->is_fragment) continue;
    FragmentFlowTable(context_.counters.fragments)
        .SetDestination(IpPacket::Parse({packet->ip_packet(), packet->ip_size}).value(),
                        packet->destination);
  }
  // After a kill, the earlier packets are still sent ones, and `base` is unchanged.
  for (size_t index = packets.size(); index-- > 0;)
    CommitReturn(*context_.custody, *packets[index], pins_returned_packets_);
  for (const auto& [destination, first_packets] : returned_packets) {
    PrependPackets(destination, first_packets);
  }
  if (channel.sent_count() == 0 || (ack.kind == AckKind::kReport && ack.is_host_ready())) {
    EndRecall(channel.key());
  }
}

void Ingress::SetAwaitsRecall(HostLocation host, bool awaits_recall) {
  for (TrafficClass traffic_class = 0; traffic_class < kTrafficClassCount; ++traffic_class) {
    GetDestination({host, traffic_class}).identity.awaits_recall = awaits_recall;
  }
}

void Ingress::EndRecall(ChannelKey former_channel) {
  if (recalling_channels_.erase(former_channel) == 0) return;
  auto& [identity, channel] = GetDestination(former_channel);
  identity.is_recalling = false;
  if (channel != nullptr) {
    channel->ForEachSentPacket([&](const Packet& packet) {
      if (FindRecallDestination(packet) == former_channel.host) return;
      CommitPin(*context_.custody, packet, ReadRecord(*context_.custody, packet));
    });
  }
  if (!recalling_channels_.empty()) return;
  recall_deadline_ = kNever;
  for (const HostLocation host : std::exchange(waiting_hosts_, {})) {
    SetAwaitsRecall(host, quiesced_racks_.contains(host.rack));
    ForEachChannelTo(host, [&](IngressChannel& waiting_channel) { Schedule(waiting_channel); });
  }
}

}  // namespace suvi
