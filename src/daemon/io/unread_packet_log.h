#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <cstdint>
#include <optional>
#include <span>

#include "base/file_descriptor.h"

namespace suvi {

// An upper bound on the IP packets in a Unix stream socket that its peer has not read. The kernel
// frees them when the peer closes, and then reports only that there were some.
class UnreadPacketLog {
 public:
  UnreadPacketLog() = default;
  explicit UnreadPacketLog(uint64_t inherited_count);

  [[nodiscard]] uint64_t packet_count() const { return packet_count_; }
  // Also counts frames without an IP packet.
  [[nodiscard]] bool empty() const { return writes_.empty(); }
  // `frames`, each behind its length, were completed by a write of `written_size` bytes. Returns
  // how many of those are in frames with IP packets.
  size_t RecordWrite(std::span<const iovec> frames, size_t written_size);
  // Forgets the writes that the peer of `socket` has certainly read.
  void RemoveReadWrites(const FileDescriptor& socket);
  // The same in two steps, between which a poll of the socket must show no POLLERR: a peer that
  // closes sets the error before it frees what it has not read. No write may lie between them.
  [[nodiscard]] std::optional<uint32_t> SampleSocket(const FileDescriptor& socket) const;
  void RemoveReadWrites(uint32_t sample);
  void Clear() { RemoveReadWrites(/*sample=*/0); }

 private:
  struct Write {
    // A lower bound on what it adds to SIOCOUTQ until the peer begins to read it.
    size_t memory_size;
    uint64_t packet_count;
  };

  // Oldest first. A client that keeps up leaves at most two between two samples.
  absl::InlinedVector<Write, 2> writes_;
  size_t memory_size_ = 0;
  uint64_t packet_count_ = 0;
};

}  // namespace suvi
