#include "lab/workload/host_frames.h"

#include <set>

#include "core/gateway/gateway.h"
#include "lab/workload/traffic_host.h"
#include "workload_test_support.h"

namespace suvi {
namespace {

class HostFrames : public testing::Test {
 protected:
  FlowIndex AddFlow(uint64_t size_bytes, uint16_t packet_bytes) {
    return flows_.AddFlow(
        {.size_bytes = size_bytes, .source = 1, .destination = 9, .packet_bytes = packet_bytes});
  }

  std::vector<uint8_t> WriteData(FlowIndex flow, uint32_t sequence) {
    std::vector<uint8_t> frame(kMaxHostFrameBytes);
    frame.resize(codec_.WriteData(flow, sequence, 77, frame));
    return frame;
  }

  bool IsIntact(Bytes frame, uint32_t sequence) {
    const ReceivedFrame parsed = codec_.Parse(9, frame);
    const auto* packet = std::get_if<DataPacket>(&parsed);
    return packet != nullptr && packet->is_intact && packet->sequence == sequence;
  }

  Topology topology_ = MakeSmallTopology();
  FlowTable flows_;
  FrameCodec codec_{topology_, flows_, 1};
};

TEST_F(HostFrames, EveryPayloadSizeCarriesItsWholeSequenceNumber) {
  for (const uint16_t packet_bytes : {1, 2, 3, 7, 8, 9, 1400}) {
    // The last packet has one byte.
    const uint32_t last = GetMaxPacketCount(packet_bytes) - 1;
    const FlowIndex flow = AddFlow(uint64_t{last} * packet_bytes + 1, packet_bytes);
    for (const uint32_t sequence : {0U, 65535U, 65536U, last - 1, last}) {
      EXPECT_TRUE(IsIntact(WriteData(flow, sequence), sequence)) << packet_bytes << " " << sequence;
    }
  }
}

TEST_F(HostFrames, EveryChangedByteOfThePacketIsDetected) {
  for (const uint16_t packet_bytes : {1, 2, 5, 8, 100}) {
    const std::vector<uint8_t> frame = WriteData(AddFlow(10 * packet_bytes, packet_bytes), 3);
    for (size_t offset = 14; offset < frame.size(); ++offset) {
      std::vector<uint8_t> changed = frame;
      changed[offset] ^= 0x40;
      EXPECT_FALSE(IsIntact(changed, 3)) << packet_bytes << " " << offset;
      EXPECT_FALSE(IsIntact(std::span(frame).first(offset), 3));
    }
  }
}

TEST_F(HostFrames, PaddingIsIgnored) {
  std::vector<uint8_t> frame = WriteData(AddFlow(1, 1400), 0);
  frame.resize(60);
  EXPECT_TRUE(IsIntact(frame, 0));
}

TEST(FlowOutcomeTest, DeliveryTimeIsNeverEarly) {
  for (const Duration base : {Duration::zero(), Duration(std::chrono::hours(1))}) {
    for (Duration time = base; time < base + Duration(600); ++time) {
      const Duration decoded_time =
          FlowOutcome::FromDelivery(time).GetDeliveryTime(time + Duration(400));
      ASSERT_GE(decoded_time, time);
      ASSERT_LT(decoded_time, time + Duration(256));
    }
  }
}

TEST_F(HostFrames, FlowsOfOneHostPairHaveDistinctPorts) {
  std::set<std::vector<uint8_t>> port_pairs;
  for (size_t index = 0; index < 70'000; ++index) {
    const std::vector<uint8_t> frame = WriteData(AddFlow(1, 1), 0);
    port_pairs.emplace(&frame[34], &frame[38]);
  }
  EXPECT_EQ(port_pairs.size(), flows_.size());
}

TEST_F(HostFrames, PacketsOfAnotherRunAreForeign) {
  const FrameCodec later_run(topology_, flows_, 2);
  std::vector<uint8_t> frame = WriteData(AddFlow(100, 1400), 0);
  EXPECT_EQ(std::get<UnusableFrame>(later_run.Parse(9, frame)), UnusableFrame::kForeign);
  frame.resize(codec_.WriteNotice(1, {NoticeKind::kCompleted, 9}, frame));
  EXPECT_EQ(frame.size(), kNoticeFrameBytes);
  EXPECT_EQ(std::get<Notice>(codec_.Parse(9, frame)).peer, 1);
  EXPECT_EQ(std::get<UnusableFrame>(later_run.Parse(9, frame)), UnusableFrame::kForeign);
}

// Every other packet has crossed the fabric, so a ToR must have counted its delivery.
TEST_F(HostFrames, OnlyEchoRequestsOfSuviPingAreFromTheGateway) {
  const Gateway gateway(topology_.addresses, GetHostLocation(topology_, 9), /*host_mtu=*/1500);
  const Ipv4Address source = topology_.addresses.GetHostAddress(GetHostLocation(topology_, 1));
  std::vector<uint8_t> frame = WriteData(AddFlow(100, 1400), 0);
  frame.resize(kEthernetHeaderSize +
               gateway.WritePingRequest(source, /*token=*/7, &frame[kEthernetHeaderSize]));
  EXPECT_EQ(std::get<UnusableFrame>(codec_.Parse(9, frame)), UnusableFrame::kFromGateway);
  // The last byte of the signature, which the 8 bytes of the token follow.
  frame.end()[-9] ^= 1;
  EXPECT_EQ(std::get<UnusableFrame>(codec_.Parse(9, frame)), UnusableFrame::kForeign);
}

TEST_F(HostFrames, OnlyTheOwnerOfAnAddressAnswersArp) {
  std::vector<uint8_t> frame(kMaxHostFrameBytes);
  frame.resize(codec_.WriteArp(0, std::nullopt, frame));
  frame.back() = 3;  // The target: host 1 instead of the gateway.
  const auto request = std::get<ArpRequest>(codec_.Parse(1, frame));
  EXPECT_EQ(request.sender_address, topology_.addresses.GetHostAddress({0, 0}));
  EXPECT_EQ(std::get<UnusableFrame>(codec_.Parse(2, frame)), UnusableFrame::kNotIp);
}

}  // namespace
}  // namespace suvi
