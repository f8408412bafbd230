#pragma once

#include <netinet/in.h>

#include <array>
#include <span>

#include "base/file_descriptor.h"
#include "base/memory_map.h"

namespace suvi {

// The least that a UDP socket on loopback can be made to do, for socket-only bounds: no timestamps,
// no source check, and contiguous buffers. It shares no code with the switch's sockets.
class BoundSocket {
 public:
  static constexpr size_t kSlotCount = 16;

  // Below the loopback's `underlay_mtu`, it uses GSO and GRO.
  BoundSocket(uint16_t port, uint32_t underlay_mtu);

  [[nodiscard]] int descriptor() const { return socket_.get(); }
  // The most that one Send takes.
  [[nodiscard]] size_t max_send_size() const { return max_send_size_; }

  void Send(uint16_t port, Bytes bytes) const;
  // Returns up to kSlotCount waiting messages, valid until the next call.
  std::span<const Bytes> Receive();

 private:
  static constexpr size_t kSlotSize = 65536;

  FileDescriptor socket_;
  size_t max_send_size_;
  MemoryMap memory_ = MemoryMap::CreateAnonymous(kSlotCount * kSlotSize);
  std::array<Bytes, kSlotCount> received_;
};

}  // namespace suvi
