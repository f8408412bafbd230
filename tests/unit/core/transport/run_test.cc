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

void AcceptRun(IngressTor& tor, Bytes run, size_t packet_count) {
  EXPECT_TRUE(tor.context.custody->ReserveRunSlot());
  tor.counters->accepted.Add(packet_count);
  tor.ingress.AcceptPacket(0, IpPacket::Parse(run).value(), /*flow_hash=*/1, {1, 0}, kDefaultClass,
                           packet_count);
}

Record SendRun(IngressTor& tor, size_t packet_count, size_t segment_size = 1460) {
  AcceptRun(tor, BuildRun(packet_count, segment_size, segment_size), packet_count);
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

// Connects two ToRs, in steps of a tenth of a period.
class RunPartsTest : public testing::Test {
 protected:
  RunPartsTest() { ingress_.router.log = &records_; }

  // `is_delivered` gets each record, and the bytes that precede it in its step.
  void RunPeriods(int count, const std::function<bool(const Record&, size_t)>& is_delivered) {
    for (int step = 0; step < 10 * count; ++step) {
      ingress_.context.now += ingress_.limits.probe_period / 10;
      ingress_.Poll();
      size_t burst_size = 0;
      for (const Record& record : std::exchange(records_, {})) {
        if (!is_delivered(record, std::exchange(burst_size, burst_size + record.size()))) continue;
        egress_.egress.HandleRecord(ParseRecord(record));
        egress_.egress.ReleasePackets();
      }
      while (Packet* packet = egress_.egress.PopPacket(0)) {
        payloads_.emplace_back(packet->ip_packet() + kHeaderSize,
                               packet->ip_packet() + GetIpSize(packet->ip_packet()));
        egress_.WritePacket(0, packet);
      }
      egress_.context.now = ingress_.context.now + egress_.context.limits.ack_delay;
      egress_.egress.SendAcks();
      const Record report = std::exchange(egress_.router.last_record, {});
      if (!report.empty()) ingress_.Receive(report);
    }
  }

  void SendRuns(size_t count) {
    while (count-- > 0) {
      std::vector<uint8_t> run = BuildRun(21, 1460, 1459);
      const auto payload = std::span(run).first(GetIpSize(run.data())).subspan(kHeaderSize);
      for (uint8_t& byte : payload) byte = ingress_.context.random();
      expected_payloads_.emplace_back(payload.begin(), payload.end());
      AcceptRun(ingress_, run, 21);
    }
  }

  EgressTor egress_{2};
  IngressTor ingress_{1, egress_};
  std::deque<Record> records_;
  std::vector<Record> payloads_;
  std::vector<Record> expected_payloads_;
};

TEST_F(RunPartsTest, RunsPassQueueThatIsSmallerThanOne) {
  for (const size_t queue_size : {24'000, 1'600}) {
    SendRuns(10);
    RunPeriods(400, [&](const Record& record, size_t burst_size) {
      return burst_size + record.size() <= queue_size;
    });
    EXPECT_EQ(payloads_, expected_payloads_) << queue_size;
    EXPECT_EQ(ingress_.counters->GetInCustody(), 0);
    EXPECT_EQ(egress_.egress.GetPacketCount(0), 0);
  }
}

TEST_F(RunPartsTest, OnlyLostPartsAreSentAgain) {
  SendRuns(1);
  size_t part_count = 0;
  RunPeriods(100, [&](const Record& record, size_t /*burst_size*/) {
    const DataHeader header = ParseDataRecord(ParseRecord(record)).value().header;
    return header.is_ack_request || (header.part && ++part_count % 5 != 0);
  });
  EXPECT_EQ(payloads_, expected_payloads_);
  // 21 of the first 26 pass.
  EXPECT_EQ(part_count, 26);
}

TEST_F(RunPartsTest, RunIsCompletedAfterEgressDiscardsItsParts) {
  SendRuns(1);
  RunPeriods(50, [](const Record& record, size_t /*burst_size*/) {
    const DataHeader header = ParseDataRecord(ParseRecord(record)).value().header;
    return header.is_ack_request || (header.part && header.part->index != 7);
  });
  EXPECT_EQ(egress_.egress.GetPacketCount(0), 21);
  egress_.context.now += 2 * egress_.context.limits.give_up_timeout;
  egress_.egress.EndPeriod();
  EXPECT_EQ(egress_.egress.GetPacketCount(0), 0);
  RunPeriods(100, [](const Record& /*record*/, size_t /*burst_size*/) { return true; });
  EXPECT_EQ(payloads_, expected_payloads_);
}

TEST_F(RunPartsTest, LateWholeCopyReplacesPartsAndIsDeliveredOnce) {
  SendRuns(1);
  ingress_.Poll();
  const Record whole_copy = std::exchange(records_, {}).at(0);
  ASSERT_EQ(ParseRecord(whole_copy).packet_count(), 21);
  std::deque<Record> late_records = {whole_copy};
  RunPeriods(20, [&](const Record& record, size_t /*burst_size*/) {
    const DataHeader header = ParseDataRecord(ParseRecord(record)).value().header;
    late_records.push_back(record);
    return !header.part || header.part->index != 20;
  });
  EXPECT_TRUE(payloads_.empty());
  records_ = late_records;
  RunPeriods(20, [](const Record& /*record*/, size_t /*burst_size*/) { return true; });
  EXPECT_EQ(payloads_, expected_payloads_);
  EXPECT_EQ(egress_.egress.GetPacketCount(0), 0);
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 21);
}

