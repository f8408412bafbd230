// A run is consecutive packets of one flow that cross the fabric as one record, with one sequence
// and one custody record. Their number accompanies it. A run has as many bytes as its packets, for
// every link, window and buffer. Its first IP header's size tells its two forms apart.
//
// A *packet run* is whole packets of equal size, one after another; see journal/packet-runs.md.
//
// A *TCP run* is the large segment from which a NIC would cut them; see journal/tcp-runs.md:
//
//   ip_header:20|40 tcp_header payloads... zeros...
//
// The IP header's size ends with the payloads. The field of the TCP checksum has the size of each
// payload but the last. The zeros stand for the other packets' headers.
//
// A run can also cross the fabric in *parts*: as many records as it has packets, with equal shares
// of its bytes. They have the run's sequence, and the egress ToR joins them.
#pragma once

#include <optional>

#include "core/wire/ip_packet.h"

namespace suvi {

// Two runs fit a datagram, and two a chunk of custody memory. A stream socket takes the frames of
// one in a single write, so no run is ever delivered in part.
inline constexpr size_t kMaxRunSize = 21 * size_t{1500};
inline constexpr size_t kMaxRunPacketCount = 63;

// Has the bit of each part's index.
using RunPartSet = uint64_t;
inline RunPartSet GetAllRunParts(size_t packet_count) {
  return (RunPartSet{1} << packet_count) - 1;
}

struct RunPart {
  [[nodiscard]] size_t offset() const { return size_t{run_size} * index / run_packet_count; }
  [[nodiscard]] size_t size() const {
    return size_t{run_size} * (index + 1) / run_packet_count - offset();
  }

  uint8_t index = 0;
  uint8_t run_packet_count = 0;
  uint16_t run_size = 0;
};

// For an IP packet, a run or an empty placeholder.
inline bool IsPacketRun(Bytes bytes, size_t packet_count) {
  return packet_count > 1 && !bytes.empty() &&
         GetIpSize(bytes.data()) * packet_count == bytes.size();
}

// Whether `bytes` are a run of `packet_count` packets, and those are at least two.
bool IsValidRun(Bytes bytes, size_t packet_count);

// Calls `visit` with the address of each IP header in an IP packet or a run of `size` bytes.
template <typename Byte, typename Visitor>
void ForEachIpHeader(Byte* bytes, size_t size, size_t packet_count, Visitor visit) {
  if (!IsPacketRun({bytes, size}, packet_count)) return visit(bytes);
  const size_t packet_size = GetIpSize(bytes);
  for (size_t offset = 0; offset < size; offset += packet_size) visit(bytes + offset);
}

class TcpRun {
 public:
  // In the TCP header.
  static constexpr size_t kSegmentSizeOffset = 16;

  // Reads the fixed parts of both headers.
  explicit TcpRun(const uint8_t* bytes) : bytes_(bytes) {}

  // Returns nothing unless `bytes` are a TCP run of `packet_count` packets, and those are at least
  // two.
  static std::optional<TcpRun> Parse(Bytes bytes, size_t packet_count);

  // Of both headers.
  [[nodiscard]] size_t header_size() const {
    const size_t tcp_offset = GetFixedHeaderSize(bytes_);
    return tcp_offset + size_t{4} * (bytes_[tcp_offset + 12] >> 4);
  }
  [[nodiscard]] size_t segment_size() const {
    return LoadInteger<uint16_t>(bytes_ + GetFixedHeaderSize(bytes_) + kSegmentSizeOffset);
  }
  // Without the zeros.
  [[nodiscard]] Bytes segment() const { return {bytes_, GetIpSize(bytes_)}; }

 private:
  const uint8_t* bytes_;
};

// For an IP packet, or the one with which a valid run begins. The rest of the run must follow it.
inline size_t GetTotalPacketSize(IpPacket packet, size_t packet_count) {
  const Bytes bytes = packet.bytes();
  if (packet_count == 1) return bytes.size();
  const bool has_zeros = *(bytes.data() + bytes.size()) == 0;
  return has_zeros ? bytes.size() + (packet_count - 1) * TcpRun(bytes.data()).header_size()
                   : packet_count * bytes.size();
}

// For an IP packet or a run of `size` bytes.
inline size_t GetLargestPacketSize(const uint8_t* bytes, size_t size, size_t packet_count) {
  if (packet_count == 1 || size == 0) return size;
  return IsPacketRun({bytes, size}, packet_count)
             ? GetIpSize(bytes)
             : TcpRun(bytes).header_size() + TcpRun(bytes).segment_size();
}

// A frame for a host follows a length prefix, whose first byte is the number of its run's packets
// but one. The host never sees that.
inline size_t GetPrefixedPacketCount(const void* prefix) {
  return size_t{1} + *static_cast<const uint8_t*>(prefix);
}

}  // namespace suvi
