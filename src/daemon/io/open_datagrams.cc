#include "daemon/io/open_datagrams.h"

#include <algorithm>

namespace suvi {
namespace {

// With one more fragment of each queue, that stays below 64, and with up to 16 queues also after a
// restart. With a count below that of the queues with fragments, the awaited queues could overtake
// a datagram in turns, without end.
constexpr size_t kMaxOvertakingCount = 24;
// kDiscardQueue adds no fragments.
static_assert(2 * (kTapQueueCount - 1) <= 64);
constexpr size_t kMaxDatagramCount = 128;

}  // namespace

std::vector<OpenDatagrams::Datagram>::iterator OpenDatagrams::FindDatagram(IpPacket packet) {
  const FlowKey key = GetFlowKey(packet);
  return std::ranges::find_if(datagrams_, [&, id = packet.datagram_id()](const Datagram& other) {
    return other.id == id && RemovePorts(other.key) == key;
  });
}

void OpenDatagrams::AddDatagram(const Datagram& datagram) {
  if (datagrams_.size() == kMaxDatagramCount) datagrams_.erase(datagrams_.begin());
  datagrams_.push_back(datagram);
}

OpenDatagrams::Match OpenDatagrams::AddFragment(IpPacket packet, size_t queue_index,
                                                size_t destination, TimePoint now) {
  FlowKey key = GetFlowKey(packet);
  const auto datagram = FindDatagram(packet);
  const bool is_known = datagram != datagrams_.end();
  if (!packet.is_later_fragment() && HasPorts(key.protocol)) {
    ByteReader reader(packet.payload());
    key.source_port = reader.Read<uint16_t>();
    key.destination_port = reader.Read<uint16_t>();
  } else if (is_known) {
    key = datagram->key;
  }
  if (is_known) datagrams_.erase(datagram);
  for (Datagram& other : datagrams_) {
    if (other.queue_index != queue_index && other.destination == destination) {
      ++other.overtaking_count;
    }
  }
  // A datagram whose last fragment comes first is listed only so that its first is known.
  if (packet.has_more_fragments() || !is_known) {
    AddDatagram({key, packet.datagram_id(), queue_index, destination,
                 packet.has_more_fragments() ? now : kNever});
  }
  fragment_queues_.set(queue_index);
  UpdateAwaitedQueues();
  return {key, !is_known && !packet.is_later_fragment()};
}

bool OpenDatagrams::Reopen(IpPacket packet, const FlowKey& key, size_t queue_index,
                           size_t destination, TimePoint now) {
  if (FindDatagram(packet) != datagrams_.end()) return false;
  AddDatagram({key, packet.datagram_id(), queue_index, destination, now});
  return true;
}

void OpenDatagrams::Expire(size_t queue_index, TimePoint now) {
  if (!awaited_queues_[queue_index]) return;
  for (Datagram& datagram : datagrams_) {
    if (datagram.queue_index == queue_index && datagram.read_time <= now - kFragmentTimeout) {
      datagram.read_time = kNever;
    }
  }
  UpdateAwaitedQueues();
}

void OpenDatagrams::UpdateAwaitedQueues() {
  awaited_queues_.reset();
  const size_t max_count = std::max(kMaxOvertakingCount, fragment_queues_.count());
  for (const Datagram& datagram : datagrams_) {
    if (datagram.overtaking_count >= max_count && datagram.read_time != kNever) {
      awaited_queues_.set(datagram.queue_index);
    }
  }
}

}  // namespace suvi
