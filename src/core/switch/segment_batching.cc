#include "core/switch/segment_batching.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <utility>

#include "core/wire/ip_packet.h"

namespace suvi {
namespace {

// What a segment of the hosts' shaper takes at most, and what the fabric adds between its frames.
constexpr Duration kMaxSegmentTime = std::chrono::milliseconds(2);
constexpr Duration kJitterMargin = std::chrono::microseconds(500);
// With fewer frames in a segment, a wait would gain too little.
constexpr int kMinSegmentFrameCount = 4;
constexpr size_t kMaxSegmentSize = 64 << 10;
constexpr size_t kMaxWaitingSize = 2 * kMaxSegmentSize;
constexpr size_t kFlowBucketCount = 64;
constexpr size_t kGroupBucketCount = 128;

// Linux sets PSH in the last frame of each large segment and of each write.
bool IsFollowedByMoreData(const Packet& packet, size_t host_mtu) {
  const uint8_t* header = packet.ip_packet();
  const size_t tcp_offset = IsIpv6(header) ? kIpv6HeaderSize : size_t{4} * (header[0] & 0x0f);
  return packet.owner != 0 && 2 * size_t{packet.ip_size} > host_mtu &&
         GetNextHeader(header) == IPPROTO_TCP &&
         (header[tcp_offset + offsetof(tcphdr, th_flags)] & (TH_PUSH | TH_FIN)) == 0;
}

// Its flow is not that of its hash, or can also have packets that are grouped differently.
bool IsBarrier(const Packet& packet) {
  const uint8_t* header = packet.ip_packet();
  return packet.is_fragment || (IsIpv6(header) && IsExtensionHeader(GetNextHeader(header)));
}

// Moves each ready TCP frame behind the previous frame of its flow, but past no barrier.
void GroupTcpFrames(PacketQueue& frames, TimePoint now) {
  std::array<Packet*, kGroupBucketCount> last_frames{};
  Packet* previous = nullptr;
  for (Packet* frame = frames.front(); frame != nullptr && frame->ready_time <= now;
       frame = previous->next) {
    Packet* flow_predecessor = nullptr;
    if (frame->owner != 0 && IsBarrier(*frame)) {
      last_frames = {};
    } else if (frame->owner != 0 && GetNextHeader(frame->ip_packet()) == IPPROTO_TCP) {
      flow_predecessor = std::exchange(last_frames[frame->flow_hash % kGroupBucketCount], frame);
    }
    if (flow_predecessor == nullptr || flow_predecessor == previous) {
      previous = frame;
    } else {
      frames.InsertAfter(flow_predecessor, frames.RemoveAfter(previous));
    }
  }
}

}  // namespace

size_t MoveCompleteSegmentsToFront(PacketQueue& frames, TimePoint now, size_t host_mtu) {
  GroupTcpFrames(frames, now);
  // By flow hash: the position, from 1, of the last frame that ends a segment.
  std::array<uint16_t, kFlowBucketCount> end_positions{};
  uint16_t position = 0;
  for (const Packet* frame = frames.front(); frame != nullptr && frame->ready_time <= now;
       frame = frame->next) {
    ++position;
    if (frame->is_fragment) {
      end_positions.fill(position);
    } else if (!IsFollowedByMoreData(*frame, host_mtu)) {
      end_positions[frame->flow_hash % kFlowBucketCount] = position;
    }
  }
  position = 0;
  PacketQueue reordered = frames.ExtractIf([&](const Packet& frame) {
    return ++position <= end_positions[frame.flow_hash % kFlowBucketCount];
  });
  const size_t complete_count = reordered.size();
  frames.Drain([&](Packet* frame) { reordered.PushBack(frame); });
  frames = reordered;
  return complete_count;
}

Duration GetSegmentTimeout(Rate rate, size_t host_mtu, size_t waiting_size) {
  if (waiting_size > kMaxWaitingSize ||
      rate.GetBytesIn(kMaxSegmentTime) < kMinSegmentFrameCount * host_mtu) {
    return {};
  }
  return std::min(rate.GetTransferTime(kMaxSegmentSize), kMaxSegmentTime) + kJitterMargin;
}

}  // namespace suvi
