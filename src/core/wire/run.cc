#include "core/wire/run.h"

#include <netinet/in.h>

namespace suvi {

std::optional<TcpRun> TcpRun::Parse(Bytes bytes, size_t packet_count) {
  constexpr size_t kMinHeaderSize = kMinIpv4HeaderSize + 20;
  const std::optional<Ipv4Packet> packet = Ipv4Packet::Parse(bytes);
  if (!packet || packet_count < 2 || packet_count > kMaxRunPacketCount ||
      bytes.size() > kMaxRunSize || packet->header_size() != kMinIpv4HeaderSize ||
      packet->protocol() != IPPROTO_TCP || packet->is_fragment() ||
      packet->bytes().size() < kMinHeaderSize) {
    return std::nullopt;
  }
  const TcpRun run(bytes.data());
  const size_t size = run.segment().size();
  const size_t last_offset = run.header_size() + (packet_count - 1) * run.segment_size();
  const bool is_valid = run.header_size() >= kMinHeaderSize && size > last_offset &&
                        size <= last_offset + run.segment_size() &&
                        bytes.size() == size + (packet_count - 1) * run.header_size();
  return is_valid ? std::optional(run) : std::nullopt;
}

}  // namespace suvi
