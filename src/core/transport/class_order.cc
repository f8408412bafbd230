#include "core/transport/class_order.h"

#include <netinet/in.h>

#include "core/transport/fragment_flow_table.h"
#include "core/transport/sender_queue.h"

namespace suvi {
namespace {

// The key of a flow is its hash. The orphans of a host port and protocol have a key above all
// hashes, and so do its other packets. IPv6 counts as one protocol, since the first extension
// header can differ within a flow.
uint64_t GetProtocolKey(const Packet& packet, bool is_for_orphans) {
  return uint64_t{is_for_orphans ? 2U : 1U} << 32 | uint64_t{packet.source_port} << 8 |
         (IsIpv6(packet.ip_packet()) ? uint8_t{IPPROTO_IPV6} : GetNextHeader(packet.ip_packet()));
}

// Of the fragments of one host port and class.
uint64_t GetFragmentKey(const Packet& packet) {
  return uint64_t{3} << 32 | uint64_t{packet.source_port} << 8 | packet.traffic_class;
}

bool IsOrphan(const Packet& packet) {
  return packet.is_fragment && packet.flow_hash == kOrphanFlowHash;
}

std::tuple<Ipv4Address, TrafficClass, HostPortIndex> GetCountKey(const Packet& fragment) {
  return {GetSourceAddress(fragment.ip_packet()).ipv4(), fragment.traffic_class,
          fragment.source_port};
}

// Visits the keys of the sets that `packet` belongs to.
template <typename Visitor>
void ForEachOwnKey(const Packet& packet, Visitor visit) {
  visit(GetProtocolKey(packet, /*is_for_orphans=*/IsOrphan(packet)));
  if (!IsOrphan(packet)) visit(packet.flow_hash);
  if (packet.is_fragment) visit(GetFragmentKey(packet));
}

}  // namespace

ClassOrder::Entry* ClassOrder::FindEntry(uint64_t key) {
  const auto entry = entries_.find(key);
  return entry != entries_.end() ? &entry->second : nullptr;
}

TrafficClass ClassOrder::ChooseClass(const Packet& packet) {
  Entry* entry = packet.is_fragment ? nullptr : FindEntry(packet.flow_hash);
  if (entry == nullptr) return packet.traffic_class;
  if (entry->last_class != packet.traffic_class && entry->follower_count++ < kMaxFollowerCount) {
    return entry->last_class;
  }
  entry->follower_count = 0;
  return packet.traffic_class;
}

bool ClassOrder::TryActivate(Packet* packet) {
  bool must_wait = false;
  const std::array keys = {
      GetProtocolKey(*packet, /*is_for_orphans=*/true),
      IsOrphan(*packet) ? GetProtocolKey(*packet, /*is_for_orphans=*/false) : packet->flow_hash,
      GetFragmentKey(*packet)};
  for (const uint64_t key : std::span(keys).first(packet->is_fragment ? 3 : 2)) {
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

std::map<uint32_t, uint32_t> ClassOrder::GetFragmentBits(const AddressPlan& addresses) const {
  std::map<uint32_t, uint32_t> bits;
  for (const auto& [key, count] : fragment_counts_) {
    const auto& [address, traffic_class, port] = key;
    const HostIndex source = FindSender(addresses, IpAddress(address));
    bits[GetFragmentGroup(source)] |= GetFragmentBit(source, traffic_class);
  }
  return bits;
}

std::map<PortAndOwner, ClassSet> ClassOrder::GetFragmentClasses(
    const AddressPlan& addresses) const {
  std::map<PortAndOwner, ClassSet> classes;
  for (const auto& [key, count] : fragment_counts_) {
    const auto& [address, traffic_class, port] = key;
    classes[{port, FindSender(addresses, IpAddress(address))}] |= GetClassBit(traffic_class);
  }
  return classes;
}

void ClassOrder::Activate(const Packet& packet) {
  if (packet.is_ipv4_fragment()) ++fragment_counts_[GetCountKey(packet)];
  ForEachOwnKey(packet, [&](uint64_t key) {
    Entry& entry = entries_[key];
    ++entry.active_counts[packet.traffic_class];
    entry.last_class = packet.traffic_class;
  });
}

void ClassOrder::Deactivate(const Packet& packet) {
  if (packet.is_ipv4_fragment() && --fragment_counts_.at(GetCountKey(packet)) == 0) {
    fragment_counts_.erase(GetCountKey(packet));
  }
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
  waiting_.ForEach([&](const Packet& packet) { RemoveWaitingCount(packet); });
  std::exchange(waiting_, {}).Drain([&](Packet* packet) {
    if (TryActivate(packet)) ready.PushBack(packet);
  });
  has_changed_ = false;
  return ready;
}

}  // namespace suvi
