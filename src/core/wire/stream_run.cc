#include "core/wire/stream_run.h"

#include <netinet/ip.h>

#include <algorithm>
#include <cstring>

namespace suvi {
namespace {

constexpr size_t kPortsSize = 4;

// Both are frames behind their lengths, and have the ports.
bool HaveEqualHeaders(const uint8_t* first, const uint8_t* second) {
  const auto is_equal = [&](size_t begin, size_t end) {
    return std::memcmp(first + begin, second + begin, end - begin) == 0;
  };
  constexpr size_t kIp = kPrefixedHeaderSize;
  if (IsIpv6(first + kIp)) return is_equal(0, kIp + kIpv6HeaderSize + kPortsSize);
  return is_equal(kIp + offsetof(iphdr, saddr), kIp + kMinIpv4HeaderSize + kPortsSize) &&
         is_equal(0, kIp + offsetof(iphdr, id)) &&
         is_equal(kIp + offsetof(iphdr, frag_off), kIp + offsetof(iphdr, check));
}

// `frame` begins with its length.
bool CanBeInRun(Bytes frame) {
  const std::optional<IpPacket> packet = ParseIpFrame(frame.subspan(kLengthPrefixSize));
  return packet && kPrefixedHeaderSize + packet->bytes().size() == frame.size() &&
         packet->header_size() == GetFixedHeaderSize(packet->bytes().data()) &&
         !packet->is_fragment() &&
         (packet->protocol() == IPPROTO_UDP || packet->protocol() == IPPROTO_TCP);
}

}  // namespace

size_t CountRunFrames(Bytes stream, size_t max_count) {
  const size_t size = kLengthPrefixSize + LoadInteger<uint32_t>(stream.data());
  if (2 * size > stream.size() || size <= kPrefixedHeaderSize ||
      size < kPrefixedHeaderSize + GetFixedHeaderSize(&stream[kPrefixedHeaderSize]) + kPortsSize) {
    return 1;
  }
  size_t count = 1;
  while (count < std::min(max_count, kMaxRunPacketCount) && (count + 1) * size <= stream.size() &&
         (count + 1) * (size - kPrefixedHeaderSize) <= kMaxRunSize &&
         HaveEqualHeaders(stream.data(), &stream[count * size]) &&
         CanBeInRun(stream.subspan(count * size, size))) {
    ++count;
  }
  return count > 1 && CanBeInRun(stream.first(size)) ? count : 1;
}

Bytes JoinRunFrames(Bytes stream, size_t frame_count, std::vector<uint8_t>& buffer) {
  const size_t size = kLengthPrefixSize + LoadInteger<uint32_t>(stream.data());
  buffer.resize(kEthernetHeaderSize + kMaxRunSize);
  uint8_t* end = std::copy_n(&stream[kLengthPrefixSize], kEthernetHeaderSize, buffer.data());
  for (size_t index = 0; index < frame_count; ++index) {
    end = std::copy_n(&stream[index * size + kPrefixedHeaderSize], size - kPrefixedHeaderSize, end);
  }
  return {buffer.data(), end};
}

}  // namespace suvi
