#include "core/transport/test_tors.h"

namespace suvi {
namespace {

// Returns the bytes that a host port takes for a silent rack, at a ToR whose batches are late.
double MeasureHeldSize(int late_period_count) {
  constexpr size_t kPacketSize = 1400;
  const EgressTor egress(1);
  IngressTor tor(2, egress);
  for (int batch = 0; batch < 100; ++batch) {
    tor.context.overload.BeginBatch(late_period_count * tor.limits.probe_period);
  }
  tor.router.is_suspect = true;
  tor.SendPacket(kPacketSize);
  tor.RunFor(2 * tor.limits.stall_timeout);
  while (tor.ingress.ledger().GetIngressSize(0) == 0) tor.SendPacket(kPacketSize);
  return static_cast<double>(tor.counters->GetInCustody() * kPacketSize);
}

TEST(AdmissionLedgerTest, OverloadScalesTheHoldBufferLikeTheAdmittedRate) {
  EXPECT_NEAR(MeasureHeldSize(2) / MeasureHeldSize(0), 0.125, 0.001);
}

// Returns the bytes of the ingress buffer that a packet of 60 bytes takes.
size_t MeasureSmallPacketCharge(double late_period_count, bool can_pause_host) {
  const EgressTor egress(1);
  IngressTor tor(2, egress);
  for (int batch = 0; batch < 100; ++batch) {
    tor.context.overload.BeginBatch(
        std::chrono::duration_cast<Duration>(late_period_count * tor.limits.probe_period));
  }
  tor.ingress.SetPauseSize(0, can_pause_host ? tor.limits.ingress_buffer_size : SIZE_MAX);
  tor.SendPacket(60);
  return tor.ingress.ledger().GetIngressSize(0);
}

TEST(AdmissionLedgerTest, OverloadChargesSmallPacketsByCountIfTheirHostCanBePaused) {
  EXPECT_EQ(MeasureSmallPacketCharge(0.2, /*can_pause_host=*/true), 60);
  EXPECT_NEAR(MeasureSmallPacketCharge(0.5, /*can_pause_host=*/true), 0.25 * 1500, 1);
  EXPECT_NEAR(MeasureSmallPacketCharge(2, /*can_pause_host=*/true), 0.875 * 1500, 1);
  EXPECT_EQ(MeasureSmallPacketCharge(2, /*can_pause_host=*/false), 60);
}

}  // namespace
}  // namespace suvi
