#include "core/transport/class_order.h"

#include <netinet/ip.h>

#include "base/random.h"
#include "core/wire/flow_hash.h"

namespace suvi {
namespace {

// The key of a flow is its hash. The orphans of a host port and protocol have a key above all
// hashes, and so do its other packets.
uint64_t GetProtocolKey(const Packet& packet, bool is_for_orphans) {
  return uint64_t{is_for_orphans ? 2U : 1U} << 32 | uint64_t{packet.source_port} << 8 |
         packet.ip_packet()[offsetof(iphdr, protocol)];
}

// All fragments of a host port conflict too. Linux silently discards a datagram if over 64 other
// fragments of its source come between two of its own, as those of a higher class would.
uint64_t GetFragmentKey(const Packet& packet) { return uint64_t{3} << 32 | packet.source_port; }

// Covers what the fragments of one datagram share.
uint64_t HashDatagram(Ipv4Packet fragment) {
  const auto id = LoadInteger<uint16_t>(&fragment.bytes()[offsetof(iphdr, id)]);
  return MixBits(MixBits(uint64_t{fragment.source()} << 32 | fragment.destination()) +
                 (uint64_t{id} << 16 | uint64_t{fragment.protocol()} << 8 | fragment.dscp()));
}

}  // namespace

ClassOrder::FragmentFlow ClassOrder::FindFragmentFlow(const Packet& fragment) {
  const auto packet = Ipv4Packet::Parse(Bytes(fragment.ip_packet(), fragment.ip_size));
  if (!packet) return {};
  if (!HasPorts(packet->protocol())) return {fragment.flow_hash, !packet->is_later_fragment()};
  const uint64_t id = HashDatagram(*packet);
  OpenDatagram& datagram = open_datagrams_[id % open_datagrams_.size()];
  if (!packet->is_later_fragment()) {
    // As GetFlowKey reads the ports of a whole packet.
    FlowKey key = GetFlowKey(*packet);
    ByteReader reader(packet->payload());
    key.source_port = reader.Read<uint16_t>();
    key.destination_port = reader.Read<uint16_t>();
    datagram = {id, reader.failed() ? std::nullopt : std::optional(HashFlow(key))};
    return {datagram.flow_hash, /*is_first=*/true};
  }
  if (datagram.id != id) return {};
  const auto flags = LoadInteger<uint16_t>(&packet->bytes()[offsetof(iphdr, frag_off)]);
  return {(flags & IP_MF) != 0 ? datagram.flow_hash : std::exchange(datagram, {}).flow_hash};
}

ClassOrder::FragmentFlow ClassOrder::GetFlow(const Packet& packet) {
  if (!packet.is_fragment) return {packet.flow_hash, /*is_first=*/true};
  const auto [entry, is_new] = fragment_flows_.try_emplace(&packet);
  if (is_new) entry->second = FindFragmentFlow(packet);
  return entry->second;
}

template <typename Visitor>
void ClassOrder::ForEachOwnKey(const Packet& packet, Visitor visit) {
  const std::optional<uint32_t> flow_hash = GetFlow(packet).flow_hash;
  visit(GetProtocolKey(packet, /*is_for_orphans=*/!flow_hash));
  if (flow_hash) visit(*flow_hash);
  if (packet.is_fragment) visit(GetFragmentKey(packet));
}

ClassOrder::Entry* ClassOrder::FindEntry(uint64_t key) {
  const auto entry = entries_.find(key);
  return entry != entries_.end() ? &entry->second : nullptr;
}

// A whole packet can take only its own flow's class, so that no flow drags it along.
TrafficClass ClassOrder::ChooseClass(const Packet& packet) {
  const auto [flow_hash, is_first] = GetFlow(packet);
  Entry* entry = flow_hash ? FindEntry(*flow_hash) : nullptr;
  if (entry == nullptr) {
    entry = packet.is_fragment && flow_hash ? FindEntry(GetFragmentKey(packet)) : nullptr;
    return entry != nullptr ? entry->last_class : packet.traffic_class;
  }
  if (!is_first) return entry->last_class;
  if (entry->last_class != packet.traffic_class && entry->follower_count++ < kMaxFollowerCount) {
    return entry->last_class;
  }
  entry->follower_count = 0;
  return packet.traffic_class;
}

bool ClassOrder::TryActivate(Packet* packet) {
  const std::optional<uint32_t> flow_hash = GetFlow(*packet).flow_hash;
  bool must_wait = false;
  const std::array keys = {
      GetProtocolKey(*packet, /*is_for_orphans=*/true),
      flow_hash ? *flow_hash : GetProtocolKey(*packet, /*is_for_orphans=*/false),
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
  if (packet.is_fragment) fragment_flows_.erase(&packet);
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
