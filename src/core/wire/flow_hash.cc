#include "core/wire/flow_hash.h"

#include <netinet/in.h>

#include <array>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace suvi {

bool HasPorts(uint8_t protocol) {
  return protocol == IPPROTO_UDP || protocol == IPPROTO_TCP || protocol == IPPROTO_SCTP ||
         protocol == IPPROTO_DCCP || protocol == IPPROTO_UDPLITE;
}

FlowKey GetFlowKey(Ipv4Packet packet) {
  FlowKey key{packet.source(), packet.destination(), 0, 0, packet.protocol()};
  if (HasPorts(key.protocol) && !packet.is_fragment()) {
    ByteReader reader(packet.payload());
    key.source_port = reader.Read<uint16_t>();
    key.destination_port = reader.Read<uint16_t>();
  }
  return key;
}

uint32_t HashFlow(const FlowKey& key) {
  const std::array<uint64_t, 2> words = {
      uint64_t{key.source} << 32 | key.destination,
      uint64_t{key.protocol} << 32 | uint64_t{key.source_port} << 16 | key.destination_port};
  return XXH3_64bits(words.data(), sizeof words);
}

}  // namespace suvi
