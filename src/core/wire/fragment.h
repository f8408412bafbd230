#pragma once

#include "base/random.h"
#include "core/wire/ip_packet.h"

namespace suvi {

// A fragment's position in its IP datagram.
struct FragmentInfo {
  explicit FragmentInfo(IpPacket fragment)
      : datagram_hash(
            MixBits(MixBits(CombineAddresses(fragment)) +
                    (uint64_t{fragment.datagram_id()} << 16 | uint64_t{fragment.protocol()} << 8))),
        is_first(!fragment.is_later_fragment()),
        is_last(!fragment.has_more_fragments()) {}

  static uint64_t CombineAddresses(IpPacket packet) {
    const IpAddress source = packet.source();
    const IpAddress destination = packet.destination();
    if (!packet.is_ipv6()) return uint64_t{source.ipv4()} << 32 | destination.ipv4();
    return MixBits(MixBits(MixBits(source.high) + source.low) + destination.high) + destination.low;
  }

  // Of the fields by which a receiver joins fragments.
  uint64_t datagram_hash;
  bool is_first;
  bool is_last;
};

}  // namespace suvi
