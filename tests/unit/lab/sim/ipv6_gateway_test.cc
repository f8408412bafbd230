// A ToR as its hosts' IPv6 router, seen through the host ports.
#include "core/gateway/ipv6_gateway.h"

#include <gmock/gmock.h>
#include <netinet/icmp6.h>

#include "core/config/values.h"
#include "ipv6_frames.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

using testing::IsEmpty;

constexpr HostIndex kNear = 0;
constexpr HostIndex kFar = 4;
constexpr uint64_t kHostMac = 0x02'00'00'00'00'07;
constexpr uint64_t kOtherMac = kHostMac + 1;

uint64_t GetDestinationMac(const Frame& frame) { return LoadInteger<uint64_t>(frame.data()) >> 16; }

std::string FormatHex(Bytes bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

// Returns "SOURCE > DESTINATION, HOP LIMIT: TYPE/CODE" of an ICMPv6 frame with a correct checksum.
std::string DescribeMessage(const Frame& frame) {
  EXPECT_EQ(SumIpv6Payload(frame, IPPROTO_ICMPV6), 0xffff);
  EXPECT_EQ(LoadInteger<uint16_t>(&frame[18]), frame.size() - kIpv6PayloadOffset);
  return fmt::format("{} > {}, {}: {}/{}", FormatIpAddress(LoadIpv6Address(&frame[22])),
                     FormatIpAddress(LoadIpv6Address(&frame[38])), frame[21],
                     frame[kIpv6PayloadOffset], frame[kIpv6PayloadOffset + 1]);
}

// What follows the checksum.
std::string FormatBody(const Frame& frame) {
  return FormatHex(Bytes(frame).subspan(kIpv6PayloadOffset + 4));
}

Ipv6Frame MakeMessage(uint8_t type, const char* source, const char* destination,
                      const char* target = nullptr, const Frame& options = {}) {
  Ipv6Frame frame{ParseIpAddress(source),
                  ParseIpAddress(destination),
                  IPPROTO_ICMPV6,
                  {type, 0, 0, 0, 0, 0, 0, 0}};
  if (type >= ND_ROUTER_SOLICIT) frame.hop_limit = 255;
  if (target != nullptr) AppendAddress(frame.payload, ParseIpAddress(target));
  frame.payload.insert(frame.payload.end(), options.begin(), options.end());
  return frame;
}

Ipv6Frame SetOtherMac(Ipv6Frame frame) {
  frame.source_mac = kOtherMac;
  return frame;
}

Topology BuildIpv6Clos() {
  Topology topology = BuildTestClos({"probe_period=20ms"});
  AssignIpv6Addresses(topology, ParseNetwork6("fd00:5::/48"));
  topology.addresses.AddPrefix({ParseIpAddress("2001:db8::"), 32, {2, 0}});
  return topology;
}

class Ipv6GatewayTest : public testing::Test, private HostDriver {
 protected:
  Ipv6GatewayTest() {
    fabric_.AttachHosts(*this);
    for (const HostIndex host : {kNear, kFar}) connections_[host] = fabric_.ConnectHost(host);
  }

  void Reconnect(HostIndex host) {
    connections_[host]->is_closed = true;
    connections_[host] = fabric_.ConnectHost(host);
  }

  void Send(HostIndex host, const Ipv6Frame& frame) {
    connections_[host]->to_switch.WriteFrame(frame.Build());
    fabric_.WakeHost(host);
  }

  // Leaves out ARP.
  std::vector<Frame> Receive(HostIndex host, Duration duration = 10ms) {
    fabric_.RunFor(duration);
    std::vector<Frame> frames;
    while (const auto frame = connections_[host]->to_host.ReadFrame()) {
      if (LoadInteger<uint16_t>(&(*frame)[12]) != kArpEtherType)
        frames.emplace_back(frame->begin(), frame->end());
    }
    return frames;
  }

  std::vector<Frame> Exchange(const Ipv6Frame& frame) {
    Send(kNear, frame);
    return Receive(kNear);
  }

  Frame GetAnswer(const Ipv6Frame& frame) {
    const std::vector<Frame> frames = Exchange(frame);
    EXPECT_EQ(frames.size(), 1);
    return frames.at(0);
  }

  // Returns the MAC address to which kNear's port sends a packet for `address`.
  uint64_t GetStationMac(const char* address) {
    Send(kFar, {ParseIpAddress("fd00:5:0:200::2"), ParseIpAddress(address)});
    const std::vector<Frame> frames = Receive(kNear);
    EXPECT_EQ(frames.at(frames.size() - 1)[20], IPPROTO_UDP);
    return GetDestinationMac(frames.back());
  }

  TestFabric fabric_{BuildIpv6Clos()};
  const SwitchCounters& counters_ = fabric_.GetCounters("tor-0-0");

 private:
  TimePoint RunHost(HostIndex /*host*/, TimePoint /*now*/) override { return kNever; }

  std::array<std::shared_ptr<SimulatedConnection>, kFar + 1> connections_;
};

TEST_F(Ipv6GatewayTest, RouterAdvertisementHasThePortsPrefixAndMtu) {
  Send(kFar, MakeMessage(ND_ROUTER_SOLICIT, "::", "ff02::2"));
  const Frame frame = Receive(kFar).at(0);
  EXPECT_EQ(GetDestinationMac(frame), kHostMac);
  EXPECT_EQ(DescribeMessage(frame), "fe80::1 > ff02::1, 255: 134/0");
  // RFC 4861, sections 4.2 and 4.6.
  EXPECT_EQ(FormatBody(frame),
            "00002328"
            "0000000000000000"
            "0101025356000002"
            "05010000000005dc"
            "030440c0"
            "00015180"
            "00003840"
            "00000000"
            "fd000005000002000000000000000000");
}

TEST_F(Ipv6GatewayTest, AdvertisementsRecurWithoutSolicitation) {
  Exchange(MakeMessage(ICMP6_ECHO_REQUEST, "fd00:5::2", "fd00:5::1"));
  EXPECT_THAT(Receive(kNear, 15s), IsEmpty());
  EXPECT_EQ(GetDestinationMac(Receive(kNear, 2s).at(0)), kHostMac);
  EXPECT_EQ(GetDestinationMac(Receive(kFar).at(0)), 0x3333'0000'0001);
  EXPECT_THAT(Receive(kNear, 2s), IsEmpty());
}

TEST_F(Ipv6GatewayTest, SolicitationsAreAnsweredForTheGatewayAndOtherHosts) {
  const auto solicit = [&](const char* source, const char* target) {
    return MakeMessage(ND_NEIGHBOR_SOLICIT, source, "ff02::1:ff00:1", target);
  };
  Frame frame = GetAnswer(solicit("fe80::7", "fe80::1"));
  EXPECT_EQ(DescribeMessage(frame), "fe80::1 > fe80::7, 255: 136/0");
  EXPECT_EQ(FormatBody(frame),
            "e0000000"
            "fe800000000000000000000000000001"
            "0201025356000000");
  frame = GetAnswer(solicit("::", "fd00:5::1"));
  EXPECT_EQ(DescribeMessage(frame), "fd00:5::1 > ff02::1, 255: 136/0");
  EXPECT_THAT(FormatBody(frame), testing::StartsWith("a0000000"));
  EXPECT_THAT(FormatBody(GetAnswer(solicit("fd00:5::2", "fd00:5:0:1::2"))),
              testing::StartsWith("40000000"));
  // An answer would make duplicate address detection fail.
  for (const char* target : {"fd00:5::2", "fd00:5::1234:1", "fe80::7", "2001:db8::1"}) {
    EXPECT_THAT(Exchange(solicit("::", target)), IsEmpty()) << target;
  }
  EXPECT_EQ(counters_.refused.GetTotal(), 0);
}

TEST_F(Ipv6GatewayTest, InvalidDiscoveryMessagesAreCountedAndUnanswered) {
  const auto solicit = [](const char* source, const char* destination, const Frame& options = {}) {
    return MakeMessage(ND_NEIGHBOR_SOLICIT, source, destination, "fe80::1", options);
  };
  std::vector<Ipv6Frame> frames = {
      solicit("fe80::7", "fe80::1", {1, 0, 2, 0, 0, 0, 0, 7}),
      solicit("fe80::7", "fe80::1", {14, 2, 0, 0, 0, 0, 0, 0}),
      solicit("fe80::7", "fe80::1", {14}),
      solicit("::", "fe80::1"),
      solicit("::", "ff02::1:ff00:1", {1, 1, 2, 0, 0, 0, 0, 7}),
      solicit("ff02::1", "fe80::1"),
      MakeMessage(ND_NEIGHBOR_SOLICIT, "fe80::7", "fe80::1"),
      MakeMessage(ND_NEIGHBOR_SOLICIT, "fe80::7", "fe80::1", "ff02::2"),
      MakeMessage(ND_NEIGHBOR_SOLICIT, "fe80::7", "fe80::1", "::ffff:0:c612:3")};
  frames.back().payload[8 + 9] = frames.back().payload[8 + 8] = 0;
  frames.back().payload[8 + 10] = frames.back().payload[8 + 11] = 0xff;
  frames.emplace_back(solicit("fe80::7", "fe80::1")).hop_limit = 254;
  frames.emplace_back(solicit("fe80::7", "fe80::1")).payload[1] = 1;
  frames.emplace_back(MakeMessage(ND_NEIGHBOR_ADVERT, "fe80::7", "ff02::1", "fd00:5::2"))
      .payload[4] = 0x40;
  for (const Ipv6Frame& frame : frames) EXPECT_THAT(Exchange(frame), IsEmpty());
  EXPECT_EQ(counters_.refused[RefusalReason::kMalformed].Get(), frames.size());
  EXPECT_EQ(counters_.refused.GetTotal(), frames.size());
}

TEST_F(Ipv6GatewayTest, MulticastIsCountedUnlessItIsAListenerReport) {
  Ipv6Frame report = MakeMessage(143, "::", "ff02::16");
  report.headers = {{IPPROTO_HOPOPTS}};
  for (const Ipv6Frame& frame : {report, Ipv6Frame{.destination = ParseIpAddress("ff02::fb")},
                                 MakeMessage(ND_ROUTER_ADVERT, "fe80::7", "ff02::1")}) {
    EXPECT_THAT(Exchange(frame), IsEmpty());
  }
  EXPECT_EQ(counters_.refused[RefusalReason::kUnsupportedType].Get(), 2);
  EXPECT_EQ(counters_.refused.GetTotal() + counters_.accepted.Get(), 2);
}

TEST_F(Ipv6GatewayTest, PortSendsOnlyFromItsOwnAddresses) {
  const auto sources = {
      "fd00:5:0:1::2", "fd00:5::1", "2001:db8::1", "fe80::7", "::", "::1", "ff02::1"};
  for (const char* source : sources) Exchange({.source = ParseIpAddress(source)});
  EXPECT_EQ(counters_.refused[RefusalReason::kInvalidSource].Get(), sources.size());
  Exchange(MakeMessage(ICMP6_ECHO_REQUEST, "fd00:5::2", "fe80::1"));
  Ipv6Frame routed{ParseIpAddress("2001:db8::1"), ParseIpAddress("fd00:5::abcd")};
  Send(kFar, routed);
  --routed.hop_limit;
  EXPECT_EQ(FormatHex(Bytes(Receive(kNear).at(0)).subspan(12)),
            FormatHex(Bytes(routed.Build()).subspan(12)));
}

TEST_F(Ipv6GatewayTest, ErrorsQuoteTheirCauseWithinTheMinimumMtu) {
  const Ipv6Frame large{.payload = Frame(1461, 0x5a)};
  const Frame frame = GetAnswer(large);
  EXPECT_EQ(DescribeMessage(frame), "fd00:5::1 > fd00:5::2, 64: 2/0");
  EXPECT_EQ(FormatBody(frame),
            "000005dc" + FormatHex(Bytes(large.Build()).subspan(kEthernetHeaderSize, 1232)));
  EXPECT_EQ(DescribeMessage(GetAnswer({.hop_limit = 1})), "fd00:5::1 > fd00:5::2, 64: 3/0");
  EXPECT_EQ(DescribeMessage(GetAnswer({.destination = ParseIpAddress("fd00:5:0:2::2")})),
            "fd00:5::1 > fd00:5::2, 64: 1/3");
  EXPECT_EQ(DescribeMessage(GetAnswer({ParseIpAddress("fe80::7"), ParseIpAddress("fe80::1")})),
            "fe80::1 > fe80::7, 64: 1/4");
  EXPECT_EQ(DescribeMessage(GetAnswer(MakeMessage(ICMP6_ECHO_REQUEST, "fe80::7", "fe80::1"))),
            "fe80::1 > fe80::7, 64: 129/0");
}

TEST_F(Ipv6GatewayTest, NoErrorAnswersAnErrorOrALaterFragment) {
  Ipv6Frame error = MakeMessage(ICMP6_DST_UNREACH, "fd00:5::2", "fd00:6::2");
  EXPECT_THAT(Exchange(error), IsEmpty());
  error.headers = {{IPPROTO_FRAGMENT, 1}, {IPPROTO_DSTOPTS}};
  EXPECT_THAT(Exchange(error), IsEmpty());
  EXPECT_THAT(Exchange({.headers = {{IPPROTO_FRAGMENT, 800}}, .hop_limit = 1}), IsEmpty());
  EXPECT_EQ(counters_.dropped.GetTotal(), 3);
}

TEST_F(Ipv6GatewayTest, PortSolicitsForTheAddressOfAWaitingPacket) {
  Send(kFar, {ParseIpAddress("fd00:5:0:200::2"), ParseIpAddress("fd00:5::1234:5678")});
  const Frame request = Receive(kNear).at(0);
  EXPECT_EQ(GetDestinationMac(request), 0x3333'ff34'5678);
  EXPECT_EQ(DescribeMessage(request), "fe80::1 > ff02::1:ff34:5678, 255: 135/0");
  EXPECT_EQ(FormatBody(request),
            "00000000"
            "fd000005000000000000000012345678"
            "0101025356000000");
  const Frame packet = GetAnswer(MakeMessage(ND_NEIGHBOR_ADVERT, "fe80::7", "fe80::1",
                                             "fd00:5::1234:5678", {2, 1, 2, 0, 0, 0, 0, 8}));
  EXPECT_EQ(GetDestinationMac(packet), kOtherMac);
  EXPECT_EQ(packet[20], IPPROTO_UDP);
}

TEST_F(Ipv6GatewayTest, StationKeepsThePortWithANewMacAddress) {
  const Ipv6Frame message = MakeMessage(ND_NEIGHBOR_ADVERT, "fd00:5::99", "ff02::1", "fd00:5::99");
  Exchange(message);
  Exchange(SetOtherMac(message));
  EXPECT_EQ(GetStationMac("fd00:5::99"), kOtherMac);
}

TEST_F(Ipv6GatewayTest, PortSearchesForTheRouterOfAPrefix) {
  // From an address in the port's prefix, and from one behind the router.
  for (const char* address : {"fd00:5:0:200::99", "2001:db8::1"}) {
    Reconnect(kFar);
    Send(kNear, {ParseIpAddress("fd00:5::2"), ParseIpAddress("2001:db8::2")});
    const std::vector<Frame> frames = Receive(kFar, 250ms);
    ASSERT_EQ(frames.size(), 3);
    EXPECT_EQ(DescribeMessage(frames[1]), "fd00:5:0:200::1 > ff02::1, 64: 128/0");
    Ipv6Frame reply = MakeMessage(ICMP6_ECHO_REPLY, address, "fd00:5:0:200::1");
    std::copy_n(&frames[1][kIpv6PayloadOffset + 4], 4, &reply.payload[4]);
    Send(kFar, reply);
    const Frame packet = Receive(kFar).at(0);
    EXPECT_EQ(packet[20], IPPROTO_UDP);
    EXPECT_EQ(GetDestinationMac(packet), kHostMac);
  }
  EXPECT_EQ(fabric_.GetCounters("tor-1-0").host_ports[0].refused.Get(), 0);
}

TEST_F(Ipv6GatewayTest, SecondStationTakesThePortOnlyWhenTheFirstStopsAnswering) {
  const Ipv6Frame first = MakeMessage(ND_NEIGHBOR_ADVERT, "fe80::7", "fe80::1", "fd00:5::7");
  const Ipv6Frame second = SetOtherMac({.source = ParseIpAddress("fd00:5::8")});
  const Ipv6Frame solicitation = SetOtherMac(MakeMessage(ND_ROUTER_SOLICIT, "fe80::8", "ff02::2"));
  Exchange(first);
  for (int count = 0; count < 3; ++count) {
    // The port asks the first station again.
    EXPECT_THAT(FormatBody(GetAnswer(solicitation)),
                testing::HasSubstr("fd000005000000000000000000000007"));
    Exchange(first);
    Exchange(second);
    EXPECT_EQ(GetStationMac("fd00:5::8"), kHostMac);
    Receive(kNear, 1s);
  }
  Exchange(second);
  Receive(kNear, 1s);
  EXPECT_EQ(GetAnswer(solicitation)[kIpv6PayloadOffset], ND_ROUTER_ADVERT);
  Exchange(second);
  EXPECT_EQ(GetStationMac("fd00:5::8"), kOtherMac);
  // The default address takes the port at once.
  Exchange({});
  EXPECT_EQ(GetStationMac("fd00:5::8"), kHostMac);
}

}  // namespace
}  // namespace suvi
