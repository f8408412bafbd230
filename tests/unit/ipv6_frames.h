// IPv6 frames for tests, built without the code under test.
#pragma once

#include <netinet/in.h>

#include <vector>

#include "base/ip_address.h"
#include "base/units.h"

namespace suvi {

using Frame = std::vector<uint8_t>;

inline constexpr size_t kIpv6PayloadOffset = 54;

inline void AppendInteger(Frame& frame, uint64_t value, int size) {
  while (size-- > 0) frame.push_back(value >> (8 * size));
}

inline void AppendAddress(Frame& frame, IpAddress address) {
  AppendInteger(frame, address.high, 8);
  AppendInteger(frame, address.low, 8);
}

// The one's complement sum of the pseudo-header and of the bytes from `offset` on.
inline uint16_t SumIpv6Payload(const Frame& frame, uint8_t protocol,
                               size_t offset = kIpv6PayloadOffset) {
  uint32_t sum = protocol + frame.size() - offset;
  for (size_t index = 22; index < frame.size(); ++index) {
    if (index < kIpv6PayloadOffset || index >= offset)
      sum += frame[index] << (index % 2 == 0 ? 8 : 0);
  }
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

struct TestExtensionHeader {
  uint8_t type = IPPROTO_DSTOPTS;
  // Of a Fragment header: the offset and the M flag. Of another: its size beyond 8, in units of 8.
  uint16_t value = 0;
};

struct Ipv6Frame {
  // Sets the checksum of ICMPv6 and TCP.
  [[nodiscard]] Frame Build() const {
    Frame frame(6, 0);
    AppendInteger(frame, source_mac, 6);
    AppendInteger(frame, 0x86dd, 2);
    AppendInteger(frame, 6U << 28 | type_of_service << 20 | flow_label, 4);
    AppendInteger(frame, headers.empty() ? protocol : headers[0].type, 3);
    AppendInteger(frame, hop_limit, 1);
    AppendAddress(frame, source);
    AppendAddress(frame, destination);
    for (size_t index = 0; index < headers.size(); ++index) {
      const auto [type, value] = headers[index];
      AppendInteger(frame, index + 1 < headers.size() ? headers[index + 1].type : protocol, 1);
      AppendInteger(frame, type == IPPROTO_FRAGMENT ? value : value << 16, 3);
      AppendInteger(frame, datagram_id, 4);
      if (type != IPPROTO_FRAGMENT) frame.resize(frame.size() + size_t{8} * value);
    }
    const size_t offset = frame.size();
    frame.insert(frame.end(), payload.begin(), payload.end());
    const auto store = [&](size_t index, uint16_t value) {
      frame[index] = value >> 8;
      frame[index + 1] = value;
    };
    store(18, frame.size() - kIpv6PayloadOffset);
    const size_t checksum_offset = protocol == IPPROTO_TCP ? 16 : 2;
    if ((protocol == IPPROTO_ICMPV6 || protocol == IPPROTO_TCP) &&
        payload.size() >= checksum_offset + 2) {
      store(offset + checksum_offset, 0);
      store(offset + checksum_offset, ~SumIpv6Payload(frame, protocol, offset));
    }
    return frame;
  }

  IpAddress source = IpAddress::FromHalves(0xfd00'0005'0000'0000, 2);
  IpAddress destination = IpAddress::FromHalves(0xfd00'0005'0000'0200, 2);
  uint8_t protocol = IPPROTO_UDP;
  // Ports 1000 and 2000.
  Frame payload = {0x03, 0xe8, 0x07, 0xd0, 0, 8, 0, 0};
  std::vector<TestExtensionHeader> headers;
  uint8_t hop_limit = 64;
  uint8_t type_of_service = 0;
  uint32_t flow_label = 0;
  uint32_t datagram_id = 0;
  uint64_t source_mac = 0x02'00'00'00'00'07;
};

}  // namespace suvi
