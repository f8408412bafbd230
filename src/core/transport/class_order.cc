#include "core/transport/class_order.h"

#include <netinet/ip.h>

namespace suvi {
namespace {

// The key of a flow is its hash. The others are above all hashes.
uint64_t GetProtocolKey(const Packet& packet, bool is_for_fragments) {
  return uint64_t{is_for_fragments ? 2U : 1U} << 32 | uint64_t{packet.source_port} << 8 |
         packet.ip_packet()[offsetof(iphdr, protocol)];
}

// Visits the keys of the sets that `packet` belongs to.
template <typename Visitor>
void ForEachOwnKey(const Packet& packet, Visitor visit) {
  visit(GetProtocolKey(packet, packet.is_fragment));
  if (!packet.is_fragment) visit(packet.flow_hash);
}

// The keys of the sets that `packet` conflicts with: the fragments, and the whole packets.
std::array<uint64_t, 2> GetConflictKeys(const Packet& packet) {
  return {GetProtocolKey(packet, true),
          packet.is_fragment ? GetProtocolKey(packet, false) : packet.flow_hash};
}

}  // namespace

ClassOrder::Entry* ClassOrder::FindEntry(uint64_t key) {
  const auto entry = entries_.find(key);
  return entry != entries_.end() ? &entry->second : nullptr;
}

TrafficClass ClassOrder::ChooseClass(const Packet& packet) {
  const auto [fragment_key, whole_key] = GetConflictKeys(packet);
  if (const Entry* fragments = FindEntry(fragment_key)) return fragments->last_class;
  Entry* entry = FindEntry(whole_key);
  if (entry == nullptr) return packet.traffic_class;
  if (packet.is_fragment) return entry->last_class;
  if (entry->last_class != packet.traffic_class && entry->follower_count++ < kMaxFollowerCount) {
    return entry->last_class;
  }
  entry->follower_count = 0;
  return packet.traffic_class;
}

bool ClassOrder::TryActivate(Packet* packet) {
  bool must_wait = false;
  for (const uint64_t key : GetConflictKeys(*packet)) {
    Entry* entry = FindEntry(key);
    if (entry == nullptr) continue;
    PerClass<uint32_t> other_counts = entry->active_counts;
    other_counts[packet->traffic_class] = 0;
    const bool has_other_class = other_counts != PerClass<uint32_t>{};
    entry->is_awaited |= has_other_class;
    must_wait |= has_other_class || entry->waiting_count > 0;
  }
  if (!must_wait) {
    Activate(*packet);
    return true;
  }
  ForEachOwnKey(*packet, [&](uint64_t key) {
    Entry& entry = entries_[key];
    ++entry.waiting_count;
    entry.last_class = packet->traffic_class;
  });
  waiting_.PushBack(packet);
  return false;
}

void ClassOrder::Activate(const Packet& packet) {
  ForEachOwnKey(packet, [&](uint64_t key) {
    Entry& entry = entries_[key];
    ++entry.active_counts[packet.traffic_class];
    entry.last_class = packet.traffic_class;
  });
}

void ClassOrder::Deactivate(const Packet& packet) {
  ForEachOwnKey(packet, [&](uint64_t key) {
    Entry& entry = entries_.at(key);
    if (--entry.active_counts[packet.traffic_class] > 0) return;
    has_changed_ |= std::exchange(entry.is_awaited, false);
    if (entry.empty()) entries_.erase(key);
  });
}

void ClassOrder::RemoveWaitingCount(const Packet& packet) {
  ForEachOwnKey(packet, [&](uint64_t key) {
    Entry& entry = entries_.at(key);
    --entry.waiting_count;
    if (entry.empty()) entries_.erase(key);
  });
}

PacketQueue ClassOrder::TakeReadyPackets() {
  PacketQueue ready;
  ExtractWaitingPackets([](const Packet& /*packet*/) { return true; }).Drain([&](Packet* packet) {
    if (TryActivate(packet)) ready.PushBack(packet);
  });
  has_changed_ = false;
  return ready;
}

}  // namespace suvi
