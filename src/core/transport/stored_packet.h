// The commit points of a packet at its ingress ToR. Each precedes what others can see of it.
#pragma once

#include "base/packet_digest.h"
#include "core/custody/custody_checksum.h"
#include "core/runtime/switch_context.h"
#include "core/wire/ip_packet.h"

namespace suvi {

// For a packet that enters custody, or is restored.
inline void CacheDigest(Packet& packet) {
  packet.counter_bucket = GetFlowBucket(packet.ip_packet());
  uint64_t weight = 0;
  ForEachIpHeader(packet.ip_packet(), packet.ip_size, packet.packet_count,
                  [&](const uint8_t* header) { weight += GetPacketWeight(header); });
  // A TCP run has one header for all its packets.
  if (static_cast<uint32_t>(weight) == 1) weight *= packet.packet_count;
  packet.digest = weight >> kDigestShift;
}

// The open transaction counts the frame as read and accepted.
inline void CommitAcceptance(Custody& custody, const Packet& packet, bool is_pinned = false) {
  Transaction& transaction = custody.transaction();
  transaction.Write(custody.slots().GetRecord(packet.slot),
                    PacketRecord{.number = transaction.number(),
                                 .checksum = HashStoredBytes(packet.ip_packet(), packet.ip_size),
                                 .flow_hash = packet.flow_hash,
                                 .ip_size = packet.ip_size,
                                 .destination_rack = packet.destination.rack,
                                 .destination_port = packet.destination.port,
                                 .source_port = packet.source_port,
                                 .traffic_class = packet.traffic_class,
                                 .is_fragment = packet.is_fragment,
                                 .is_pinned = is_pinned,
                                 .packet_count = packet.packet_count});
  transaction.Commit();
}

// Whether another process has changed the packet's bytes in the file.
inline bool IsAltered(Custody& custody, const Packet& packet) {
  return packet.ip_size > 0 &&
         LoadRecord<PacketRecord>(custody.slots().GetRecord(packet.slot)).checksum !=
             HashStoredBytes(packet.ip_packet(), packet.ip_size);
}

// For a packet that follows its flow into another class, whose buffer a recovery must charge too.
inline void CommitClass(Custody& custody, const Packet& packet) {
  uint8_t* address = custody.slots().GetRecord(packet.slot);
  auto record = LoadRecord<PacketRecord>(address);
  record.traffic_class = packet.traffic_class;
  custody.transaction().Write(address, record);
  custody.transaction().Commit();
}

// Before the first transmission. If `is_congested`, an ECN-capable packet is marked.
inline void CommitSequence(Custody& custody, const Packet& packet, Incarnation target,
                           bool is_congested) {
  Transaction& transaction = custody.transaction();
  uint8_t* address = custody.slots().GetRecord(packet.slot);
  auto record = LoadRecord<PacketRecord>(address);
  record.number = packet.sequence;
  record.destination_rack = packet.destination.rack;
  record.destination_port = packet.destination.port;
  record.target = target;
  if (is_congested && IsEcnCapable(packet.ip_packet())) {
    transaction.SaveBytes(packet.ip_packet());
    MarkCongestion(packet.ip_packet());
    record.checksum = HashStoredBytes(packet.ip_packet(), packet.ip_size);
  }
  transaction.Write(address, record);
  if (SequenceRecord& sequences = custody.header().sequences; packet.sequence >= sequences.end) {
    transaction.Write(
        &sequences, SequenceRecord{packet.sequence + kSequenceWindow, sequences.unsettled_classes});
  }
  transaction.Commit();
}

// It is a whole window above every sequence that any channel has used.
inline uint64_t GetRestartSequence(Custody& custody) {
  return custody.header().sequences.end + kSequenceWindow;
}

// Before a sent packet of `traffic_class` is given up.
inline void CommitUnsettledClass(Custody& custody, TrafficClass traffic_class) {
  SequenceRecord record = custody.header().sequences;
  if ((record.unsettled_classes & GetClassBit(traffic_class)) != 0) return;
  record.unsettled_classes |= GetClassBit(traffic_class);
  custody.transaction().Write(&custody.header().sequences, record);
  custody.transaction().Commit();
}

// Turns the packet into a placeholder.
inline void CommitPlaceholder(Custody& custody, Packet& packet) {
  uint8_t* address = custody.slots().GetRecord(packet.slot);
  auto record = LoadRecord<PacketRecord>(address);
  record.ip_size = packet.ip_size = 0;
  custody.transaction().Write(address, record);
  custody.transaction().Commit();
}

// Ends custody of the packet in `slot`, and adds it to `losses`, which is one of `counters`.
inline void CommitLoss(Custody& custody, Slot slot, SwitchCounters& counters, Counter& losses) {
  uint8_t* address = custody.slots().GetRecord(slot);
  const auto record = LoadRecord<PacketRecord>(address);
  custody.transaction().Erase(address);
  custody.transaction().Count(losses, record.packet_count);
  custody.transaction().Count(counters.host_ports[record.source_port].given_up,
                              record.packet_count);
  custody.transaction().Commit();
}

// Confirms as many of the first `packets` as one transaction takes. Returns their number.
inline size_t CommitConfirmations(Custody& custody, const SentQueue& packets,
                                  SwitchCounters& counters) {
  const auto get_port = [&](const Packet* packet) {
    return LoadRecord<PacketRecord>(custody.slots().GetRecord(packet->slot)).source_port;
  };
  const size_t max_count = std::min(packets.size(), UndoLog::kCapacity);
  const Packet* packet = packets.front();
  const HostPortIndex port = get_port(packet);
  size_t count = 0;
  size_t packet_count = 0;
  for (; count < max_count && get_port(packet) == port; ++count, packet = packet->next_sent) {
    packet_count += packet->packet_count;
    custody.transaction().Erase(custody.slots().GetRecord(packet->slot));
  }
  custody.transaction().Count(counters.confirmed, packet_count);
  custody.transaction().Count(counters.host_ports[port].confirmed, packet_count);
  custody.transaction().Commit();
  // After the commit, so that no crash makes a packet count twice.
  packet = packets.front();
  for (size_t index = 0; index < count; ++index, packet = packet->next_sent) {
    counters.bucket_confirmations[packet->counter_bucket].Add(
        uint64_t{packet->digest} << kDigestShift | packet->packet_count);
  }
  return count;
}

}  // namespace suvi
