// A ToR as its hosts' IP gateway, seen through the host ports.
#include <gmock/gmock.h>
#include <netinet/ip_icmp.h>
#include <netinet/tcp.h>

#include "core/runtime/switch_limits.h"
#include "core/wire/ip_packet.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

using Frame = std::vector<uint8_t>;

constexpr MacAddress kHostMac = {2, 0, 0, 0, 0, 7};
constexpr MacAddress kOtherMac = {2, 0, 0, 0, 0, 8};
constexpr MacAddress kEveryHostMac = {0xff, 0xff, 0xff, 0xff, 0xff, 0xff};
constexpr HostIndex kNear = 0;
constexpr HostIndex kFar = 4;
// In 10.1.0.0/16, which lies behind kFar.
constexpr Ipv4Address kRoutedAddress = 0x0a010203;
// Offsets in a frame.
constexpr size_t kTypeOffset = 12;
constexpr size_t kArpOperationOffset = 20;
constexpr size_t kArpSenderMacOffset = 22;
constexpr size_t kArpTargetOffset = 38;
constexpr size_t kIcmpOffset = 34;

MacAddress GetMac(const Frame& frame, size_t offset) {
  MacAddress mac;
  std::copy_n(frame.begin() + offset, mac.size(), mac.begin());
  return mac;
}

Frame BuildFrame(uint16_t type, size_t payload_size) {
  Frame frame(kEthernetHeaderSize + payload_size);
  ByteWriter writer(frame.data());
  writer.WriteBytes(kEveryHostMac);
  writer.WriteBytes(kHostMac);
  writer.Write<uint16_t>(type);
  return frame;
}

Frame BuildArp(uint16_t operation, Ipv4Address sender, Ipv4Address target) {
  Frame frame = BuildFrame(kArpEtherType, 28);
  ByteWriter writer(&frame[kEthernetHeaderSize]);
  writer.Write<uint64_t>(0x0001'0800'06'04'0000 + operation);
  writer.WriteBytes(kHostMac);
  writer.Write<uint32_t>(sender);
  StoreInteger<uint32_t>(&frame[kArpTargetOffset], target);
  return frame;
}

