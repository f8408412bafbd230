#include "core/transport/test_tors.h"

namespace suvi {
namespace {

// Returns the packets that a host port takes for a rack that does not answer, at a ToR whose
// batches are late by `late_period_count`.
size_t CountAcceptedPackets(double late_period_count, size_t packet_size, bool is_pausable) {
  const EgressTor egress(1);
  IngressTor tor(2, egress);
  tor.ingress.SetPausable(0, is_pausable);
  for (int batch = 0; batch < 100; ++batch) {
    tor.context.overload.BeginBatch(
        std::chrono::duration_cast<Duration>(late_period_count * tor.limits.probe_period));
  }
  while (tor.ingress.ledger().HasCapacity(0)) {
    tor.SendPacket(packet_size);
    if (tor.counters->accepted.Get() == 1) tor.RunFor(4 * tor.limits.stall_timeout);
  }
  return tor.counters->GetInCustody();
}

TEST(AdmissionLedgerTest, OverloadLeavesASixteenthOfTheIngressBufferInPacketsOfAnySize) {
  const size_t buffer_count = SwitchLimits(MakeTestConfig()).ingress_buffer_size / 1500;
  const size_t expected_count = buffer_count / 16 + 1;
  for (const size_t packet_size : {60, 1500}) {
    EXPECT_EQ(CountAcceptedPackets(0.5, packet_size, /*is_pausable=*/true), expected_count);
  }
  EXPECT_GE(CountAcceptedPackets(0.2, 1500, /*is_pausable=*/true), buffer_count);
}

TEST(AdmissionLedgerTest, OverloadLeavesAHostThatCannotBePausedItsIngressBufferAndHoldsNothing) {
  const size_t buffer_size = SwitchLimits(MakeTestConfig()).ingress_buffer_size;
  for (const size_t packet_size : {60, 1500}) {
    EXPECT_EQ(CountAcceptedPackets(2, packet_size, /*is_pausable=*/false),
              buffer_size / packet_size);
  }
}

}  // namespace
}  // namespace suvi
