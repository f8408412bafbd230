#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "management/topology/clos.h"
#include "management/topology/placement.h"
#include "management/topology/placement_search.h"

namespace suvi {
namespace {

// Counts the connected components that hold racks after `machine` has failed.
size_t CountRackComponents(const Topology& topology, MachineAddress machine) {
  const auto is_alive = [&](size_t id) {
    return topology.switches[id].endpoint.address != machine;
  };
  std::vector<size_t> components(topology.switches.size());
  std::iota(components.begin(), components.end(), 0);
  for (const TopologyLink& link : topology.links) {
    const size_t first = components[link.switches[0]];
    const size_t second = components[link.switches[1]];
    if (std::ranges::all_of(link.switches, is_alive)) {
      std::ranges::replace(components, first, second);
    }
  }
  std::set<size_t> rack_components;
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
    if (is_alive(rack)) rack_components.insert(components[rack]);
  }
  return rack_components.size();
}

void ExpectNoSeparatingMachine(const Topology& topology, size_t machine_count) {
  EXPECT_EQ(ListMachines(topology).size(), machine_count);
  for (const MachineAddress machine : ListMachines(topology)) {
    EXPECT_LE(CountRackComponents(topology, machine), 1);
  }
}

TEST(MachineFailureTest, NoPlacementOfSeveralPlanesDependsOnOneMachine) {
  ClosShape shape = GetPreset("small");
  for (shape.pods = 2; shape.pods <= 7; ++shape.pods) {
    for (shape.aggs_per_pod = 2; shape.aggs_per_pod <= 4; ++shape.aggs_per_pod) {
      for (shape.spines_per_plane = 1; shape.spines_per_plane <= 2; ++shape.spines_per_plane) {
        for (size_t machine_count = 2; machine_count <= 8; ++machine_count) {
          SCOPED_TRACE(testing::Message()
                       << shape.pods << " pods, " << shape.aggs_per_pod << " planes of "
                       << shape.spines_per_plane << ", " << machine_count << " machines");
          std::vector<MachineAddress> machines(machine_count);
          std::iota(machines.begin(), machines.end(), 0x0a000001);
          Topology topology = BuildClos(shape);
          PlaceSwitches(topology, machines);
          ExpectNoSeparatingMachine(topology, machine_count);
          SCOPED_TRACE("balanced");
          BalancePlacement(topology, 4);
          ExpectNoSeparatingMachine(topology, machine_count);
        }
      }
    }
  }
}

}  // namespace
}  // namespace suvi