Frame BuildPing(Ipv4Address source, Ipv4Address destination, size_t size = 84, uint8_t ttl = 64) {
  Frame frame = BuildFrame(kIpv4EtherType, size);
  uint8_t* packet = &frame[kEthernetHeaderSize];
  ByteWriter writer(packet);
  writer.Write<uint32_t>(0x4500'0000 + size);
  writer.Write<uint32_t>(IP_DF);
  writer.Write<uint32_t>(ttl << 24 | IPPROTO_ICMP << 16);
  writer.Write<uint32_t>(source);
  writer.Write<uint32_t>(destination);
  writer.Write<uint8_t>(ICMP_ECHO);
  frame.back() = 0x5a;
  StoreInteger<uint16_t>(packet + 10, ComputeChecksum({packet, kMinIpv4HeaderSize}));
  StoreInteger<uint16_t>(&frame[kIcmpOffset + 2],
                         ComputeChecksum(Bytes(frame).subspan(kIcmpOffset)));
  return frame;
}

// Returns `frame` as the device with kOtherMac sends it.
Frame SetOtherMac(Frame frame) {
  std::copy(kOtherMac.begin(), kOtherMac.end(), &frame[kOtherMac.size()]);
  if (LoadInteger<uint16_t>(&frame[kTypeOffset]) == kArpEtherType) {
    std::copy(kOtherMac.begin(), kOtherMac.end(), &frame[kArpSenderMacOffset]);
  }
  return frame;
}

bool IsArp(const Frame& frame) {
  return LoadInteger<uint16_t>(&frame[kTypeOffset]) == kArpEtherType;
}

Topology BuildClosWithPrefix() {
  Topology topology = BuildTestClos();
  topology.addresses.AddPrefix({kRoutedAddress & GetNetmask(16), 16, {2, 0}});
  return topology;
}

class GatewayTest : public testing::Test, private HostDriver {
 protected:
  GatewayTest() {
    fabric_.AttachHosts(*this);
    for (const HostIndex host : {kNear, kFar}) connections_[host] = fabric_.ConnectHost(host);
  }

  void ReplaceClient(HostIndex host) {
    connections_[host]->is_closed = true;
    connections_[host] = fabric_.ConnectHost(host);
  }

  void CloseClient(HostIndex host) {
    connections_[host]->is_closed = true;
    fabric_.WakeHost(host);
  }

  void Send(HostIndex host, const Frame& frame) {
    connections_[host]->to_switch.WriteFrame(frame);
    fabric_.WakeHost(host);
  }

  std::vector<Frame> Receive(HostIndex host, Duration duration = 10ms) {
    fabric_.RunFor(duration);
    std::vector<Frame> frames;
    while (const auto frame = connections_[host]->to_host.ReadFrame()) {
      frames.emplace_back(frame->begin(), frame->end());
    }
    return frames;
  }

  // Returns the type and code of the gateway's only answer to `frame`.
  uint16_t GetIcmpAnswer(const Frame& frame) {
    Send(kNear, frame);
    const std::vector<Frame> frames = Receive(kNear);
    EXPECT_EQ(frames.size(), 1);
    const auto packet = IpPacket::Parse(Bytes(frames.at(0)).subspan(kEthernetHeaderSize)).value();
    EXPECT_EQ(packet.source(), gateway_);
    EXPECT_EQ(packet.destination(), near_);
    EXPECT_EQ(ComputeChecksum(packet.payload()), 0);
    return LoadInteger<uint16_t>(packet.payload().data());
  }

  TestFabric fabric_{BuildClosWithPrefix()};
  const Ipv4Address gateway_ = fabric_.topology().addresses.GetGatewayAddress(0);
  const Ipv4Address near_ = fabric_.topology().addresses.GetHostAddress({0, 0});
  const Ipv4Address far_ = fabric_.topology().addresses.GetHostAddress({2, 0});
  const SwitchCounters& counters_ = fabric_.GetCounters("tor-0-0");

 private:
  TimePoint RunHost(HostIndex /*host*/, TimePoint /*now*/) override { return kNever; }

  std::array<std::shared_ptr<SimulatedConnection>, kFar + 1> connections_;
};

TEST_F(GatewayTest, AnswersArpForItselfButNotForTheHostsOwnAddress) {
  Send(kNear, BuildArp(1, 0, near_));
  Send(kNear, BuildArp(1, near_, gateway_));
  const std::vector<Frame> frames = Receive(kNear);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(GetMac(frames[0], 0), kHostMac);
  EXPECT_EQ(LoadInteger<uint16_t>(&frames[0][kArpOperationOffset]), 2);
  EXPECT_EQ(GetMac(frames[0], kArpSenderMacOffset), AddressPlan::GetGatewayMac(0));
}

TEST_F(GatewayTest, AnswersPing) {
  EXPECT_EQ(GetIcmpAnswer(BuildPing(near_, gateway_)), ICMP_ECHOREPLY << 8);
  EXPECT_EQ(counters_.accepted.Get(), 0);
}

TEST_F(GatewayTest, ReportsAndCountsUndeliverablePackets) {
  EXPECT_EQ(GetIcmpAnswer(BuildPing(near_, far_, 1501)), ICMP_DEST_UNREACH << 8 | ICMP_FRAG_NEEDED);
  EXPECT_EQ(GetIcmpAnswer(BuildPing(near_, far_, 84, 1)), ICMP_TIME_EXCEEDED << 8 | ICMP_EXC_TTL);
  EXPECT_EQ(GetIcmpAnswer(BuildPing(near_, far_ + 2)), ICMP_DEST_UNREACH << 8 | ICMP_HOST_UNREACH);
  for (const auto reason : {LossReason::kTooBig, LossReason::kHostTtl, LossReason::kNoSuchHost}) {
    EXPECT_EQ(counters_.dropped[reason].Get(), 1) << GetName(reason);
  }
}

TEST_F(GatewayTest, DeliversPureTcpAcksThatWaitedOutAPause) {
  const auto send_segment = [&](size_t payload_size, uint8_t flags) {
    Frame frame = BuildPing(near_, far_, kMinIpv4HeaderSize + sizeof(tcphdr) + payload_size);
    frame[kEthernetHeaderSize + 9] = IPPROTO_TCP;
    SetIpSize(&frame[kEthernetHeaderSize], frame.size() - kEthernetHeaderSize);
    StoreInteger<uint16_t>(&frame[kIcmpOffset + 12], 5 << 12 | flags);
    Send(kNear, frame);
  };
  const Duration hold_timeout = fabric_.topology().settings.hold_timeout;
  for (const Duration pause : {hold_timeout - 10ms, hold_timeout + 10ms}) {
    fabric_.Inject("pause", "tor-0-0");
    send_segment(0, TH_ACK);
    send_segment(1, TH_ACK);
    send_segment(0, TH_ACK | TH_FIN);
    fabric_.RunFor(pause);
    fabric_.Inject("resume", "tor-0-0");
    fabric_.RunFor(kProbePeriod);
    send_segment(0, TH_ACK);
    fabric_.RunFor(500ms);
    EXPECT_EQ(std::ranges::count_if(Receive(kFar), std::not_fn(IsArp)), 4);
    EXPECT_EQ(counters_.dropped[LossReason::kHoldTimeout].Get(), 0);
  }
}

TEST_F(GatewayTest, ReportsARackThatWasGivenUpWithinARateLimit) {
  fabric_.Inject("kill", "tor-1-0");
  Send(kNear, BuildPing(near_, far_));
  fabric_.RunFor(fabric_.topology().settings.hold_timeout + 100ms);
  for (int index = 0; index < 100; ++index) Send(kNear, BuildPing(near_, far_));
  const std::vector<Frame> frames = Receive(kNear, 30ms + 32 * kProbePeriod);
  EXPECT_EQ(counters_.dropped[LossReason::kHoldTimeout].Get(), 100);
  EXPECT_THAT(frames.size(), testing::AllOf(testing::Gt(0), testing::Lt(25)));
  for (const Frame& frame : frames) {
    EXPECT_EQ(GetMac(frame, 0), kHostMac);
    EXPECT_EQ(LoadInteger<uint16_t>(&frame[kIcmpOffset]),
              ICMP_DEST_UNREACH << 8 | ICMP_HOST_UNREACH);
  }
}

TEST_F(GatewayTest, AsksForAnUnknownMacAddressBeforeItDelivers) {
  Send(kNear, BuildPing(near_, far_, 1500));
  std::vector<Frame> frames = Receive(kFar);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(LoadInteger<uint16_t>(&frames[0][kTypeOffset]), kArpEtherType);
  EXPECT_EQ(LoadInteger<uint32_t>(&frames[0][kArpTargetOffset]), far_);

  Send(kFar, BuildArp(2, far_, far_ - 1));
  frames = Receive(kFar);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(GetMac(frames[0], 0), kHostMac);
  const Frame expected = BuildPing(near_, far_, 1500, 63);
  ASSERT_EQ(frames[0].size(), expected.size());
  EXPECT_TRUE(std::equal(expected.begin() + kTypeOffset, expected.end(), &frames[0][kTypeOffset]));
}

TEST_F(GatewayTest, BroadcastsToAHostThatDoesNotAnswerArp) {
  Send(kNear, BuildPing(near_, far_));
  const std::vector<Frame> frames = Receive(kFar, 500ms);
  ASSERT_FALSE(frames.empty());
  EXPECT_EQ(LoadInteger<uint16_t>(&frames.back()[kTypeOffset]), kIpv4EtherType);
  EXPECT_EQ(GetMac(frames.back(), 0), kEveryHostMac);
}

TEST_F(GatewayTest, IgnoresTheMacAddressesOfOtherDevicesOnThePort) {
  Send(kFar, BuildArp(2, far_, far_ - 1));
  Send(kFar, SetOtherMac(BuildFrame(0x86dd, 40)));
  Send(kFar, SetOtherMac(BuildPing(0, INADDR_ALLHOSTS_GROUP)));
  Send(kFar, SetOtherMac(BuildArp(1, far_ + 100, far_ - 1)));
  std::vector<Frame> frames = Receive(kFar);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(GetMac(frames[0], 0), kOtherMac);

  Send(kNear, BuildPing(near_, far_));
  frames = Receive(kFar);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(GetMac(frames[0], 0), kHostMac);
}

TEST_F(GatewayTest, FindsTheChangedMacAddressOfASilentHost) {
  Send(kFar, BuildArp(2, far_, far_ - 1));
  MacAddress destination = kHostMac;
  for (int second = 0; second < 13; ++second) {
    Send(kNear, BuildPing(near_, far_));
    for (const Frame& frame : Receive(kFar, 1s)) {
      if (!IsArp(frame)) {
        destination = GetMac(frame, 0);
      } else if (GetMac(frame, 0) == kEveryHostMac) {
        Send(kFar, SetOtherMac(BuildArp(2, far_, far_ - 1)));
      }
    }
  }
  EXPECT_EQ(destination, kOtherMac);
}

TEST_F(GatewayTest, AsksAHostThatAnswersTenTimesASecondAndAnotherOnce) {
  for (const bool answers : {true, false}) {
    Send(kFar, BuildArp(2, far_, far_ - 1));
    int request_count = 0;
    for (int step = 0; step < 200; ++step) {
      Send(kNear, BuildPing(near_, far_));
      if (std::ranges::none_of(Receive(kFar), IsArp)) continue;
      ++request_count;
      if (answers) Send(kFar, BuildArp(2, far_, far_ - 1));
    }
    EXPECT_NEAR(request_count, answers ? 18 : 2, answers ? 2 : 0);
  }
}

TEST_F(GatewayTest, BacklogDoesNotRestoreTheMacAddressBeforeAnAnnouncement) {
  Send(kFar, BuildPing(far_, near_));
  for (int step = 0; step < 300; ++step) {
    if (step == 0) Send(kFar, SetOtherMac(BuildArp(2, far_, far_ - 1)));
    Send(kFar, BuildPing(far_, near_));
    Send(kNear, BuildPing(near_, far_));
    Receive(kNear);
    const std::vector<Frame> frames = Receive(kFar);
    ASSERT_EQ(GetMac(frames.at(frames.size() - 1), 0), kOtherMac) << step;
    if (IsArp(frames[0])) Send(kFar, SetOtherMac(BuildArp(2, far_, far_ - 1)));
  }
}

TEST_F(GatewayTest, HandoverDoesNotConfirmAMacAddress) {
  Send(kFar, BuildArp(2, far_, far_ - 1));
  fabric_.RunFor(10ms);
  fabric_.HandOver(GetHostLocation(fabric_.topology(), kFar).rack);
  Send(kNear, BuildPing(near_, far_));
  const std::vector<Frame> frames = Receive(kFar, 500ms);
  ASSERT_THAT(frames, testing::ElementsAre(testing::Truly(IsArp), testing::_));
  EXPECT_EQ(GetMac(frames[1], 0), kHostMac);
}

TEST_F(GatewayTest, AddressesWaitingFramesToTheClientThatReplacesAnother) {
  Send(kFar, BuildArp(2, far_, far_ - 1));
  // More than the connection's buffer holds.
  for (int index = 0; index < 200; ++index) {
    Send(kNear, BuildPing(near_, far_, 1500));
    fabric_.RunFor(200us);
  }
  ReplaceClient(kFar);
  EXPECT_THAT(Receive(kFar), testing::ElementsAre(testing::Truly(IsArp)));
  Send(kFar, SetOtherMac(BuildArp(2, far_, far_ - 1)));
  const std::vector<Frame> frames = Receive(kFar, 100ms);
  EXPECT_GT(frames.size(), 0);
  for (const Frame& frame : frames) EXPECT_EQ(GetMac(frame, 0), kOtherMac);
  EXPECT_EQ(counters_.confirmed.Get(), 200);
}

TEST_F(GatewayTest, IgnoresTheMacAddressInTheLastFramesOfAClosedClient) {
  Send(kFar, BuildPing(far_, near_));
  ReplaceClient(kFar);
  Send(kNear, BuildPing(near_, far_));
  const std::vector<Frame> frames = Receive(kFar, 500ms);
  ASSERT_THAT(frames, testing::ElementsAre(testing::Truly(IsArp), testing::_));
  EXPECT_EQ(GetMac(frames[1], 0), kEveryHostMac);
}

TEST_F(GatewayTest, ForgetsTheMacAddressOfAClientThatACrashDisconnected) {
  Send(kFar, BuildArp(2, far_, far_ - 1));
  fabric_.RunFor(10ms);
  fabric_.Inject("restart", "tor-1-0");
  ReplaceClient(kFar);
  Send(kNear, BuildPing(near_, far_));
  const std::vector<Frame> frames = Receive(kFar, 500ms);
  ASSERT_THAT(frames, testing::ElementsAre(testing::Truly(IsArp), testing::_));
  EXPECT_EQ(GetMac(frames[1], 0), kEveryHostMac);
}

TEST_F(GatewayTest, ErrorsLeaveTheHostLinkToOtherTraffic) {
  size_t error_size = 0;
  for (int millisecond = 0; millisecond < 100; ++millisecond) {
    // 94% of the link.
    for (int index = 0; index < 120; ++index) Send(kNear, BuildPing(near_, far_ + 100));
    for (const Frame& frame : Receive(kNear, 1ms)) error_size += frame.size();
  }
  fabric_.RunFor(10ms);
  EXPECT_EQ(counters_.dropped[LossReason::kNoSuchHost].Get(), 12'000);
  EXPECT_GT(error_size, 0);
  EXPECT_LT(error_size, 0.02 * kLinkBps / 8 * 0.1);
}

TEST_F(GatewayTest, RefusesAFrameForAnotherStation) {
  Frame frame = BuildPing(near_, far_);
  std::ranges::copy(kOtherMac, frame.begin());
  Send(kNear, frame);
  EXPECT_THAT(Receive(kFar, 500ms), testing::IsEmpty());
  EXPECT_EQ(counters_.refused[RefusalReason::kUnsupportedType].Get(), 1);
}

TEST_F(GatewayTest, RefusesAFrameThatAnotherTorHasSent) {
  Frame frame = BuildPing(near_, far_);
  std::ranges::copy(AddressPlan::GetGatewayMac(2), &frame[sizeof(MacAddress)]);
  Send(kNear, frame);
  EXPECT_THAT(Receive(kFar, 500ms), testing::IsEmpty());
}

TEST_F(GatewayTest, PacketsWithoutAnErrorLeaveTheRateLimitUnused) {
  for (int index = 0; index < 50; ++index) Send(kNear, BuildPing(near_, INADDR_ALLHOSTS_GROUP));
  EXPECT_EQ(GetIcmpAnswer(BuildPing(near_, far_ + 100)),
            ICMP_DEST_UNREACH << 8 | ICMP_HOST_UNREACH);
}

TEST_F(GatewayTest, ClientThatReadsDuringTheArpWaitEndsItsAbsence) {
  CloseClient(kFar);
  Send(kNear, BuildPing(near_, far_));
  fabric_.RunFor(3s);
  ReplaceClient(kFar);
  EXPECT_THAT(Receive(kFar, 150ms), testing::ElementsAre(testing::Truly(IsArp)));
  CloseClient(kFar);
  fabric_.RunFor(3s);
  ReplaceClient(kFar);
  EXPECT_THAT(Receive(kFar, 500ms), testing::SizeIs(2));
  EXPECT_EQ(counters_.confirmed.Get(), 1);
}

TEST_F(GatewayTest, ConnectionEndsAnAbsenceAfterClientsLeftUnreadFrames) {
  for (int cycle = 0; cycle < 3; ++cycle) {
    ReplaceClient(kFar);
    Send(kNear, BuildPing(near_, far_));
    fabric_.RunFor(300ms);
  }
  CloseClient(kFar);
  fabric_.RunFor(10ms);
  Send(kNear, BuildPing(near_, far_));
  fabric_.RunFor(3200ms);
  ReplaceClient(kFar);
  EXPECT_EQ(std::ranges::count_if(Receive(kFar, 3200ms), std::not_fn(IsArp)), 1);
  EXPECT_EQ(counters_.dropped.GetTotal(), 0);
}

TEST_F(GatewayTest, HostThatReadsButKeepsClosingWithUnreadFramesLosesNoOtherPacket) {
  for (int cycle = 0; cycle < 12; ++cycle) {
    ReplaceClient(kFar);
    Receive(kFar);
    Send(kNear, BuildPing(near_, far_));
    fabric_.RunFor(300ms);
    CloseClient(kFar);
    fabric_.RunFor(1s);
  }
  EXPECT_EQ(counters_.confirmed.Get(), 12);
}

TEST_F(GatewayTest, HostThatKeepsLeavingDuringTheArpWaitGetsItsPackets) {
  CloseClient(kFar);
  Send(kNear, BuildPing(near_, far_));
  size_t packet_count = 0;
  for (int cycle = 0; cycle < 6; ++cycle) {
    ReplaceClient(kFar);
    packet_count += std::ranges::count_if(Receive(kFar, 50ms), std::not_fn(IsArp));
    CloseClient(kFar);
    fabric_.RunFor(2s);
  }
  EXPECT_EQ(packet_count, 1);
}

TEST_F(GatewayTest, CountsRepliesThatAHostDoesNotTake) {
  constexpr size_t kPingCount = 300;
  for (size_t index = 0; index < kPingCount; ++index) {
    Send(kNear, BuildPing(near_, gateway_, 1500));
    fabric_.RunFor(200us);
  }
  const uint64_t written_count = counters_.host_ports[0].tx_frames.Get();
  ASSERT_LT(written_count + SwitchLimits::kGatewayBuffer, kPingCount);
  ReplaceClient(kNear);
  fabric_.RunFor(1ms);
  EXPECT_EQ(counters_.discarded[DiscardReason::kGatewayFrame].Get(), kPingCount - written_count);
  EXPECT_EQ(counters_.refused.GetTotal(), 0);
}

TEST_F(GatewayTest, RefusesSourcesThatThePortDoesNotOwn) {
  const std::vector<Ipv4Address> sources = {
      INADDR_LOOPBACK, INADDR_ALLHOSTS_GROUP, INADDR_ANY, gateway_, near_ + 1, far_,
      kRoutedAddress};
  for (const Ipv4Address source : sources) Send(kNear, BuildPing(source, far_));
  EXPECT_THAT(Receive(kFar), testing::IsEmpty());
  EXPECT_EQ(counters_.refused[RefusalReason::kInvalidSource].Get(), sources.size());
}

TEST_F(GatewayTest, RoutesAPrefixToItsHostAndAcceptsItAsASource) {
  Send(kNear, BuildArp(2, near_, gateway_));
  Send(kFar, BuildArp(2, far_, far_ - 1));
  Send(kNear, BuildPing(near_, kRoutedAddress));
  Send(kFar, BuildPing(kRoutedAddress, near_));
  EXPECT_EQ(Receive(kFar).size(), 1);
  EXPECT_EQ(Receive(kNear).size(), 1);
  EXPECT_EQ(counters_.confirmed.Get() + counters_.delivered.Get(), 2);
}

TEST_F(GatewayTest, AnswersUdpWithPortUnreachable) {
  Frame frame = BuildPing(near_, gateway_, 28, 1);
  uint8_t* header = &frame[kEthernetHeaderSize];
  header[9] = IPPROTO_UDP;
  StoreInteger<uint16_t>(header + 10, 0);
  StoreInteger<uint16_t>(header + 10, ComputeChecksum({header, kMinIpv4HeaderSize}));
  StoreInteger<uint16_t>(header + kMinIpv4HeaderSize + 4, 8);
  EXPECT_EQ(GetIcmpAnswer(frame), ICMP_DEST_UNREACH << 8 | ICMP_PORT_UNREACH);
}

TEST_F(GatewayTest, RefusesAndCountsOtherFrames) {
  Frame bad_checksum = BuildPing(near_, far_);
  ++bad_checksum[kEthernetHeaderSize + 10];
  Send(kNear, bad_checksum);
  Send(kNear, BuildFrame(0x86dd, 40));
  EXPECT_THAT(Receive(kNear), testing::IsEmpty());
  EXPECT_EQ(counters_.refused[RefusalReason::kMalformed].Get(), 1);
  EXPECT_EQ(counters_.refused[RefusalReason::kUnsupportedType].Get(), 1);
  EXPECT_EQ(counters_.accepted.Get(), 0);
}

// Offsets in a frame with a DHCP message.
constexpr size_t kUdpOffset = 34;
constexpr size_t kDhcpOffset = 42;
constexpr size_t kDhcpOptionsOffset = kDhcpOffset + 240;
constexpr uint8_t kDiscover = 1;
constexpr uint8_t kOffer = 2;
constexpr uint8_t kRequest = 3;
constexpr uint8_t kAck = 5;
constexpr uint8_t kNak = 6;
constexpr uint8_t kInform = 8;

// A client with `source` has that address already.
Frame BuildDhcp(uint8_t type, const Frame& options = {}, const MacAddress& mac = kHostMac,
                Ipv4Address source = 0, Ipv4Address destination = INADDR_BROADCAST) {
  Frame frame = BuildFrame(kIpv4EtherType, kDhcpOptionsOffset - kEthernetHeaderSize);
  frame.insert(frame.end(), {53, 1, type});
  frame.insert(frame.end(), options.begin(), options.end());
  ByteWriter writer(&frame[kUdpOffset]);
  writer.Write<uint32_t>(68 << 16 | 67);
  writer.Write<uint32_t>((frame.size() - kUdpOffset) << 16);
  writer.Write<uint64_t>(0x01010600'12345678);
  writer.Write<uint64_t>(source);
  std::ranges::copy(mac, &frame[kDhcpOffset + 28]);
  StoreInteger<uint32_t>(&frame[kDhcpOptionsOffset - 4], 0x63825363);
  WriteIpv4Header(source, destination, IPPROTO_UDP, frame.size() - kUdpOffset,
                  &frame[kEthernetHeaderSize]);
  return frame;
}

std::map<uint8_t, Frame> ParseDhcpOptions(const Frame& frame) {
  std::map<uint8_t, Frame> options;
  for (size_t offset = kDhcpOptionsOffset; frame.at(offset) != 255;
       offset += 2 + frame[offset + 1]) {
    options[frame[offset]].assign(&frame[offset + 2], &frame[offset + 2 + frame[offset + 1]]);
  }
  return options;
}

class DhcpTest : public GatewayTest {
 protected:
  // Returns the type of the answer, which is then reply_, or zero.
  uint8_t Exchange(const Frame& frame) {
    Send(kNear, frame);
    std::vector<Frame> frames = Receive(kNear);
    std::erase_if(frames, IsArp);
    if (frames.empty()) return 0;
    EXPECT_EQ(frames.size(), 1);
    reply_ = frames[0];
    return ParseDhcpOptions(reply_).at(53).at(0);
  }
  [[nodiscard]] Ipv4Address GetReplyAddress(size_t offset) const {
    return LoadInteger<uint32_t>(&reply_[offset]);
  }

  const Frame own_address_option_ = {50, 4, 198, 18, 0, 2};
  Frame reply_;
};

TEST_F(DhcpTest, OffersThePortsAddressGatewayAndMtuWithoutExpiry) {
  ASSERT_EQ(Exchange(BuildDhcp(kDiscover, {0, 61, 3, 7, 8, 9, 255, 50})), kOffer);
  EXPECT_EQ(GetMac(reply_, 0), kHostMac);
  EXPECT_EQ(GetReplyAddress(30), near_);
  EXPECT_EQ(GetReplyAddress(kDhcpOffset + 4), 0x12345678);
  EXPECT_EQ(GetReplyAddress(kDhcpOffset + 16), near_);
  EXPECT_GE(reply_.size() - kDhcpOffset, 300);
  EXPECT_EQ(ParseDhcpOptions(reply_), (std::map<uint8_t, Frame>{{1, {255, 255, 255, 0}},
                                                                {3, {198, 18, 0, 1}},
                                                                {26, {1500 / 256, 1500 % 256}},
                                                                {51, {255, 255, 255, 255}},
                                                                {53, {kOffer}},
                                                                {54, {198, 18, 0, 1}},
                                                                {61, {7, 8, 9}}}));
  Frame broadcast_request = BuildDhcp(kRequest, own_address_option_);
  broadcast_request[kDhcpOffset + 10] = 0x80;
  ASSERT_EQ(Exchange(broadcast_request), kAck);
  EXPECT_EQ(GetMac(reply_, 0), kEveryHostMac);
  EXPECT_EQ(GetReplyAddress(30), INADDR_BROADCAST);
  EXPECT_EQ(counters_.accepted.Get() + counters_.host_ports[0].refused.Get(), 0);
}

TEST_F(DhcpTest, ConfirmsOnlyThePortsAddress) {
  EXPECT_EQ(Exchange(BuildDhcp(kRequest, {50, 4, 198, 18, 2, 2})), kNak);
  EXPECT_EQ(GetMac(reply_, 0), kEveryHostMac);
  EXPECT_EQ(GetReplyAddress(kDhcpOffset + 16), 0);
  EXPECT_EQ(Exchange(BuildDhcp(kRequest, {}, kHostMac, far_)), kNak);
  EXPECT_EQ(Exchange(BuildDhcp(kRequest, {54, 4, 192, 0, 2, 1, 50, 4, 192, 0, 2, 2})), 0);
  EXPECT_EQ(Exchange(BuildDhcp(kRequest, {}, kHostMac, near_, gateway_)), kAck);
  EXPECT_EQ(Exchange(BuildDhcp(kInform, {}, kHostMac, near_)), kAck);
  EXPECT_FALSE(ParseDhcpOptions(reply_).contains(51));
  Frame overloaded = BuildDhcp(kRequest, {52, 1, 1});
  std::ranges::copy(own_address_option_, &overloaded[kDhcpOffset + 108]);
  EXPECT_EQ(Exchange(overloaded), kAck);
}

TEST_F(DhcpTest, SecondStationGetsTheAddressOnlyWhenTheFirstIgnoresArp) {
  ASSERT_EQ(Exchange(BuildDhcp(kRequest, own_address_option_)), kAck);
  for (const bool is_first_present : {true, true, false}) {
    Receive(kNear, 4s);
    Send(kNear, BuildDhcp(kDiscover, {}, kOtherMac));
    ASSERT_THAT(Receive(kNear), testing::ElementsAre(testing::Truly(IsArp)));
    if (is_first_present) Send(kNear, BuildArp(2, near_, gateway_));
  }
  EXPECT_EQ(counters_.refused[RefusalReason::kInvalidSource].Get(), 3);
  Receive(kNear, 4s);
  EXPECT_EQ(Exchange(BuildDhcp(kDiscover, {}, kOtherMac)), kOffer);
  EXPECT_EQ(Exchange(BuildDhcp(kRequest, own_address_option_, kOtherMac)), kAck);
  EXPECT_EQ(Exchange(BuildDhcp(kRequest, own_address_option_)), 0);
}

TEST_F(DhcpTest, CountsEachBadMessageWithAReason) {
  const auto set_byte = [](size_t offset, uint8_t value) {
    Frame frame = BuildDhcp(kDiscover);
    frame[offset] = value;
    return frame;
  };
  // Two options exceed the message, and one is short. Then the UDP length and checksum are wrong.
  const std::vector<Frame> malformed = {BuildDhcp(kDiscover, {12}),
                                        BuildDhcp(kDiscover, {12, 2, 0}),
                                        BuildDhcp(kDiscover, {50, 3, 0, 0, 0}),
                                        set_byte(kUdpOffset + 4, 9),
                                        set_byte(kUdpOffset + 5, 20),
                                        set_byte(kUdpOffset + 7, 1)};
  // A reply, a message from a relay, one of BOOTP, and one from a multicast address.
  const std::vector<Frame> unsupported = {BuildDhcp(kOffer), set_byte(kDhcpOffset + 24, 10),
                                          set_byte(kDhcpOptionsOffset - 1, 0),
                                          set_byte(kDhcpOffset + 28, 1)};
  for (const Frame& frame : malformed) EXPECT_EQ(Exchange(frame), 0);
  for (const Frame& frame : unsupported) EXPECT_EQ(Exchange(frame), 0);
  EXPECT_EQ(counters_.refused[RefusalReason::kMalformed].Get(), malformed.size());
  EXPECT_EQ(counters_.refused[RefusalReason::kUnsupportedType].Get(), unsupported.size());
}

TEST_F(DhcpTest, ForwardsAMessageForAServerOnAnotherHost) {
  Send(kFar, BuildArp(1, far_, far_));
  EXPECT_EQ(Exchange(BuildDhcp(kRequest, {}, kHostMac, near_, far_)), 0);
  EXPECT_EQ(Receive(kFar).size(), 1);
}

}  // namespace
}  // namespace suvi
