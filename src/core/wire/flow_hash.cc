#include "core/wire/flow_hash.h"

#include <netinet/in.h>

#include <array>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace suvi {
namespace {

// Inlined, its registers would cost each IPv4 packet 14 instructions.
[[gnu::noinline]] uint32_t HashIpv6Flow(const FlowKey& key) {
  const std::array<uint64_t, 5> words = {key.source.high, key.source.low, key.destination.high,
                                         key.destination.low, key.GetTransportWord()};
  return XXH3_64bits(words.data(), sizeof words);
}

}  // namespace

bool HasPorts(uint8_t protocol) {
  return protocol == IPPROTO_UDP || protocol == IPPROTO_TCP || protocol == IPPROTO_SCTP ||
         protocol == IPPROTO_DCCP || protocol == IPPROTO_UDPLITE;
}

FlowKey GetFlowKey(IpPacket packet) {
  FlowKey key{packet.source(), packet.destination(), 0, 0, packet.protocol()};
  if (HasPorts(key.protocol) && !packet.is_fragment()) {
    ByteReader reader(packet.payload());
    key.source_port = reader.Read<uint16_t>();
    key.destination_port = reader.Read<uint16_t>();
  }
  return key;
}

uint32_t HashFlow(const FlowKey& key) {
  if (!key.source.is_ipv4()) return HashIpv6Flow(key);
  const std::array<uint64_t, 2> words = {uint64_t{key.source.ipv4()} << 32 | key.destination.ipv4(),
                                         key.GetTransportWord()};
  return XXH3_64bits(words.data(), sizeof words);
}

}  // namespace suvi
