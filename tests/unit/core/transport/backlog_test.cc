// The size of a backlog, and the work that it causes in one batch.
#include <gtest/gtest-spi.h>

#include <ctime>

#include "core/transport/test_tors.h"

namespace suvi {
namespace {

TEST(BacklogTest, TorAcceptsNoMoreThanItRecoversWithinHoldTimeout) {
  // Measured for minimum-sized packets.
  constexpr Duration kPacketRecoveryTime = std::chrono::nanoseconds(500);
  SwitchConfig config = MakeTestConfig(0);
  config.host_ports.resize(16, config.host_ports[0]);
  config.addresses.first_hosts = {0, 16, 18};
  config.settings.hold_timeout = std::chrono::seconds(1);
  IngressTor tor(2, EgressTor(1), config);
  tor.router.is_suspect = true;
  tor.SendPacket();
  tor.RunFor(2 * tor.limits.stall_timeout);
  for (HostPortIndex port = 0; port < 16; ++port) {
    ASSERT_TRUE(tor.ingress.ledger().HasCapacity(port)) << "other ports have taken its share";
    while (tor.ingress.ledger().HasCapacity(port)) tor.SendPacket(kMinIpv4HeaderSize, port);
    ASSERT_LT(tor.counters->GetInCustody(),
              2 * config.settings.hold_timeout / 3 / kPacketRecoveryTime);
  }
}

TEST(BacklogTest, LargeBacklogIsGivenUpOverSeveralBatches) {
  constexpr size_t kPacketCount = 100'000;
  IngressTor tor(2, EgressTor(1));
  tor.SetRoute(0);
  for (size_t index = 0; index < kPacketCount; ++index) {
    tor.SendPacket(kMinIpv4HeaderSize, /*source_port=*/0, /*destination_port=*/index % 2);
  }
  while (tor.GetLostCount() == 0) tor.RunFor(tor.limits.probe_period / 10);
  EXPECT_LT(tor.GetLostCount(), kPacketCount / 15);
  tor.RunFor(tor.limits.dead_interval);
  EXPECT_EQ(tor.GetLostCount(), kPacketCount);
}

// In CPU time. A walk of the queue in each period would cost many times more.
TEST(BacklogTest, BacklogThatWaitsForAReportCostsLessThanItsAcceptance) {
  EgressTor egress(1);
  egress.egress.SetHostConnected(0, false);
  IngressTor tor(2, egress);
  tor.SendPacket();
  tor.RunFor(2 * tor.limits.give_up_timeout, egress);
  const std::clock_t start_time = std::clock();
  for (int index = 0; index < 200'000; ++index) tor.SendPacket();
  const std::clock_t accepted_time = std::clock();
  tor.RunFor(500 * tor.limits.probe_period);
  EXPECT_EQ(tor.GetLostCount(), 1);
  EXPECT_LT(std::clock() - accepted_time, accepted_time - start_time);
}

class OutageBacklogTest : public testing::Test {
 protected:
  static SwitchConfig MakeConfig() {
    SwitchConfig config = MakeTestConfig(0);
    config.host_ports.assign(2, {Rate::FromBitsPerSecond(10e6)});
    return config;
  }

  // Returns false if the port is paused. `egress` answers, unless it is null.
  bool SendAtLineRate(size_t ip_size, Duration duration, EgressTor* egress = nullptr) {
    const Duration interval =
        tor_.limits.host_rate.GetTransferTime(static_cast<double>(kEthernetHeaderSize + ip_size));
    const TimePoint end_time = tor_.context.now + duration;
    for (TimePoint time = tor_.context.now; time < end_time; time += interval) {
      tor_.RunFor(time - tor_.context.now, [&](const Record& record) {
        return egress != nullptr ? egress->Receive(record) : Record();
      });
      if (!tor_.ingress.ledger().HasCapacity(0)) return false;
      const Record record = tor_.SendPacket(ip_size);
      if (egress != nullptr && !record.empty()) tor_.Receive(egress->Receive(record));
    }
    return true;
  }

  EgressTor egress_{1};
  IngressTor tor_{2, egress_, MakeConfig()};
  const Duration timeout_ = tor_.context.config.settings.hold_timeout;
};

TEST_F(OutageBacklogTest, SmallPacketsForADeadRackDoNotPauseTheirPort) {
  tor_.SetRoute(0);
  EXPECT_TRUE(SendAtLineRate(40, 2 * timeout_));
}

TEST_F(OutageBacklogTest, RackThatReturnsWithoutItsHostDoesNotPauseThePort) {
  tor_.SetRoute(0);
  ASSERT_TRUE(SendAtLineRate(1500, 9 * timeout_ / 10));
  egress_.egress.SetHostConnected(0, false);
  tor_.SetRoute(egress_.context.incarnation);
  EXPECT_TRUE(SendAtLineRate(1500, 9 * timeout_ / 10, &egress_));
  EXPECT_EQ(tor_.GetLostCount(), 0);
  EXPECT_TRUE(SendAtLineRate(1500, timeout_, &egress_));
}

TEST_F(OutageBacklogTest, HostThatConnectsButTakesNothingLosesOnlyPacketsOlderThanTheTimeout) {
  // As while the host's MAC address is unresolved, nothing is written and the port is not blocked.
  const auto answer_without_writing = [&](const Record& record) {
    egress_.egress.HandleRecord(ParseRecord(record));
    egress_.context.now += tor_.limits.ack_delay;
    egress_.egress.SendAcks();
    return std::exchange(egress_.router.last_record, {});
  };
  egress_.is_host_blocked = true;
  for (int cycle = 0; cycle < 8; ++cycle) {
    egress_.egress.SetHostConnected(0, true);
    egress_.egress.SetHostBlocked(0, false);
    tor_.RunFor(10 * tor_.limits.probe_period, answer_without_writing);
    egress_.egress.SetHostConnected(0, false);
    ASSERT_TRUE(SendAtLineRate(1500, timeout_ / 2, &egress_)) << cycle;
  }
  // The packets of the last two cycles.
  EXPECT_GT(tor_.counters->GetInCustody(), tor_.counters->accepted.Get() * 24 / 100);
  EXPECT_GT(tor_.counters->dropped[LossReason::kHostDisconnected].Get(), 0);
}

TEST(BacklogTest, BacklogOfLargerBuffersDoesNotPauseItsPort) {
  const auto counters = std::make_unique<SwitchCounters>();
  SwitchConfig config = MakeTestConfig();
  AnonymousCustodyMemory memory(GetMaxCustodySize(config));
  std::vector<uint8_t> packet(1500, 0x45);
  SetIpSize(packet.data(), packet.size());
  for (const size_t packet_count : {20'000, 100}) {
    SwitchContext context(config, *counters, 1, &memory);
    RecordingRouter router(context);
    Ingress ingress(context, router);
    ingress.Restore();
    for (size_t index = 0; index < packet_count; ++index) {
      ASSERT_TRUE(ingress.ledger().HasCapacity(0)) << index << " of " << packet_count;
      ingress.AcceptPacket(0, IpPacket::Parse(packet).value(), /*flow_hash=*/1, {1, 0});
      context.now += std::chrono::microseconds(100);
      ingress.Poll();
    }
    config.host_ports.assign(2, {Rate::FromBitsPerSecond(1e6)});
  }
}

TEST_F(OutageBacklogTest, TimeWithoutReportsIsNoAbsence) {
  egress_.egress.SetHostConnected(0, false);
  tor_.SendPacket();
  tor_.RunFor(timeout_ / 10, egress_);
  egress_.egress.SetHostConnected(0, true);
  tor_.RunFor(9 * timeout_ / 10);
  egress_.egress.SetHostConnected(0, false);
  tor_.RunFor(timeout_ / 5, egress_);
  EXPECT_EQ(tor_.GetLostCount(), 0);
}

TEST_F(OutageBacklogTest, AbsencesAroundATimeWithoutReportsAreNotAdded) {
  egress_.egress.SetHostConnected(0, false);
  tor_.SendPacket();
  tor_.RunFor(3 * timeout_ / 5, egress_);
  egress_.egress.SetHostConnected(0, true);
  tor_.RunFor(2 * timeout_ / 5);
  egress_.egress.SetHostConnected(0, false);
  tor_.RunFor(3 * timeout_ / 5, egress_);
  EXPECT_EQ(tor_.GetLostCount(), 0);
}

TEST_F(OutageBacklogTest, TimeInWhichOnlyThePathDeliversNothingIsNoAbsence) {
  const auto deliver_requests = [&](const Record& record) {
    return ParseRecord(record).is_data() ? Record() : egress_.Receive(record);
  };
  for (int index = 0; index < 10; ++index) tor_.SendPacket();
  for (int cycle = 0; cycle < 10; ++cycle) {
    egress_.egress.SetHostConnected(0, false);
    tor_.RunFor(timeout_ / 20, deliver_requests);
    egress_.egress.SetHostConnected(0, true);
    tor_.RunFor(timeout_ / 5, deliver_requests);
  }
  tor_.RunFor(timeout_, egress_);
  EXPECT_EQ(tor_.GetLostCount(), 0);
  EXPECT_EQ(tor_.counters->confirmed.Get(), 10);
}

TEST_F(OutageBacklogTest, DowntimeOfItsTorIsNoAbsence) {
  egress_.egress.SetHostConnected(0, false);
  tor_.SendPacket();
  tor_.RunFor(2 * timeout_ / 5, egress_);
  tor_.RunFor(4 * timeout_ / 5);
  egress_.egress.Restore({});
  tor_.RunFor(2 * timeout_ / 5, egress_);
  EXPECT_EQ(tor_.GetLostCount(), 0);
}

// Returns how many packets for a disconnected host are given up, with `event` at short intervals.
uint64_t CountGivenUpPackets(const std::function<void(IngressTor&, EgressTor&)>& event) {
  EgressTor egress(1);
  egress.is_host_blocked = true;
  IngressTor tor(2, egress);
  for (int index = 0; index < 100; ++index) tor.SendPacket();
  for (int cycle = 0; cycle < 6; ++cycle) {
    egress.egress.SetHostConnected(0, false);
    tor.RunFor(tor.limits.give_up_timeout / 2, egress);
    event(tor, egress);
  }
  return tor.GetLostCount();
}

// Each client takes one frame into its socket, and closes. Only a read is progress.
TEST_F(OutageBacklogTest, HostThatKeepsClosingWithUnreadFramesStopsNoOtherFlow) {
  egress_.egress.SetHostConnected(1, true);
  for (const bool does_read : {true, false}) {
    for (int cycle = 0; cycle < 10 && (!does_read || tor_.ingress.ledger().HasCapacity(0));
         ++cycle) {
      egress_.is_host_blocked = false;
      tor_.Receive(
          egress_.Receive(tor_.SendPacket(kMinIpv4HeaderSize, 0, /*destination_port=*/1), 1));
      egress_.is_host_blocked = true;
      egress_.egress.SetHostConnected(0, true);
      Packet* packet = egress_.context.pool.Allocate();
      packet->source_rack = 1;
      egress_.egress.HandleWritten(0, packet);
      egress_.counters->host_ports[0].tx_frames.Add();
      if (does_read) egress_.egress.RecordHostRead(0);
      egress_.egress.SetHostConnected(0, false);
      const bool has_kept_rate = SendAtLineRate(1500, timeout_ / 2, &egress_);
      if (!has_kept_rate) tor_.RunFor(timeout_ / 2, egress_);
      EXPECT_TRUE(does_read || has_kept_rate || cycle < 3) << cycle;
    }
    EXPECT_EQ(tor_.GetLostCount() == 0, does_read);
  }
}

TEST(BacklogTest, AbsentHostOfATorThatKeepsRestartingIsGivenUp) {
  const auto restart = [](IngressTor& /*tor*/, EgressTor& egress) { egress.egress.Restore({}); };
  EXPECT_EQ(CountGivenUpPackets(restart), 100);
}

TEST(BacklogTest, AbsentHostOfATorWithRepeatedDowntimeIsGivenUp) {
  const auto restart = [](IngressTor& tor, EgressTor& egress) {
    tor.RunFor(tor.limits.give_up_timeout / 5);
    egress.egress.Restore({});
  };
  EXPECT_EQ(CountGivenUpPackets(restart), 100);
}

TEST(BacklogTest, WipeLosesNoPacketThatItsTorHadDiscardedForAnAbsentHost) {
  EgressTor egress(1);
  egress.egress.SetHostConnected(0, false);
  IngressTor tor(2, egress);
  tor.Receive(egress.Receive(tor.SendPacket()));
  tor.RunFor(200 * tor.limits.probe_period, egress);
  ASSERT_EQ(tor.counters->GetInCustody(), 1);
  EgressTor wiped_egress(3);
  tor.SetRoute(wiped_egress.context.incarnation);
  tor.RunFor(100 * tor.limits.probe_period, wiped_egress);
  EXPECT_EQ(tor.counters->confirmed.Get(), 1);
}

// The host returns, and its ToR is wiped before it has sent another report.
TEST(BacklogTest, DelayedCopyOfARecalledPacketIsNotDeliveredBeforeAWipe) {
  EgressTor egress(1);
  egress.egress.SetHostConnected(0, false);
  IngressTor tor(2, egress);
  const Record copy = tor.SendPacket();
  tor.Receive(egress.Receive(copy));
  tor.RunFor(50 * tor.limits.probe_period, egress);
  egress.egress.SetHostConnected(0, true);
  egress.Receive(copy);
  EgressTor wiped_egress(3);
  tor.SetRoute(wiped_egress.context.incarnation);
  tor.RunFor(100 * tor.limits.probe_period, wiped_egress);
  EXPECT_EQ(egress.counters->discarded[DiscardReason::kHostDisconnected].Get() +
                egress.counters->discarded[DiscardReason::kDuplicate].Get(),
            2);
  EXPECT_EQ(tor.counters->confirmed.Get(), 1);
}

// Port 0 has one queued packet of each of two incarnations of rack 0, and five of rack 2.
class TakeoverQueueTest : public testing::Test {
 protected:
  static SwitchConfig MakeConfig(RackId rack) {
    SwitchConfig config = MakeTestConfig(rack);
    config.addresses.first_hosts = {0, 2, 4, 6};
    return config;
  }

  void SetUp() override {
    egress_.is_host_blocked = true;
    for (int index = 0; index < 5; ++index)
      healthy_.Receive(egress_.Receive(healthy_.SendPacket()));
    for (const uint64_t seed : {3, 4}) {
      IngressTor wiped(seed, egress_, MakeConfig(0));
      wiped.Receive(egress_.Receive(wiped.SendPacket()));
      wiped.RunFor(wiped.limits.stall_timeout, egress_);
    }
    ASSERT_EQ(egress_.counters->channel_takeovers.Get(), 1);
  }

  void SendFromHealthyRack(TrafficClass traffic_class) {
    std::vector<uint8_t> bytes(kMinIpv4HeaderSize, 0x45);
    SetIpSize(bytes.data(), bytes.size());
    healthy_.ingress.AcceptPacket(0, IpPacket::Parse(bytes).value(), /*flow_hash=*/2, {1, 0},
                                  traffic_class);
    egress_.Receive(healthy_.Poll());
    ASSERT_EQ(egress_.egress.GetPacketCount(0), 8);
  }

  EgressTor egress_{1, MakeConfig(1)};
  IngressTor healthy_{2, egress_, MakeConfig(2)};
};

TEST_F(TakeoverQueueTest, WipeOfOneRackPutsNoControlPacketBehindAnotherRacksQueue) {
  SendFromHealthyRack(kControlClass);
  EXPECT_EQ(egress_.egress.PopPacket(0)->traffic_class, kControlClass);
}

TEST_F(TakeoverQueueTest, OldOwnersPacketsLeaveTheDefaultQueueBesideTrainingTraffic) {
  SendFromHealthyRack(kTrainingClass);
  EXPECT_EQ(egress_.egress.PopPacket(0)->traffic_class, kTrainingClass);
  EXPECT_EQ(egress_.egress.PopPacket(0)->source_rack, 0);
}

TEST(BacklogTest, HoldBufferTakesAGigabitLinkForHoldTimeout) {
  SwitchConfig config = MakeTestConfig(0);
  config.host_ports.assign(2, {Rate::FromBitsPerSecond(1e9)});
  const SwitchLimits limits(config);
  EXPECT_GE(limits.stalled_hold_buffer_size,
            limits.host_rate.GetBytesIn(config.settings.hold_timeout));
}

// max_recovery_time pauses the ports long before their hold buffers are full.
TEST(KnownIssueTest, SmallPacketsOfAWholeRackForADeadRackPauseNoPort) {
  SwitchConfig config = MakeTestConfig(0);
  config.host_ports.resize(16, config.host_ports[0]);
  config.addresses.first_hosts = {0, 16, 18};
  config.settings.hold_timeout = std::chrono::seconds(1);
  IngressTor tor(2, EgressTor(1), config);
  tor.SetRoute(0);
  tor.SendPacket();
  tor.RunFor(2 * tor.limits.stall_timeout);
  for (int index = 0; index < 1'000'000; ++index) tor.SendPacket(100, index % 16);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(tor.ingress.ledger().HasCapacity(0)), "HasCapacity");
}

}  // namespace
}  // namespace suvi
