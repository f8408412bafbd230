#include "management/launch/machine.h"

#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <set>

#include "management/launch/cpu_assignment.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

using testing::Each;

TEST(AssignCpusTest, LeavesFewSwitchesToTheScheduler) {
  const Topology topology = BuildClos(GetPreset("small"));
  const std::vector<int> cpus = {1, 4, 6, 7};
  EXPECT_THAT(AssignCpus(topology, SelectLocalSwitches(topology, {}), cpus), Each(cpus));
}

TEST(NiceIncrementTest, WeightsPackedSwitchesByTheirWork) {
  const Topology topology = BuildClos(GetPreset("reference"));
  const std::vector<SwitchId> switches = SelectLocalSwitches(topology, {});
  for (const SwitchId id : switches) {
    // 16, 24 and 32 ports; three nice levels halve the weight.
    const std::string& name = topology.switches[id].name;
    const int expected = name.starts_with("tor") ? 3 : (name.starts_with("agg") ? 1 : 0);
    ASSERT_EQ(GetNiceIncrement(topology, switches, id, 32), expected) << name;
    ASSERT_EQ(GetNiceIncrement(topology, switches, id, 128), 0) << name;
  }
}

TEST(NiceIncrementTest, SwitchWithHundredsOfLinksOutweighsDozensOfItsTors) {
  ClosShape shape = GetPreset("small");
  shape.pods = 2;
  shape.tors_per_pod = 252;
  shape.aggs_per_pod = shape.spines_per_plane = 2;
  shape.hosts_per_rack = 1;
  shape.spine_link_rate.reset();
  const Topology topology = BuildClos(shape);
  const std::vector<SwitchId> switches = SelectLocalSwitches(topology, {});
  for (const SwitchId id : switches) {
    // A ToR has an 85th of an agg's ports, and a spine half of its rate.
    const std::string& name = topology.switches[id].name;
    const int expected = name.starts_with("tor") ? 19 : (name.starts_with("agg") ? 0 : 3);
    ASSERT_EQ(GetNiceIncrement(topology, switches, id, 2), expected) << name;
  }
}

TEST(AssignCpusTest, BalancesPortsOverAllowedCpusAndKeepsPodsWhereTheyFit) {
  const Topology topology = BuildClos(GetPreset("reference"));
  for (const int cpu_count : {2, 7, 24, 31, 32, 48}) {
    std::vector<int> cpus(cpu_count);
    std::iota(cpus.begin(), cpus.end(), 100);
    const auto assignment = AssignCpus(topology, SelectLocalSwitches(topology, {}), cpus);
    std::map<int, double> loads;
    std::map<uint32_t, std::set<int>> pod_cpus;
    double mean_load = 0;
    for (size_t id = 0; id < topology.switches.size(); ++id) {
      const TopologySwitch& node = topology.switches[id];
      ASSERT_EQ(assignment[id].size(), 1);
      const double load = node.port_count();
      loads[assignment[id][0]] += load;
      mean_load += load / cpu_count;
      if (!node.name.starts_with("spine")) pod_cpus[node.placement_group].insert(assignment[id][0]);
    }
    for (const int cpu : cpus) EXPECT_LE(loads[cpu], 1.1 * mean_load) << cpu_count;
    EXPECT_EQ(loads.size(), cpu_count);
    if (32 % cpu_count != 0) continue;
    for (const auto& [pod, used_cpus] : pod_cpus) EXPECT_EQ(used_cpus.size(), 1) << cpu_count;
  }
}

}  // namespace
}  // namespace suvi
