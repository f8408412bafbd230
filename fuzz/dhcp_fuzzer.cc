// The DHCP parser and server. Each reply must fit the smallest MTU, and parse with its checksums.
#include <netinet/in.h>

#include "core/gateway/dhcp.h"
#include "fuzz_support.h"

namespace suvi {
namespace {

constexpr size_t kUdpHeaderSize = 8;
constexpr size_t kFixedFieldsSize = 44;
constexpr size_t kCookieOffset = 236;

// The flags let the input past the checks that a mutation would rarely satisfy.
std::vector<uint8_t> BuildPacket(ByteReader input) {
  const auto flags = input.Read<uint8_t>();
  std::vector<uint8_t> packet(kMinIpv4HeaderSize + kUdpHeaderSize);
  const auto append = [&](Bytes bytes) { packet.insert(packet.end(), bytes.begin(), bytes.end()); };
  if ((flags & 1) != 0) {
    append(std::array<uint8_t, 4>{1, 1, 6, 0});
    append(input.ReadBytes((flags & 2) != 0 ? 12 : kFixedFieldsSize + input.Read<uint8_t>()));
    packet.resize(kMinIpv4HeaderSize + kUdpHeaderSize + kCookieOffset);
    append(std::array<uint8_t, 7>{0x63, 0x82, 0x53, 0x63, 53, 1, static_cast<uint8_t>(flags >> 4)});
  }
  const auto header_change = (flags & 4) != 0 ? input.Read<uint32_t>() : 0;
  append(input.rest());
  const size_t udp_size = packet.size() - kMinIpv4HeaderSize;
  StoreInteger<uint32_t>(&packet[kMinIpv4HeaderSize], 68 << 16 | 67);
  StoreInteger<uint32_t>(&packet[kMinIpv4HeaderSize + 4], udp_size << 16 ^ header_change);
  WriteIpv4Header(INADDR_ANY, INADDR_BROADCAST, IPPROTO_UDP, udp_size, packet.data());
  packet.shrink_to_fit();
  return packet;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::vector<uint8_t> bytes = BuildPacket(ByteReader({data, size}));
  const IpPacket packet = IpPacket::Parse(bytes).value();
  AbortUnless(IsDhcpPacket(packet));
  const std::optional<DhcpRequest> request = DhcpRequest::Parse(packet);
  if (!request || !request->is_supported) return 0;
  std::vector<uint8_t> output(576);
  const DhcpServer server(GetFileTopology().addresses, {}, output.size());
  const DhcpType reply_type = server.ChooseReply(*request);
  if (reply_type == DhcpType::kNone) return 0;
  output.resize(server.WriteReply(*request, reply_type, output.data()));
  const DhcpRequest reply = DhcpRequest::Parse(IpPacket::Parse(output).value()).value();
  AbortUnless(!reply.is_supported && reply.type == reply_type &&
              reply.transaction_id == request->transaction_id &&
              reply.client_mac == request->client_mac &&
              std::ranges::equal(reply.client_id, request->client_id));
  return 0;
}

}  // namespace suvi
