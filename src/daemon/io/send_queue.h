#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>

#include "base/counter.h"
#include "base/file_descriptor.h"
#include "base/memory_map.h"
#include "core/wire/datagram.h"

namespace suvi {

// Collects copies of datagrams, and sends them in order with one system call. The copy costs less
// than the kernel's handling of a gather list; see journal/wake-up-cost.md.
class SendQueue {
 public:
  static constexpr size_t kMaxDatagramSize = 32 << 10;

  // `refused_count` counts the datagrams that the kernel does not take, which are lost.
  SendQueue(const FileDescriptor& udp_socket, Counter& refused_count)
      : udp_socket_(udp_socket.get()), refused_count_(refused_count) {}

  // `datagram` is a batch of one. If the queue is full, this flushes it first.
  void Push(const sockaddr_in& destination, const DatagramBatch& datagram);
  void Flush();

 private:
  static constexpr size_t kMaxMessageCount = 32;

  struct Entry {
    sockaddr_in destination;
    iovec copy;
  };

  int udp_socket_;
  Counter& refused_count_;
  size_t message_count_ = 0;
  size_t byte_count_ = 0;
  MemoryMap buffer_ = MemoryMap::CreateOnHeap(2 * kMaxDatagramSize, /*is_zeroed=*/false);
  std::array<mmsghdr, kMaxMessageCount> messages_{};
  std::array<Entry, kMaxMessageCount> entries_{};
};

}  // namespace suvi
