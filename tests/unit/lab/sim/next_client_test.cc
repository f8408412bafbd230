#include "lab/sim/scripted_hosts.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

TEST(NextClientTest, GetsNothingThatWasGivenUp) {
  TestFabric fabric(BuildTestClos({"hold_timeout=50ms"}), {.stream_buffer_bytes = 2000});
  ScriptedHosts hosts(fabric);
  hosts.SetReading(1, false);
  hosts.Send(4, 1, 20);
  fabric.RunFor(1s);
  ASSERT_GT(fabric.GetCounters("tor-1-0").unconfirmed.GetTotal(), 0);
  const Counter& delivered = fabric.GetCounters("tor-0-0").delivered;
  const uint64_t delivered_count = delivered.Get();
  fabric.DetachHosts();
  const auto connection = fabric.ConnectHost(1);
  fabric.RunFor(100ms);
  EXPECT_EQ(delivered.Get(), delivered_count);
}

}  // namespace
}  // namespace suvi
