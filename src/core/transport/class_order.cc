#include "core/transport/class_order.h"

#include <netinet/in.h>

#include "core/transport/fragment_flow_table.h"

namespace suvi {
namespace {

// The kinds of set, in the highest bits of a key. kPortQueue is only a key of queues_.
enum class KeyKind : uint8_t { kFlow, kProtocol, kOrphans, kFragments, kPortQueue };

constexpr uint64_t MakeKey(KeyKind kind, HostPortIndex port, uint32_t value = 0) {
  return uint64_t{static_cast<uint8_t>(kind)} << 48 | uint64_t{port} << 32 | value;
}

constexpr uint64_t kFirstPortQueueKey = MakeKey(KeyKind::kPortQueue, 0);

uint64_t GetFlowSetKey(const Packet& packet) {
  return MakeKey(KeyKind::kFlow, packet.source_port, packet.flow_hash);
}

// Of the orphans of the packet's protocol, or of its other packets. IPv6 counts as one protocol,
// since the first extension header can differ within a flow.
uint64_t GetProtocolKey(const Packet& packet, bool is_for_orphans) {
  return MakeKey(
      is_for_orphans ? KeyKind::kOrphans : KeyKind::kProtocol, packet.source_port,
      IsIpv6(packet.ip_packet()) ? uint8_t{IPPROTO_IPV6} : GetNextHeader(packet.ip_packet()));
}

uint64_t GetFragmentKey(const Packet& packet) {
  return MakeKey(KeyKind::kFragments, packet.source_port);
}

bool IsOrphan(const Packet& packet) {
  return packet.is_fragment && packet.flow_hash == kOrphanFlowHash;
}

// Visits the keys of the sets that `packet` belongs to.
template <typename Visitor>
void ForEachOwnKey(const Packet& packet, Visitor visit) {
  visit(GetProtocolKey(packet, /*is_for_orphans=*/IsOrphan(packet)));
  if (!IsOrphan(packet)) visit(GetFlowSetKey(packet));
  if (packet.is_ipv4_fragment()) visit(GetFragmentKey(packet));
}

}  // namespace

ClassOrder::Entry* ClassOrder::FindEntry(uint64_t key) {
  const auto entry = entries_.find(key);
  return entry != entries_.end() ? &entry->second : nullptr;
}

template <typename Predicate>
bool ClassOrder::HasConflict(const Packet& packet, Predicate predicate) {
  const auto test = [&](uint64_t key) {
    const Entry* entry = FindEntry(key);
    return entry != nullptr && predicate(*entry);
  };
  return test(GetProtocolKey(packet, /*is_for_orphans=*/true)) ||
         test(IsOrphan(packet) ? GetProtocolKey(packet, /*is_for_orphans=*/false)
                               : GetFlowSetKey(packet)) ||
         (packet.is_ipv4_fragment() && test(GetFragmentKey(packet)));
}

// Each change of class takes a round trip, so none begins while an earlier one waits. But the
// fragments of different flows meet here, and must not take other hosts' part of a higher class.
TrafficClass ClassOrder::ChooseClass(const Packet& packet) {
  Entry* flow = IsOrphan(packet) ? nullptr : FindEntry(GetFlowSetKey(packet));
  if (packet.is_ipv4_fragment()) {
    const Entry* fragments = FindEntry(GetFragmentKey(packet));
    return fragments != nullptr && fragments->has_waiting_packets()
               ? std::max(fragments->last_class, packet.traffic_class)
               : packet.traffic_class;
  }
  if (flow == nullptr) return packet.traffic_class;
  if (flow->last_class != packet.traffic_class &&
      (flow->has_waiting_packets() || flow->follower_count++ < kMaxFollowerCount)) {
    return flow->last_class;
  }
  flow->follower_count = 0;
  return packet.traffic_class;
}

bool ClassOrder::TryActivate(Packet* packet) {
  const bool must_wait = HasConflict(*packet, [&](const Entry& entry) {
    return entry.has_waiting_packets() || entry.HasOtherActiveClass(packet->traffic_class);
  });
  must_wait ? AddWaitingPacket(packet) : Activate(*packet);
  return !must_wait;
}

// No orphan can become active while a flow of its protocol has a queue.
void ClassOrder::AddWaitingPacket(Packet* packet) {
  const bool uses_port_queue =
      packet->is_ipv4_fragment() || IsOrphan(*packet) ||
      entries_.contains(GetProtocolKey(*packet, /*is_for_orphans=*/true)) ||
      HasConflict(*packet, [](const Entry& entry) { return entry.port_queue_count > 0; });
  ForEachOwnKey(*packet, [&](uint64_t key) {
    Entry& entry = entries_[key];
    ++(uses_port_queue ? entry.port_queue_count : entry.flow_queue_count);
    entry.last_class = packet->traffic_class;
  });
  queues_[uses_port_queue ? MakeKey(KeyKind::kPortQueue, packet->source_port)
                          : GetFlowSetKey(*packet)]
      .PushBack(packet);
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
    has_changed_ |= !queues_.empty();
    if (entry.flow_queue_count > 0 && key == GetFlowSetKey(packet)) changed_flows_.push_back(key);
    if (entry.empty()) entries_.erase(key);
  });
}

