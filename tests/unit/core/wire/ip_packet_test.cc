#include "core/wire/ip_packet.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"
#include "core/wire/flow_hash.h"

namespace suvi {
namespace {

using UdpPacket = std::array<uint8_t, 28>;

UdpPacket MakePacket(Random& random, uint16_t fragment_field) {
  UdpPacket packet{};
  for (uint8_t& byte : packet) byte = random();
  packet[0] = 0x45;
  StoreInteger<uint16_t>(&packet[2], packet.size());
  StoreInteger<uint16_t>(&packet[6], fragment_field);
  packet[8] |= 2;
  packet[9] = 17;
  StoreInteger<uint16_t>(&packet[10], 0);
  StoreInteger<uint16_t>(&packet[10], ComputeChecksum(Bytes(packet).first(kMinIpv4HeaderSize)));
  return packet;
}

TEST(Ipv4Test, HeaderChangesKeepChecksumCorrect) {
  Random random(1);
  for (int iteration = 0; iteration < 200'000; ++iteration) {
    const UdpPacket original = MakePacket(random, 0);
    UdpPacket packet = original;
    DecrementTtl(packet.data());
    MarkCongestion(packet.data());
    ASSERT_EQ(IpPacket::Parse(packet).value().ttl(), original[8] - 1);
    ASSERT_EQ(packet[1], (original[1] & 3) == 0 ? original[1] : original[1] | 3);
  }
}

TEST(Ipv4Test, RejectsTruncatedAndCorruptedPackets) {
  Random random(2);
  UdpPacket packet = MakePacket(random, 0);
  EXPECT_FALSE(IpPacket::Parse(Bytes(packet).first(packet.size() - 1)));
  packet[13] ^= 1;
  EXPECT_FALSE(IpPacket::Parse(packet));
}

TEST(FlowKeyTest, HasPortsOnlyForWholePackets) {
  Random random(3);
  const UdpPacket whole = MakePacket(random, 0x4000);
  EXPECT_EQ(GetFlowKey(IpPacket::Parse(whole).value()).source_port,
            LoadInteger<uint16_t>(&whole[20]));
  for (const uint16_t fragment_field : {0x2000, 0x0001}) {
    const UdpPacket fragment = MakePacket(random, fragment_field);
    EXPECT_EQ(GetFlowKey(IpPacket::Parse(fragment).value()).source_port, 0);
  }
}

}  // namespace
}  // namespace suvi
