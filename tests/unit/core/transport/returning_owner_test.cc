// Two running instances of one ingress ToR take an egress channel from each other.
#include "core/transport/test_tors.h"

namespace suvi {
namespace {

class ReturningOwnerTest : public testing::Test {
 protected:
  void SetUp() override { DeliverPacket(first_); }

  void DeliverPacket(IngressTor& tor) {
    tor.SendPacket();
    tor.RunFor(tor.limits.give_up_timeout / 4, egress_);
  }
  void ExpectDeliveredOnce(uint64_t packet_count) {
    EXPECT_EQ(egress_.counters->host_ports[0].tx_frames.Get(), packet_count);
    EXPECT_EQ(first_.counters->GetInCustody(), 0);
    EXPECT_EQ(first_.GetLostCount(), 0);
  }

  EgressTor egress_{1};
  IngressTor first_{2, egress_};
  IngressTor second_{3, egress_};
};

TEST_F(ReturningOwnerTest, UnacknowledgedPacketIsNotDeliveredAgain) {
  egress_.Receive(first_.SendPacket());
  DeliverPacket(second_);
  DeliverPacket(first_);
  ExpectDeliveredOnce(4);
}

TEST_F(ReturningOwnerTest, QueuedPacketsAreNotDeliveredAgain) {
  egress_.is_host_blocked = true;
  egress_.Receive(first_.SendPacket());
  egress_.Receive(first_.SendPacket());
  DeliverPacket(second_);
  ASSERT_TRUE(egress_.WritePacket());
  DeliverPacket(first_);
  egress_.is_host_blocked = false;
  DeliverPacket(first_);
  DeliverPacket(second_);
  ExpectDeliveredOnce(7);
}

}  // namespace
}  // namespace suvi
