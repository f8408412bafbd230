// Converts between packet runs and a stream host's frames, each of which follows its length.
#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <vector>

#include "core/wire/run.h"

namespace suvi {

inline constexpr size_t kPrefixedHeaderSize = kLengthPrefixSize + kEthernetHeaderSize;

// Both take a `stream` that begins with the length of a complete frame.
//
// Returns how many of its first frames, from 1 to `max_count`, can form a packet run: TCP or UDP
// packets that differ only in their IP identification, and in what follows the ports.
size_t CountRunFrames(Bytes stream, size_t max_count);
// Returns one frame, in `buffer`, whose packet is the run of that many.
Bytes JoinRunFrames(Bytes stream, size_t frame_count, std::vector<uint8_t>& buffer);

// The frames that a host must get for one of SwitchOutput::WriteFrames with a packet run.
class PacketRunFrames {
 public:
  // Returns nothing for a frame without a packet run.
  static std::optional<PacketRunFrames> Parse(const iovec& prefixed_frame) {
    const Bytes bytes(static_cast<const uint8_t*>(prefixed_frame.iov_base), prefixed_frame.iov_len);
    const size_t count = GetPrefixedPacketCount(bytes.data());
    if (count == 1 || !IsPacketRun(bytes.subspan(kPrefixedHeaderSize), count)) return std::nullopt;
    return PacketRunFrames(bytes, count);
  }

  [[nodiscard]] size_t count() const { return count_; }
  // The length and the Ethernet header of each.
  [[nodiscard]] Bytes header() const { return header_; }
  [[nodiscard]] Bytes GetPacket(size_t index) const {
    return {packets_ + index * packet_size_, packet_size_};
  }
  // With the lengths.
  [[nodiscard]] size_t stream_size() const { return count_ * (header_.size() + packet_size_); }

 private:
  PacketRunFrames(Bytes bytes, size_t count)
      : packets_(&bytes[kPrefixedHeaderSize]), packet_size_(GetIpSize(packets_)), count_(count) {
    std::copy_n(bytes.begin(), header_.size(), header_.begin());
    StoreInteger<uint32_t>(header_.data(), kEthernetHeaderSize + packet_size_);
  }

  const uint8_t* packets_;
  size_t packet_size_;
  size_t count_;
  std::array<uint8_t, kPrefixedHeaderSize> header_{};
};

}  // namespace suvi
