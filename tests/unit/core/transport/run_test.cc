#include "core/wire/run.h"

#include <netinet/in.h>

#include "core/transport/test_tors.h"

namespace suvi {
namespace {

constexpr size_t kHeaderSize = 40;

std::vector<uint8_t> BuildRun(size_t packet_count, size_t segment_size, size_t last_size) {
  const size_t size = kHeaderSize + (packet_count - 1) * segment_size + last_size;
  std::vector<uint8_t> run(size + (packet_count - 1) * kHeaderSize);
  run[0] = 0x45;
  run[8] = 64;
  run[9] = IPPROTO_TCP;
  run[32] = 0x50;
  StoreInteger<uint16_t>(&run[kMinIpv4HeaderSize + TcpRun::kSegmentSizeOffset], segment_size);
  SetIpSize(run.data(), size);
  return run;
}

Record SendRun(IngressTor& tor, size_t packet_count, size_t segment_size = 1460) {
  const std::vector<uint8_t> run = BuildRun(packet_count, segment_size, segment_size);
  EXPECT_TRUE(tor.context.custody->ReserveRunSlot());
  tor.counters->accepted.Add(packet_count);
  tor.ingress.AcceptPacket(0, IpPacket::Parse(run).value(), /*flow_hash=*/1, {1, 0}, kDefaultClass,
                           packet_count);
  return tor.Poll();
}

TEST(TcpRunTest, IsValidOnlyWithItsOwnCountAndSize) {
  std::vector<uint8_t> run = BuildRun(5, 1000, 1);
  for (size_t count = 0; count < 8; ++count) {
    EXPECT_EQ(TcpRun::Parse(run, count).has_value(), count == 5);
  }
  run.push_back(0);
  EXPECT_FALSE(TcpRun::Parse(run, 5));
  EXPECT_FALSE(TcpRun::Parse(BuildRun(5, 1000, 0), 5));
  EXPECT_FALSE(TcpRun::Parse(BuildRun(5, 1000, 1001), 5));
  EXPECT_FALSE(TcpRun::Parse(BuildRun(22, 1460, 1460), 22));
}

TEST(TcpRunTest, IsOneRecordAndCountsAsItsPackets) {
  EgressTor egress(2);
  IngressTor ingress(1, egress);
  const Record record = SendRun(ingress, 21);
  EXPECT_EQ(ParseDataRecord(ParseRecord(record)).value().ip_packet.size(), 21 * 1500);
  egress.is_host_blocked = true;
  egress.Receive(record);
  EXPECT_EQ(egress.egress.GetPacketCount(0), 21);
  egress.is_host_blocked = false;
  ingress.Receive(egress.Receive(record));
  EXPECT_EQ(egress.counters->discarded[DiscardReason::kDuplicate].Get(), 21);
  EXPECT_EQ(egress.egress.GetPacketCount(0), 0);
  EXPECT_EQ(egress.counters->delivered.Get(), 21);
  EXPECT_EQ(ingress.counters->confirmed.Get(), 21);
  EXPECT_EQ(ingress.ingress.ledger().CountIngressPackets(0), 0);
}

TEST(TcpRunTest, IsSentAgainOrGivenUpAsAWhole) {
  EgressTor egress(2);
  IngressTor ingress(1, egress);
  SendRun(ingress, 7);
  ingress.RunFor(100 * ingress.limits.probe_period, egress);
  EXPECT_EQ(ingress.counters->retransmitted.Get(), 7);
  EXPECT_EQ(ingress.counters->confirmed.Get(), 7);
  SendRun(ingress, 5);
  ingress.SetRoute(0);
  ingress.RunFor(3 * ingress.limits.give_up_timeout);
  EXPECT_EQ(ingress.GetLostCount(), 5);
  EXPECT_EQ(ingress.counters->GetInCustody(), 0);
}

TEST(TcpRunTest, IsDroppedIfItsPacketsExceedTheMtuOfItsEgress) {
  SwitchConfig config = MakeTestConfig(1);
  config.settings.host_mtu = 1000;
  EgressTor egress(2, config);
  IngressTor ingress(1, egress);
  ingress.Receive(egress.Receive(SendRun(ingress, 4, 960)));
  EXPECT_EQ(ingress.counters->confirmed.Get(), 4);
  SendRun(ingress, 3, 961);
  ingress.RunFor(100 * ingress.limits.probe_period, egress);
  EXPECT_EQ(ingress.counters->dropped[LossReason::kTooBig].Get(), 3);
  EXPECT_EQ(egress.counters->delivered.Get(), 4);
}

}  // namespace
}  // namespace suvi
