#include "daemon/io/unread_packet_log.h"

#include <poll.h>

#include <algorithm>

#include "daemon/io/frame_cursor.h"
#include "daemon/io/offload_headers.h"
#include "daemon/io/peer_queue.h"

namespace suvi {
namespace {

// Less than struct sk_buff and struct skb_shared_info, which the kernel charges for each write.
constexpr size_t kMinWriteOverhead = 256;

bool HasIpPacket(const iovec& frame) {
  const Bytes bytes(static_cast<const uint8_t*>(frame.iov_base), frame.iov_len);
  return bytes.size() >= kLengthPrefixSize && HasIpEtherType(bytes.subspan(kLengthPrefixSize));
}

}  // namespace

UnreadPacketLog::UnreadPacketLog(uint64_t inherited_count) : packet_count_(inherited_count) {
  if (inherited_count > 0) writes_.push_back({0, inherited_count});
}

size_t UnreadPacketLog::RecordWrite(std::span<const iovec> frames, size_t written_size) {
  size_t other_count = 0;
  size_t other_size = 0;
  for (const iovec& frame : frames) {
    if (HasIpPacket(frame)) continue;
    ++other_count;
    other_size += frame.iov_len;
  }
  writes_.push_back({written_size + kMinWriteOverhead, CountPrefixedPackets(frames) - other_count});
  memory_size_ += writes_.back().memory_size;
  packet_count_ += writes_.back().packet_count;
  return written_size - other_size;
}

void UnreadPacketLog::RemoveReadWrites(const FileDescriptor& socket) {
  const std::optional<uint32_t> sample = SampleSocket(socket);
  pollfd entry{.fd = socket.get()};
  if (sample && poll(&entry, 1, 0) >= 0 && (entry.revents & POLLERR) == 0)
    RemoveReadWrites(*sample);
}

std::optional<uint32_t> UnreadPacketLog::SampleSocket(const FileDescriptor& socket) const {
  return writes_.empty() ? std::nullopt : QueryUnfinishedWriteSize(socket);
}

void UnreadPacketLog::RemoveReadWrites(uint32_t sample) {
  const Write* write = writes_.begin();
  for (; write != writes_.end() && memory_size_ - write->memory_size >= sample; ++write) {
    memory_size_ -= write->memory_size;
    packet_count_ -= write->packet_count;
  }
  writes_.erase(writes_.begin(), write);
}

}  // namespace suvi
