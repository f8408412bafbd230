#include "management/topology/placement_search.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "management/topology/clos.h"
#include "management/topology/placement.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

using testing::_;
using testing::Each;
using testing::Le;
using testing::Pair;

Topology BalanceReferenceFabric(size_t machine_count, double cores_per_machine) {
  Topology topology = BuildClos(GetPreset("reference"));
  std::vector<MachineAddress> machines(machine_count);
  std::iota(machines.begin(), machines.end(), 0x0a000001);
  PlaceSwitches(topology, machines);
  BalancePlacement(topology, cores_per_machine);
  return topology;
}

std::map<std::set<MachineAddress>, size_t> CountLinksByMachinePair(const Topology& topology) {
  std::map<std::set<MachineAddress>, size_t> link_counts;
  for (const TopologyLink& link : topology.links) {
    const std::set pair = {topology.switches[link.switches[0]].endpoint.address,
                           topology.switches[link.switches[1]].endpoint.address};
    if (pair.size() == 2) ++link_counts[pair];
  }
  return link_counts;
}

TEST(BalancePlacementTest, UsesEveryMachineAndSpreadsPlanesAndSplitPodsEvenly) {
  for (const size_t machine_count : {2, 3, 8, 24, 33, 48, 96, 100, 200, 831, 1000}) {
    for (const double core_count : {1, 4, 64}) {
      SCOPED_TRACE(testing::Message() << machine_count << " machines of " << core_count);
      const Topology topology = BalanceReferenceFabric(machine_count, core_count);
      EXPECT_EQ(ListMachines(topology).size(), std::min<size_t>(machine_count, 832));
      // By plane or pod, and then by machine.
      std::map<std::string, std::map<MachineAddress, size_t>> switch_counts;
      for (const TopologySwitch& entry : topology.switches) {
        const std::string group = entry.name.starts_with("spine-")
                                      ? entry.name.substr(0, entry.name.rfind('-'))
                                      : std::to_string(entry.placement_group);
        ++switch_counts[group][entry.endpoint.address];
      }
      for (const auto& [group, counts] : switch_counts) {
        const bool is_plane = group.starts_with("spine-");
        if (!is_plane && counts.size() == 1) continue;
        const size_t even_count = ((is_plane ? 8 : 24) + machine_count - 1) / machine_count;
        EXPECT_THAT(counts, Each(Pair(_, Le(even_count)))) << group;
      }
    }
  }
}

TEST(BalancePlacementTest, GivesEachPodAndSpineOneOf96MachinesAndProbesWithin25Milliseconds) {
  const Topology topology = BalanceReferenceFabric(96, kAssumedCoresPerMachine);
  const auto link_counts = CountLinksByMachinePair(topology);
  EXPECT_EQ(link_counts.size(), 32 * 64);
  EXPECT_THAT(link_counts, Each(Pair(_, 1)));
  const Settings settings = ResolveIntervals(topology, kAssumedCoresPerMachine);
  EXPECT_LE(settings.probe_period, std::chrono::milliseconds(25));
  EXPECT_EQ(settings.batch_interval, settings.probe_period.value() / 2);
}

// On real machines of 8 cores, 6 ms batches overloaded the network while 2 cores were idle.
TEST(BalancePlacementTest, MoreCoresDoNotShortenTheBatchesThatTheNetworkNeeds) {
  for (const double core_count : {8, 64}) {
    EXPECT_GT(ResolveIntervals(BalanceReferenceFabric(96, core_count), core_count).batch_interval,
              std::chrono::milliseconds(7));
  }
}

TEST(BalancePlacementTest, SpreadsPodsOverSmallOrNumerousMachinesWithFewLinksInEachPair) {
  for (const auto& [machine_count, core_count] : {std::pair(96, 1), std::pair(200, 4)}) {
    size_t remote_link_count = 0;
    for (const auto& [pair, count] :
         CountLinksByMachinePair(BalanceReferenceFabric(machine_count, core_count))) {
      // Real machines lost datagrams from 32 links on.
      EXPECT_LE(count, 12);
      remote_link_count += count;
    }
    // Whole pods have 2,048. Only a spine can share a machine with a neighbor here.
    EXPECT_GT(remote_link_count, 5900);
  }
}

}  // namespace
}  // namespace suvi
