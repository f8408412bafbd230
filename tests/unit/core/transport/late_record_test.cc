// Records that outlive a restart or a timeout. Random scenarios produce these too rarely.
#include <gtest/gtest.h>

#include "core/transport/egress.h"
#include "core/transport/ingress.h"
#include "test_context.h"

namespace suvi {
namespace {

using Record = std::vector<uint8_t>;

RoutedRecord ParseRecord(const Record& record) {
  // Throws, and so fails the test, if a ToR did not send the record that was expected of it.
  return RoutedRecord::Parse(record).value();
}

// Keeps what a ToR sends, for the test to deliver at any later time.
class RecordingRouter : public RecordRouter {
 public:
  explicit RecordingRouter(SwitchContext& context) : context_(context) {}

  [[nodiscard]] Incarnation GetIncarnation(RackId /*rack*/) const override { return advertised; }
  [[nodiscard]] bool CanSend(RackId /*rack*/) const override { return true; }
  [[nodiscard]] bool HasSpareCapacity(RackId /*rack*/, PortIndex /*port*/) const override {
    return has_spare_capacity;
  }
  void SendData(Packet* packet, PathTiming /*timing*/, bool /*is_retransmission*/) override {
    SendControl(packet);
  }
  void SendControl(Packet* packet) override {
    uint8_t* record = packet->output().data();
    last_record.assign(record,
                       record + AppendVisited(record, packet->output_size, context_.config.id));
    context_.pool.Release(packet);
  }

  Incarnation advertised = 0;
  bool has_spare_capacity = false;
  Record last_record;

 private:
  SwitchContext& context_;
};

// One incarnation of the ToR of rack 1.
struct EgressTor : TestContext {
  explicit EgressTor(uint64_t seed) : TestContext(MakeTestConfig(1), seed) {
    egress.SetHostConnected(0, true);
  }

  // Returns the acknowledgment.
  Record Receive(const Record& record) {
    egress.HandleRecord(ParseRecord(record));
    egress.ReleasePackets();
    while (Packet* packet = egress.PopPacket(0)) egress.HandleWritten(0, packet);
    context.now += context.limits.ack_delay;
    egress.SendAcks();
    return std::exchange(router.last_record, {});
  }

  RecordingRouter router{context};
  Egress egress{context, router};
};

// One incarnation of the ToR of rack 0.
struct IngressTor : TestContext {
  IngressTor(uint64_t seed, const EgressTor& target) : TestContext(MakeTestConfig(0), seed) {
    router.advertised = target.context.incarnation;
  }

  // Each returns the last record that it caused.
  Record SendPacket() {
    std::array<uint8_t, kMinIpv4HeaderSize> header = {0x45, 0, 0, kMinIpv4HeaderSize};
    header[8] = 64;
    StoreInteger<uint16_t>(&header[10], ComputeChecksum(header));
    counters->accepted.Add();
    ingress.Accept(0, Ipv4Packet::Parse(header).value(), /*flow_hash=*/1, {1, 0});
    return Poll();
  }
  Record Receive(const Record& record) {
    Ack ack;
    EXPECT_TRUE(ParseAckRecord(ParseRecord(record), ack));
    ingress.HandleAck(1, ack);
    return Poll();
  }
  Record Poll() {
    ingress.Poll();
    return std::exchange(router.last_record, {});
  }

