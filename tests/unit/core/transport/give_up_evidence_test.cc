// A packet is given up only on evidence that is newer than the packet, and only the destination's
// progress voids that evidence.
#include "core/transport/test_tors.h"

namespace suvi {
namespace {

class GiveUpEvidenceTest : public testing::Test {
 protected:
  // Loses one packet.
  void ExpireHost(EgressTor& egress) {
    egress.egress.SetHostConnected(0, false);
    ingress_.SendPacket();
    ingress_.RunFor(timeout_ + 2 * limits_.stall_timeout, egress);
    ASSERT_EQ(ingress_.GetLostCount(), 1);
  }

  void StallIngress(Duration duration) {
    ingress_.context.now += duration;
    ingress_.ingress.HandleStall(duration);
  }

  EgressTor egress_{1};
  IngressTor ingress_{2, egress_};
  const SwitchLimits& limits_ = ingress_.limits;
  const Duration timeout_ = limits_.give_up_timeout;
};

TEST_F(GiveUpEvidenceTest, OwnStallDropsNothingForAHostThatHasReturned) {
  ExpireHost(egress_);
  egress_.egress.SetHostConnected(0, true);
  ingress_.SendPacket();
  StallIngress(timeout_ / 10);
  ingress_.RunFor(timeout_ / 10, egress_);
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 1);
}

TEST_F(GiveUpEvidenceTest, OwnStallDoesNotShortenTheWaitForAReturnedRack) {
  ingress_.SetRoute(0);
  ingress_.SendPacket();
  ingress_.RunFor(timeout_ + 2 * limits_.stall_timeout);
  ASSERT_EQ(ingress_.GetLostCount(), 1);
  ingress_.SendPacket();
  StallIngress(timeout_ / 10);
  ingress_.RunFor(limits_.stall_timeout / 2);
  ingress_.SetRoute(egress_.context.incarnation);
  ingress_.RunFor(timeout_ / 10, egress_);
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 1);
}

TEST_F(GiveUpEvidenceTest, SecondStallDoesNotShortenTheWaitForAReturnedRack) {
  ingress_.SetRoute(0);
  ingress_.SendPacket();
  ingress_.RunFor(timeout_ + 2 * limits_.stall_timeout);
  ASSERT_EQ(ingress_.GetLostCount(), 1);
  ingress_.SendPacket();
  for (int stall = 0; stall < 2; ++stall) {
    StallIngress(timeout_ / 10);
    ingress_.RunFor(limits_.stall_timeout / 2);
  }
  ingress_.SetRoute(egress_.context.incarnation);
  ingress_.RunFor(timeout_ / 10, egress_);
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 1);
}

TEST_F(GiveUpEvidenceTest, RepeatedStallsDoNotKeepPacketsForADeadRack) {
  ingress_.SetRoute(0);
  ingress_.SendPacket();
  ingress_.RunFor(timeout_ + 2 * limits_.stall_timeout);
  ingress_.SendPacket();
  const Duration deadline = 3 * limits_.stall_timeout + 32 * limits_.probe_period;
  for (Duration time{}; time < deadline; time += limits_.probe_period) {
    ingress_.context.now += limits_.probe_period;
    StallIngress(timeout_ / 10);
    ingress_.Poll();
  }
  EXPECT_EQ(ingress_.GetLostCount(), 2);
}

TEST_F(GiveUpEvidenceTest, HostOfANewIncarnationGetsTheWholeTimeout) {
  ExpireHost(egress_);
  EgressTor new_egress(3);
  new_egress.egress.SetHostConnected(0, false);
  ingress_.SetRoute(new_egress.context.incarnation);
  ingress_.SendPacket();
  ingress_.RunFor(timeout_ / 2, new_egress);
  new_egress.egress.SetHostConnected(0, true);
  ingress_.RunFor(timeout_ / 10, new_egress);
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 1);
}

TEST_F(GiveUpEvidenceTest, HostThatItsTorDoesNotKnowCountsAsDisconnected) {
  SwitchConfig config = MakeTestConfig(1);
  config.host_ports.pop_back();
  EgressTor outdated_egress(1, config);
  ingress_.SendPacket(kMinIpv4HeaderSize, /*source_port=*/0, /*destination_port=*/1);
  ingress_.RunFor(timeout_, outdated_egress);
  EXPECT_EQ(ingress_.GetLostCount(), 0);
  ingress_.RunFor(3 * limits_.stall_timeout, outdated_egress);
  EXPECT_EQ(ingress_.counters->unconfirmed[LossReason::kHostDisconnected].Get(), 1);
}

TEST_F(GiveUpEvidenceTest, PacketForAReturnedRackOutlastsAHandshakeWithLostHellos) {
  ingress_.SetRoute(0);
  ingress_.SendPacket();
  ingress_.RunFor(2 * timeout_);
  ingress_.SendPacket();
  ingress_.RunFor(32 * limits_.probe_period);
  ingress_.SetRoute(egress_.context.incarnation);
  ingress_.RunFor(timeout_ / 10, egress_);
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 1);
}

TEST_F(GiveUpEvidenceTest, PacketForAReturnedMachineOutlastsTheArpRetry) {
  for (const Duration hold_timeout : {timeout_, timeout_ / 10}) {
    SwitchConfig config = MakeTestConfig(0);
    config.settings.hold_timeout = hold_timeout;
    config.arp_retry_interval = std::chrono::seconds(1);
    EgressTor egress(1);
    IngressTor ingress(2, egress, config);
    ingress.SetRoute(0);
    ingress.SendPacket();
    ingress.RunFor(2 * timeout_);
    ASSERT_EQ(ingress.GetLostCount(), 1);
    ingress.SendPacket();
    ingress.RunFor(config.arp_retry_interval + 32 * limits_.probe_period);
    ingress.SetRoute(egress.context.incarnation);
    ingress.RunFor(timeout_ / 10, egress);
    EXPECT_EQ(ingress.counters->confirmed.Get(), 1);
  }
}

}  // namespace
}  // namespace suvi
