// The size of a backlog, and the work that it causes in one batch.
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
    ASSERT_LT(tor.counters->GetInCustody(), config.settings.hold_timeout / 3 / kPacketRecoveryTime);
  }
}

}  // namespace
}  // namespace suvi
