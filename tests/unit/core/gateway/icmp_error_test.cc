#include <gtest/gtest.h>
#include <netinet/in.h>

#include "core/gateway/gateway.h"

namespace suvi {
namespace {

constexpr Ipv4Address kNetwork = 0xc6120000;
constexpr Ipv4Address kHost = kNetwork + 2;

// Returns whether the gateway of 198.18.0.0/26 answers a UDP packet with "host unreachable".
bool IsErrorSent(Ipv4Address source, Ipv4Address destination) {
  const AddressPlan addresses{.network = kNetwork, .rack_prefix_length = 26, .first_hosts = {0, 1}};
  std::array<uint8_t, kMinIpv4HeaderSize + 8> packet{};
  ByteWriter writer(packet.data());
  writer.Write<uint64_t>((0x4500'0000 + packet.size()) << 32);
  writer.Write<uint32_t>(64 << 24 | IPPROTO_UDP << 16);
  writer.Write<uint32_t>(source);
  writer.Write<uint32_t>(destination);
  StoreInteger<uint16_t>(&packet[10], ComputeChecksum(Bytes(packet).first(kMinIpv4HeaderSize)));
  const IpPacket cause = IpPacket::Parse(packet).value();
  std::array<uint8_t, 1500> output{};
  return Gateway(addresses, {}, output.size())
             .WriteIcmpError(IcmpError::kHostUnreachable, cause, output.data()) > 0;
}

TEST(IcmpErrorTest, IsSentOnlyForPacketsBetweenSingleHosts) {
  EXPECT_TRUE(IsErrorSent(kHost, kNetwork + 62));
  EXPECT_FALSE(IsErrorSent(kHost, kNetwork + 63));
  EXPECT_FALSE(IsErrorSent(kHost, INADDR_BROADCAST));
  EXPECT_FALSE(IsErrorSent(kHost, INADDR_ALLHOSTS_GROUP));
  EXPECT_FALSE(IsErrorSent(INADDR_ANY, kNetwork + 62));
  EXPECT_FALSE(IsErrorSent(INADDR_ALLHOSTS_GROUP, kNetwork + 62));
}

}  // namespace
}  // namespace suvi