  RecordingRouter router{context};
  Ingress ingress{context, router};
};

TEST(IncarnationTest, AcknowledgmentForAnEarlierIngressConfirmsNothing) {
  EgressTor egress(1);
  const Record old_ack = egress.Receive(IngressTor(2, egress).SendPacket());
  IngressTor ingress(3, egress);
  ingress.SendPacket();
  ingress.Receive(old_ack);
  EXPECT_EQ(ingress.counters->GetInCustody(), 1);
}

TEST(IncarnationTest, CopyFromAnEarlierIngressCannotTakeTheChannelBack) {
  EgressTor egress(1);
  const Record old_copy = IngressTor(2, egress).SendPacket();
  egress.Receive(old_copy);
  IngressTor ingress(3, egress);
  const Record refusal = egress.Receive(ingress.SendPacket());
  egress.Receive(ingress.Receive(refusal));
  EXPECT_EQ(egress.counters->delivered.Get(), 2);
  egress.Receive(old_copy);
  EXPECT_EQ(egress.counters->delivered.Get(), 2);
}

TEST(IncarnationTest, RepeatedRefusalGivesUpNothingThatWasSentToTheNewTarget) {
  IngressTor ingress(1, EgressTor(2));
  EgressTor egress(3);
  const Record refusal = egress.Receive(ingress.SendPacket());
  EXPECT_TRUE(ingress.Receive(refusal).empty()) << "the packet may have been delivered";
  const Record copy = ingress.SendPacket();
  ingress.Receive(refusal);
  ingress.Receive(egress.Receive(copy));
  EXPECT_EQ(ingress.counters->unconfirmed[LossReason::kEgressRestart].Get(), 1);
  EXPECT_EQ(ingress.counters->confirmed.Get(), 1);
}

TEST(IncarnationTest, ReportOfAnEarlierEgressDoesNotThrottleTheChannel) {
  EgressTor old_egress(1);
  old_egress.egress.SetHostConnected(0, false);
  IngressTor ingress(2, old_egress);
  const Record first_copy = ingress.SendPacket();
  const Record report_without_grant = old_egress.Receive(first_copy);
  ingress.Receive(EgressTor(3).Receive(first_copy));
  ingress.SendPacket();
  ingress.Receive(report_without_grant);
  EXPECT_FALSE(ingress.SendPacket().empty());
}

TEST(IncarnationTest, ProbesOverruleARefusalFromAnEgressThatHasDiedSince) {
  IngressTor ingress(1, EgressTor(2));
  const Record late_refusal = EgressTor(3).Receive(ingress.SendPacket());
  EgressTor egress(4);
  ingress.router.advertised = egress.context.incarnation;
  ingress.Receive(late_refusal);
  egress.Receive(ingress.SendPacket());
  EXPECT_EQ(egress.counters->delivered.Get(), 1);
}

TEST(IncarnationTest, HeldCopiesOfARestartedIngressAreDiscardedBeforeHoldTimeout) {
  EgressTor egress(1);
  IngressTor ingress(2, egress);
  ingress.SendPacket();
  egress.Receive(ingress.SendPacket());
  egress.context.now += 2 * egress.context.limits.dead_interval;
  egress.router.advertised = ingress.context.incarnation;
  egress.egress.EndPeriod();
  EXPECT_EQ(egress.egress.GetPacketCount(0), 1);
  egress.router.advertised = IngressTor(3, egress).context.incarnation;
  egress.egress.EndPeriod();
  EXPECT_EQ(egress.egress.GetPacketCount(0), 0);
}

TEST(BaseTest, CopyThatTheIngressGaveUpIsNotDeliveredAfterALaterPacket) {
  EgressTor egress(1);
  IngressTor ingress(2, egress);
  egress.Receive(ingress.SendPacket());
  const Record late_copy = ingress.SendPacket();
  // The rack is unreachable until the ingress has given both packets up.
  ingress.router.advertised = 0;
  for (int timeout = 0; timeout < 2; ++timeout) {
    ingress.context.now += ingress.context.limits.give_up_timeout;
    ingress.Poll();
  }
  ASSERT_EQ(ingress.counters->GetInCustody(), 0);
  ingress.router.advertised = egress.context.incarnation;
  ingress.context.now += ingress.context.limits.probe_period;
  const Record request = ingress.Poll();
  ingress.Receive(egress.Receive(request));
  egress.Receive(ingress.SendPacket());
  EXPECT_EQ(egress.counters->delivered.Get(), 2);
  egress.Receive(late_copy);
  EXPECT_EQ(egress.counters->delivered.Get(), 2);
}

TEST(LossDetectionTest, ReportWithoutRoomForAllRunsStillShowsLosses) {
  EgressTor egress(1);
  IngressTor ingress(2, egress);
  Record report;
  for (size_t index = 0; index < Ack::kMaxRunCount; ++index) {
    ingress.SendPacket();
    report = egress.Receive(ingress.SendPacket());
  }
  ingress.Receive(report);
  ingress.context.now += ingress.context.limits.dead_interval;
  ingress.Poll();
  // The runs alternate between one missing and one received packet.
  EXPECT_EQ(ingress.counters->retransmitted.Get(), Ack::kMaxRunCount / 2);
}

// Returns the interval before the tenth retransmission of a packet whose copies are all lost.
Duration MeasureRetryInterval(bool has_spare_capacity) {
  IngressTor ingress(2, EgressTor(1));
  ingress.router.has_spare_capacity = has_spare_capacity;
  ingress.SendPacket();
  std::vector<TimePoint> retry_times;
  const TimePoint end = ingress.context.now + ingress.context.limits.give_up_timeout;
  while (retry_times.size() < 10 && ingress.context.now < end) {
    ingress.context.now += std::chrono::microseconds(100);
    if (!ingress.Poll().empty()) retry_times.push_back(ingress.context.now);
  }
  return retry_times.at(9) - retry_times.at(8);
}

TEST(RetryBackoffTest, IsAQuarterAsLongOnAPathWithSpareCapacity) {
  EXPECT_NEAR(ToSeconds(MeasureRetryInterval(false)) / ToSeconds(MeasureRetryInterval(true)), 4,
              0.1);
}

// The last report said that the host is blocked, and none has arrived for three timeouts since.
class OldReportTest : public testing::Test {
 protected:
  OldReportTest() {
    ingress.SendPacket();
    egress.egress.SetHostBlocked(0, true);
    ingress.Receive(egress.Receive(first));
    ingress.Receive(egress.Receive(first));
    RunFor(3 * limits.give_up_timeout);
  }