TEST(TcpRunTest, IsSentAgainOrGivenUpAsAWhole) {
  EgressTor egress(2);
  IngressTor ingress(1, egress);
  SendRun(ingress, 7);
  // One record at a time, since RunFor sees only the last.
  std::deque<Record> records;
  ingress.router.log = &records;
  ingress.router.max_log_size = 1;
  ingress.RunFor(100 * ingress.limits.probe_period, [&](const Record& record) {
    records.clear();
    return egress.Receive(record);
  });
  EXPECT_EQ(ingress.counters->retransmitted.Get(), 7);
  EXPECT_EQ(ingress.counters->confirmed.Get(), 7);
  SendRun(ingress, 5);
  ingress.SetRoute(0);
  ingress.RunFor(3 * ingress.limits.give_up_timeout);
  EXPECT_EQ(ingress.GetLostCount(), 5);
  EXPECT_EQ(ingress.counters->GetInCustody(), 0);
}

// The uplink takes one record in each batch, and the windows are wide open.
TEST(RunTurnsTest, ChannelsGetEqualBytesOfAFullUplinkWhateverTheirRecordsSizes) {
  for (const size_t packet_size : {1500, 200}) {
    SwitchConfig config = MakeTestConfig(0);
    config.host_ports.assign(2, {Rate::FromBitsPerSecond(1e10)});
    EgressTor egress(2);
    IngressTor ingress(1, egress, config);
    std::deque<Record> records;
    ingress.router.log = &records;
    ingress.router.max_log_size = 0;
    for (int count = 0; count < 20; ++count) SendRun(ingress, 21);
    for (size_t size = 0; size < 400'000; size += packet_size)
      ingress.SendPacket(packet_size, 1, 1);
    std::array<double, 2> sizes = {};
    while (sizes[0] + sizes[1] < 600'000) {
      const size_t old_count = records.size();
      ingress.router.max_log_size = old_count + 1;
      ingress.Poll();
      ASSERT_GT(records.size(), old_count);
      for (size_t index = old_count; index < records.size(); ++index) {
        const DataRecord data = ParseDataRecord(ParseRecord(records[index])).value();
        sizes.at(data.header.host_port) += static_cast<double>(data.ip_packet.size());
      }
    }
    EXPECT_NEAR(sizes[0], sizes[1], kMaxRunSize + 1500) << packet_size;
  }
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
