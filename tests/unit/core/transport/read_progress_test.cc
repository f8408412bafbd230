#include "core/config/read_progress.h"

#include "core/transport/test_tors.h"

namespace suvi {
namespace {

TEST(ReadProgressTest, ExpiredHostGetsPacketsSentBeforeItsFirstReadIsNoticed) {
  EgressTor egress(1);
  IngressTor ingress(2, egress);
  const Duration hold_timeout = ingress.context.config.settings.hold_timeout;
  egress.is_host_blocked = true;
  ingress.SendPacket();
  ingress.RunFor(ingress.limits.retention_timeout + hold_timeout, egress);
  ASSERT_EQ(ingress.GetLostCount(), 1);
  // The host reads now, but too little for a write. The next query shows that.
  ingress.SendPacket();
  ingress.RunFor(GetReadProgressInterval(hold_timeout), egress);
  egress.egress.RecordHostProgress(0);
  ingress.RunFor(hold_timeout / 2, egress);
  egress.is_host_blocked = false;
  ingress.RunFor(hold_timeout / 2, egress);
  EXPECT_EQ(ingress.counters->confirmed.Get(), 1);
}

}  // namespace
}  // namespace suvi
