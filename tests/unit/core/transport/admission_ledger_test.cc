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

}  // namespace
}  // namespace suvi
