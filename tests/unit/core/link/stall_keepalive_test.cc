// A starved switch must be heard within hold_timeout, also across a lossy link.
#include "connection_pair.h"

namespace suvi {
namespace {

// Returns the keepalives on one of `link_count` links after `stall_fraction` of hold_timeout.
size_t CountKeepalives(size_t link_count, double stall_fraction) {
  SwitchConfig config = MakeLinkConfig(0);
  config.ports.resize(link_count, config.ports[0]);
  ConnectionPair pair(config, MakeLinkConfig(1));
  pair.RunPeriods(10);
  pair.left->connection.SendKeepalive(
      std::chrono::duration_cast<Duration>(stall_fraction * config.settings.hold_timeout));
  // Any of them may be the only one that arrives.
  for (const Buffer& datagram : pair.left->wire.datagrams) {
    EXPECT_TRUE(pair.right->Receive(datagram));
  }
  return pair.left->wire.datagrams.size();
}

TEST(StallKeepaliveTest, IsRepeatedInProportionToTheStall) {
  EXPECT_EQ(CountKeepalives(1, 0.01), 1);
  EXPECT_EQ(CountKeepalives(1, 0.75), 24);
  EXPECT_EQ(CountKeepalives(1, 1000), 32);
}

TEST(StallKeepaliveTest, LinksShareOneLimit) {
  EXPECT_EQ(CountKeepalives(8, 0.75), 8);
  EXPECT_EQ(CountKeepalives(kMaxLinksPerSwitch, 0.75), 1);
}

}  // namespace
}  // namespace suvi