  void RunFor(Duration duration) {
    const TimePoint end = ingress.context.now + duration;
    for (; ingress.context.now < end; ingress.context.now += limits.probe_period) ingress.Poll();
  }

  EgressTor egress{1};
  IngressTor ingress{2, egress};
  const SwitchLimits& limits = ingress.context.limits;
  const Record first = ingress.SendPacket();
};

TEST_F(OldReportTest, GivesNothingUpUntilItIsRepeated) {
  EXPECT_EQ(ingress.counters->GetInCustody(), 1);

  ingress.Receive(egress.Receive(first));
  ingress.context.now += limits.probe_period;
  ingress.Poll();
  EXPECT_EQ(ingress.counters->unconfirmed[LossReason::kHoldTimeout].Get(), 1);
}

TEST_F(OldReportTest, OutageGetsTheWholeTimeout) {
  ingress.router.advertised = 0;
  RunFor(limits.give_up_timeout - 2 * limits.probe_period);
  EXPECT_EQ(ingress.counters->GetInCustody(), 1);
  RunFor(4 * limits.probe_period);
  EXPECT_EQ(ingress.counters->unconfirmed[LossReason::kHoldTimeout].Get(), 1);
}

TEST(HoldTimeoutTest, BusyStalledChannelNoticesARouteBetweenTwoRetries) {
  const EgressTor egress(1);
  IngressTor ingress(2, egress);
  const SwitchLimits& limits = ingress.context.limits;
  // Every step reschedules the channel, as the host's next packet would.
  const auto run_for = [&](Duration duration, Incarnation advertised) {
    ingress.router.advertised = advertised;
    const TimePoint end = ingress.context.now + duration;
    for (; ingress.context.now < end; ingress.context.now += limits.probe_period / 2) {
      ingress.ingress.HandleRouteChange();
      ingress.Poll();
    }
  };
  ingress.router.advertised = 0;
  ingress.SendPacket();
  run_for(3 * limits.give_up_timeout / 4, 0);
  run_for(3 * limits.probe_period / 2, egress.context.incarnation);
  run_for(3 * limits.give_up_timeout / 4, 0);
  EXPECT_EQ(ingress.counters->GetInCustody(), 1);
  run_for(limits.give_up_timeout / 2, 0);
  EXPECT_EQ(ingress.counters->unconfirmed[LossReason::kHoldTimeout].Get(), 1);
}

}  // namespace
}  // namespace suvi