Packet* ClassOrder::PopWaitingPacket(Queues::iterator queue, bool is_activated) {
  ++thread_work_count.scanned_entries;
  Packet* packet = queue->second.PopFront();
  ForEachOwnKey(*packet, [&](uint64_t key) {
    Entry& entry = entries_.at(key);
    --(queue->first >= kFirstPortQueueKey ? entry.port_queue_count : entry.flow_queue_count);
    if (is_activated) ++entry.active_counts[packet->traffic_class];
    if (entry.empty()) entries_.erase(key);
  });
  return packet;
}

ClassOrder::Queues::iterator ClassOrder::TakeFromQueue(Queues::iterator queue,
                                                       PacketQueue& packets) {
  // The conflicting packets in flows' queues are older than those in the port's.
  const auto is_blocking = [&](const Entry& entry) {
    return entry.HasOtherActiveClass(queue->second.front()->traffic_class) ||
           (queue->first >= kFirstPortQueueKey && entry.flow_queue_count > 0);
  };
  while (!queue->second.empty() && packets.size() < kMaxBatchPacketCount &&
         !HasConflict(*queue->second.front(), is_blocking)) {
    packets.PushBack(PopWaitingPacket(queue, /*is_activated=*/true));
  }
  return queue->second.empty() ? queues_.erase(queue) : std::next(queue);
}

PacketQueue ClassOrder::TakeReadyPackets() {
  PacketQueue packets;
  for (; !changed_flows_.empty(); changed_flows_.pop_front()) {
    const auto queue = queues_.find(changed_flows_.front());
    if (queue != queues_.end()) TakeFromQueue(queue, packets);
    if (packets.size() == kMaxBatchPacketCount) return packets;
  }
  for (auto queue = queues_.lower_bound(kFirstPortQueueKey); queue != queues_.end();)
    queue = TakeFromQueue(queue, packets);
  has_changed_ = packets.size() == kMaxBatchPacketCount;
  return packets;
}

PacketQueue ClassOrder::ExtractWaitingPackets(const std::function<bool(const Packet&)>& predicate) {
  PacketQueue packets;
  for (auto queue = queues_.begin(); queue != queues_.end();) {
    const size_t old_count = packets.size();
    while (!queue->second.empty() && predicate(*queue->second.front()))
      packets.PushBack(PopWaitingPacket(queue, /*is_activated=*/false));
    if (packets.size() > old_count && queue->first < kFirstPortQueueKey)
      changed_flows_.push_back(queue->first);
    queue = queue->second.empty() ? queues_.erase(queue) : std::next(queue);
  }
  has_changed_ |= !packets.empty();
  return packets;
}

}  // namespace suvi
