#pragma once

#include <netinet/ip.h>

#include "base/random.h"
#include "core/wire/ip_packet.h"

namespace suvi {

// A fragment's position in its IP datagram.
struct FragmentInfo {
  explicit FragmentInfo(IpPacket fragment)
      : datagram_hash(
            MixBits(MixBits(uint64_t{fragment.source()} << 32 | fragment.destination()) +
                    (uint64_t{LoadInteger<uint16_t>(&fragment.bytes()[offsetof(iphdr, id)])} << 16 |
                     uint64_t{fragment.protocol()} << 8 | fragment.dscp()))),
        is_first(!fragment.is_later_fragment()),
        is_last((LoadInteger<uint16_t>(&fragment.bytes()[offsetof(iphdr, frag_off)]) & IP_MF) ==
                0) {}

  // Of the fields that all fragments of one datagram share.
  uint64_t datagram_hash;
  bool is_first;
  bool is_last;
};

}  // namespace suvi
