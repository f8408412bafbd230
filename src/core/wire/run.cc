#include "core/wire/run.h"

#include <netinet/in.h>

namespace suvi {

std::optional<TcpRun> TcpRun::Parse(Bytes bytes, size_t packet_count) {
  constexpr size_t kMinTcpHeaderSize = 20;
  const std::optional<IpPacket> packet = IpPacket::Parse(bytes);
  if (!packet || packet_count < 2 || packet_count > kMaxRunPacketCount ||
      bytes.size() > kMaxRunSize || packet->header_size() != GetFixedHeaderSize(bytes.data()) ||
      packet->protocol() != IPPROTO_TCP || packet->is_fragment() ||
      packet->payload().size() < kMinTcpHeaderSize) {
    return std::nullopt;
  }
  const TcpRun run(bytes.data());
  const size_t size = run.segment().size();
  const size_t last_offset = run.header_size() + (packet_count - 1) * run.segment_size();
  const bool is_valid = run.header_size() >= packet->header_size() + kMinTcpHeaderSize &&
                        size > last_offset && size <= last_offset + run.segment_size() &&
                        bytes.size() == size + (packet_count - 1) * run.header_size();
  return is_valid ? std::optional(run) : std::nullopt;
}

bool IsValidRun(Bytes bytes, size_t packet_count) {
  if (!IpPacket::Parse(bytes)) return false;
  if (!IsPacketRun(bytes, packet_count)) return TcpRun::Parse(bytes, packet_count).has_value();
  bool is_valid = packet_count <= kMaxRunPacketCount && bytes.size() <= kMaxRunSize;
  ForEachIpHeader(bytes.data(), bytes.size(), packet_count, [&](const uint8_t* header) {
    is_valid &= header[0] == bytes[0] && GetIpSize(header) == GetIpSize(bytes.data());
  });
  return is_valid;
}

}  // namespace suvi
