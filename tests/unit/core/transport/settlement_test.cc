// A packet that was given up orders its flow's other classes only until its egress ToR knows.
#include <gmock/gmock.h>

#include "core/transport/class_test_fixture.h"

namespace suvi {
namespace {

TEST_F(ClassTest, SettledGiveUpDelaysNoOtherClassAfterARestart) {
  GiveUpPacket();
  SendPackets(kBulkClass, 1);
  RunFor(100 * kStep);
  RestartIngress();
  // Congestion keeps every record of the bulk class from arriving.
  SendPackets(kControlClass, 2);
  RunFor(20 * kStep, kBulkSet);
  EXPECT_THAT(numbers_, testing::ElementsAre(2, 3));
}

}  // namespace
}  // namespace suvi
