#include <gtest/gtest.h>

#include "core/wire/flow_hash.h"
#include "ipv6_frames.h"

namespace suvi {
namespace {

constexpr TestExtensionHeader kOptions{IPPROTO_DSTOPTS};
constexpr TestExtensionHeader kHopByHop{IPPROTO_HOPOPTS};

FlowKey GetKey(const Ipv6Frame& frame) { return GetFlowKey(ParseIpFrame(frame.Build()).value()); }

TEST(Ipv6PacketTest, FlowHasThePortsBehindExtensionHeadersAndNoLabel) {
  const FlowKey key = GetKey({});
  EXPECT_EQ(key, (FlowKey{Ipv6Frame().source, Ipv6Frame().destination, 1000, 2000, IPPROTO_UDP}));
  EXPECT_EQ(GetKey({.type_of_service = 0xff, .flow_label = 0xfffff}), key);
  EXPECT_EQ(GetKey({.headers = {kHopByHop, kOptions, {IPPROTO_ROUTING, 255}, kOptions}}), key);
  // An atomic fragment, with its reserved bits set.
  EXPECT_EQ(GetKey({.headers = {{IPPROTO_FRAGMENT, 6}, kOptions}}), key);
  EXPECT_EQ(GetKey({.headers = std::vector(kMaxExtensionHeaderCount, kOptions)}), key);
}

TEST(Ipv6PacketTest, EachAddressBitChangesTheFlowHash) {
  const FlowKey key = GetKey({});
  for (int bit = 0; bit < 256; ++bit) {
    FlowKey other = key;
    IpAddress& address = bit < 128 ? other.source : other.destination;
    address = IpAddress::FromValue(address.value() ^ IpAddress::Value{1} << bit % 128);
    EXPECT_NE(HashFlow(other), HashFlow(key)) << bit;
  }
}

TEST(Ipv6PacketTest, FragmentsHaveTheirDatagramAndNoPorts) {
  for (const uint16_t field : {1, 8 * 100 + 1, 8 * 200}) {
    const Frame frame =
        Ipv6Frame{.headers = {kOptions, {IPPROTO_FRAGMENT, field}}, .datagram_id = 0x12345678}
            .Build();
    const IpPacket packet = ParseIpFrame(frame).value();
    EXPECT_TRUE(packet.is_fragment());
    EXPECT_EQ(packet.is_later_fragment(), field > 1);
    EXPECT_EQ(packet.has_more_fragments(), field % 2 == 1);
    EXPECT_EQ(packet.datagram_id(), 0x12345678);
    EXPECT_EQ(packet.payload().size(), 8);
    EXPECT_EQ(GetFlowKey(packet),
              (FlowKey{packet.source(), packet.destination(), 0, 0, IPPROTO_UDP}));
  }
}

TEST(Ipv6PacketTest, InvalidHeadersAreRefused) {
  const Frame frame =
      Ipv6Frame{.payload = {}, .headers = {kHopByHop, {IPPROTO_ROUTING, 1}}}.Build();
  for (size_t size = 0; size < frame.size(); ++size) {
    Frame truncated(frame.begin(), frame.begin() + size);
    EXPECT_FALSE(ParseIpFrame(truncated)) << size;
    if (size < kIpv6PayloadOffset) continue;
    SetIpSize(&truncated[kEthernetHeaderSize], size - kEthernetHeaderSize);
    EXPECT_FALSE(ParseIpFrame(truncated)) << size;
  }
  for (const Ipv6Frame& invalid :
       {Ipv6Frame{.headers = std::vector(kMaxExtensionHeaderCount + 1, kOptions)},
        Ipv6Frame{.headers = {kOptions, kHopByHop}},
        // A mapped address would pass for an IPv4 host's.
        Ipv6Frame{.source = Ipv4Address{0xc6120002}},
        Ipv6Frame{.destination = Ipv4Address{0xc6120002}}}) {
    EXPECT_FALSE(ParseIpFrame(invalid.Build()));
  }
}

TEST(Ipv6PacketTest, HopChangesOnlyTheHopLimitAndTheEcnField) {
  for (int service = 0; service <= UINT8_MAX; ++service) {
    Ipv6Frame fields{.type_of_service = static_cast<uint8_t>(service), .flow_label = 0xabcde};
    Frame frame = fields.Build();
    EXPECT_EQ(ParseIpFrame(frame).value().dscp(), service >> 2);
    DecrementTtl(&frame[kEthernetHeaderSize]);
    MarkCongestion(&frame[kEthernetHeaderSize]);
    --fields.hop_limit;
    if (service % 4 != 0) fields.type_of_service |= 3;
    EXPECT_EQ(frame, fields.Build());
  }
}

}  // namespace
}  // namespace suvi
