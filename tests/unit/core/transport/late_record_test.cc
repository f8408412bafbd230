// Records that outlive a restart or a timeout. Random scenarios produce these too rarely.
#include "core/transport/test_tors.h"

namespace suvi {
namespace {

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

// The map behind a partition has the old entry, and floods it when the partition heals.
TEST(IncarnationTest, MapThatRevivesADeadEgressCostsNoPacket) {
  EgressTor egress(1);
  IngressTor ingress(2, egress);
  ingress.Receive(egress.Receive(ingress.SendPacket()));
  ingress.SetRoute(EgressTor(3).context.incarnation);
  ingress.SendPacket();
  ingress.RunFor(ingress.limits.stall_timeout, egress);
  EXPECT_EQ(ingress.counters->confirmed.Get(), 2);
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
  ingress.RunFor(2 * ingress.limits.give_up_timeout);
  ASSERT_EQ(ingress.counters->GetInCustody(), 0);
  ingress.router.advertised = egress.context.incarnation;
  const Record request = ingress.SendPacket();
  egress.Receive(ingress.Receive(egress.Receive(request)));
  EXPECT_EQ(egress.counters->delivered.Get(), 2);
  egress.Receive(late_copy);
  EXPECT_EQ(egress.counters->delivered.Get(), 2);
}

TEST(BaseTest, QueuedCopyThatAnEarlierIngressGaveUpIsNotDeliveredAfterATakeover) {
  EgressTor egress(1);
  egress.is_host_blocked = true;
  IngressTor old_ingress(2, egress);
  old_ingress.Receive(egress.Receive(old_ingress.SendPacket()));
  old_ingress.RunFor(2 * old_ingress.limits.retention_timeout, egress);
  ASSERT_EQ(old_ingress.GetLostCount(), 1);
  IngressTor ingress(3, egress);
  ingress.SendPacket();
  ingress.RunFor(ingress.limits.stall_timeout, egress);
  egress.is_host_blocked = false;
  ingress.RunFor(ingress.limits.stall_timeout, egress);
  EXPECT_EQ(ingress.counters->confirmed.Get(), 1);
  EXPECT_EQ(egress.counters->delivered.Get(), 1);
}

}  // namespace
}  // namespace suvi
