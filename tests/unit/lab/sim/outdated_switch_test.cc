// Switches whose topology lacks the last rack.
#include "lab/sim/scripted_hosts.h"
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

TEST(OutdatedSwitchTest, TakesADetourThroughATorThatItLacks) {
  // The hosts send before and after the removal of the cut links.
  for (const auto send_delay : {0ms, 150ms}) {
    SCOPED_TRACE(send_delay.count());
    Topology topology = BuildClos({.pods = 1,
                                   .tors_per_pod = 3,
                                   .aggs_per_pod = 2,
                                   .spines_per_plane = 0,
                                   .hosts_per_rack = 1,
                                   .link_rate = Rate::FromBitsPerSecond(kLinkBps)});
    ApplyTestSettings(topology, {"hold_timeout=100ms"});
    TestFabric fabric(topology);
    SwitchConfig config = fabric.GetSwitch("tor-0-1").config();
    config.addresses.first_hosts.pop_back();
    config.rack_list_hashes.pop_back();
    fabric.Reconfigure(config);
    fabric.Inject("cut", "tor-0-0:agg-0-1");
    fabric.Inject("cut", "tor-0-1:agg-0-0");
    fabric.RunFor(send_delay);
    ScriptedHosts hosts(fabric);
    hosts.Send(0, 1, 10);
    hosts.Send(1, 0, 10);
    fabric.RunFor(300ms);
    EXPECT_EQ(hosts.CountMissingPackets(), 0);
  }
}

}  // namespace
}  // namespace suvi
