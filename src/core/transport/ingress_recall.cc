// How packets that were sent to a disconnected host follow their prefix to another one.
//
// A successor whose configuration routes a sent packet elsewhere *recalls* its channel. If the
// former host is disconnected, its ToR seals the channel (Egress::SealChannel), and its report is
// then final. The packets that it leaves unresolved return to the front of their owners' queues.
//
// Order: a new owner gets no packet while a recall is open. One that ends without a seal *pins* its
// packets to the former host, since later ones of their flows then go to the new owner. A returned
// packet is pinned too. No packet is recalled toward a host with pinned ones, which may be older.
#include <netinet/ip.h>

#include <map>

#include "core/transport/ingress.h"

namespace suvi {
namespace {

// One for the successor's sessions and routes, and one for the answer.
constexpr int kRecallStallTimeouts = 2;

PacketRecord ReadRecord(Custody& custody, const Packet& packet) {
  return LoadRecord<PacketRecord>(custody.slots().GetRecord(packet.slot));
}

void CommitPin(Custody& custody, const Packet& packet, PacketRecord record) {
  record.is_pinned = true;
  custody.transaction().Write(custody.slots().GetRecord(packet.slot), record);
  custody.transaction().Commit();
}

// Makes `packet` the first that has not been sent to its destination.
void CommitReturn(Custody& custody, const Packet& packet) {
  PacketRecord record = ReadRecord(custody, packet);
  record.number = -custody.transaction().number();
  record.target = 0;
  record.destination_rack = packet.destination.rack;
  record.destination_port = packet.destination.port;
  CommitPin(custody, packet, record);
}

}  // namespace

std::vector<Packet*> IngressChannel::TakeSealedPackets(const Ack& ack) {
  bool is_final = ack.kind == AckKind::kReport && ack.is_sealed &&
                  ack.egress_incarnation == identity_.target &&
                  GetBase() < ack.cumulative + kSequenceWindow;
  // A packet that a link queue still has waits for the next report.
  sent_.ForEach([&](const Packet& packet) { is_final &= packet.reference_count == 1; });
  if (!is_final) return {};
  std::vector<Packet*> packets;
  unreceived_ = {};
  sent_.Drain([&](Packet* packet) {
    SetSendState(*packet, SendState::kLost);
    packet->is_retransmitted = false;
    if (packet->ip_size == 0)
      return Release(packet, context_.counters.dropped[LossReason::kTooBig]);
    ledger_.DetachAccount(accounts_[packet->source_port], *packet);
    packets.push_back(packet);
  });
  has_packets_to_resend_ = false;
  return packets;
}

void IngressChannel::PrependPackets(std::span<Packet* const> packets) {
  if (IsIdle()) give_up_timer_.Reset(context_.now);
  PacketQueue later_packets = queue_.ExtractPacketsQueuedBy(kNever, SIZE_MAX);
  TimePoint queue_time = context_.now;
  later_packets.ForEach(
      [&](const Packet& packet) { queue_time = std::min(queue_time, packet.queue_time); });
  for (Packet* packet : packets) {
    packet->queue_time = queue_time;
    AdmissionLedger::ChargeAccount(accounts_[packet->source_port], *packet);
    ++accounts_[packet->source_port].queued_count;
    queue_.Push(packet);
  }
  later_packets.Drain([&](Packet* packet) { queue_.Push(packet); });
  HoldPackets();
}

HostLocation Ingress::FindRecallDestination(const Packet& packet) const {
  if (packet.ip_size == 0 || ReadRecord(*context_.custody, packet).is_pinned)
    return packet.destination;
  const auto address = LoadInteger<uint32_t>(packet.ip_packet() + offsetof(iphdr, daddr));
  return context_.config.addresses.FindOwner(address).value_or(packet.destination);
}

void Ingress::BeginRecalls(const std::set<HostLocation>& pinned_destinations) {
  if (context_.config.addresses.prefixes.empty()) return;
  Custody& custody = *context_.custody;
  channels_.ForEach([&](const IngressChannel& channel) {
    channel.ForEachSentPacket([&](const Packet& packet) {
      const HostLocation owner = FindRecallDestination(packet);
      if (owner == packet.destination) return;
      if (pinned_destinations.contains(owner))
        return CommitPin(custody, packet, ReadRecord(custody, packet));
      recalling_hosts_.insert(packet.destination);
      waiting_hosts_.insert(owner);
      GetDestination(packet.destination).identity.is_recalling = true;
      GetDestination(owner).identity.awaits_recall = true;
      recall_deadline_ = context_.now + kRecallStallTimeouts * context_.limits.stall_timeout;
    });
  });
}

// A seal can also be the answer to an earlier process, or arrive after the recall has ended.
void Ingress::HandleRecallReport(IngressChannel& channel, const Ack& ack) {
  const std::vector<Packet*> packets = channel.TakeSealedPackets(ack);
  std::map<HostLocation, std::vector<Packet*>> returned_packets;
  for (Packet* packet : packets) {
    packet->destination = FindRecallDestination(*packet);
    returned_packets[packet->destination].push_back(packet);
  }
  // After a kill, the earlier packets are still sent ones, and `base` is unchanged.
  for (size_t index = packets.size(); index-- > 0;)
    CommitReturn(*context_.custody, *packets[index]);
  for (const auto& [destination, first_packets] : returned_packets) {
    IngressChannel& next_channel = GetChannel(destination);
    next_channel.PrependPackets(first_packets);
    Schedule(next_channel);
  }
  if (channel.sent_count() == 0 || (ack.kind == AckKind::kReport && ack.is_host_connected)) {
    EndRecall(channel.destination());
  }
}

void Ingress::EndRecall(HostLocation former_host) {
  if (recalling_hosts_.erase(former_host) == 0) return;
  auto& [identity, channel] = GetDestination(former_host);
  identity.is_recalling = false;
  if (channel != nullptr) {
    channel->ForEachSentPacket([&](const Packet& packet) {
      if (FindRecallDestination(packet) == former_host) return;
      CommitPin(*context_.custody, packet, ReadRecord(*context_.custody, packet));
    });
  }
  if (!recalling_hosts_.empty()) return;
  recall_deadline_ = kNever;
  for (const HostLocation host : std::exchange(waiting_hosts_, {})) {
    Destination& destination = GetDestination(host);
    destination.identity.awaits_recall = false;
    if (destination.channel != nullptr) Schedule(*destination.channel);
  }
}

}  // namespace suvi
