// Switches whose topology lacks the last rack, or names a former machine.
#include "core/routing/route_table.h"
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

// The file of tor-0-0 places tor-0-1 on the machine of agg-0-1, as before a move.
TEST(OutdatedSwitchTest, OnlyALiveSwitchOnTheExpectedMachineCutsARackOff) {
  for (const bool is_dead_first : {true, false}) {
    SCOPED_TRACE(is_dead_first);
    Topology topology = BuildTestClos({"hold_timeout=100ms"});
    PlaceOnMachines(topology, topology.switches.size());
    TestFabric fabric(topology);
    const auto get_status = [&] {
      return fabric.GetSwitch("tor-0-0").core().routes().GetStatus(1);
    };
    if (is_dead_first) fabric.Inject("kill", "agg-0-1");
    fabric.RunFor(10ms);
    SwitchConfig config = fabric.GetSwitch("tor-0-0").config();
    const SwitchConfig& other = fabric.GetSwitch("agg-0-1").config();
    config.rack_machines[1] = other.endpoint.address;
    fabric.Reconfigure(config);
    fabric.RunFor(20ms);
    EXPECT_EQ(get_status(), is_dead_first ? RouteStatus::kTrusted : RouteStatus::kNone);
    if (is_dead_first) continue;
    fabric.Inject("kill", "agg-0-1");
    fabric.RunFor(20ms);
    EXPECT_EQ(get_status(), RouteStatus::kSuspect);
    fabric.RunFor(100ms);
    EXPECT_EQ(get_status(), RouteStatus::kTrusted);
  }
}

}  // namespace
}  // namespace suvi
