#include "management/topology/machine_changes.h"

#include <gmock/gmock.h>

#include "input_error_matcher.h"
#include "management/topology/placement.h"
#include "management/topology/resolve.h"
#include "management/topology/topology_change.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

constexpr MachineAddress kFirstMachine = 0x0a000001;
constexpr MachineAddress kNewMachine = 0x0a010001;

Topology PlaceClos(std::string_view preset, size_t machine_count) {
  Topology topology = BuildClos(GetPreset(preset));
  std::vector<MachineAddress> machines;
  while (machines.size() < machine_count) machines.push_back(kFirstMachine + machines.size());
  PlaceSwitches(topology, machines);
  topology.settings = ResolveSettings(topology, 4);
  return topology;
}

// Returns the switches that `apply` would move. It must keep no other value, and change nothing
// else.
std::vector<SwitchId> PlanMoves(const Topology& running, const Topology& next) {
  const TopologyChange change =
      PlanTopologyChange(running, running, ParseTopology(FormatTopology(next), "next.yaml"));
  EXPECT_THAT(change.kept_values, testing::IsEmpty());
  std::vector<SwitchId> ids = ListMovedSwitches(running, change.target);
  EXPECT_EQ(change.differences.size(), ids.size());
  return ids;
}

std::vector<SwitchId> ListSwitches(const Topology& topology, MachineAddress machine) {
  std::vector<SwitchId> ids;
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    if (topology.switches[id].endpoint.address == machine) ids.push_back(id);
  }
  return ids;
}

TEST(MachineChangesTest, EachChangeMovesOnlyTheSwitchesOfItsMachine) {
  for (const size_t machine_count : {2, 3, 4, 7, 12}) {
    SCOPED_TRACE(machine_count);
    const Topology running = PlaceClos("medium", machine_count);
    Topology next = running;
    ReplaceMachine(next, kFirstMachine, kNewMachine);
    EXPECT_EQ(PlanMoves(running, next), ListSwitches(running, kFirstMachine));

    next = running;
    RemoveMachines(next, {kFirstMachine});
    EXPECT_EQ(PlanMoves(running, next), ListSwitches(running, kFirstMachine));
    EXPECT_EQ(ListMachines(next).size(), machine_count - 1);

    next = running;
    AddMachine(next, kNewMachine);
    const std::vector<SwitchId> ids = PlanMoves(running, next);
    EXPECT_EQ(ids, ListSwitches(next, kNewMachine));
    EXPECT_THAT(ids, testing::Each(testing::Ge(running.addresses.rack_count())));
    EXPECT_EQ(ListMachines(next).size(), machine_count + 1);
    EXPECT_TRUE(AreRacksConnectedWithout(next, kNewMachine));
  }
}

TEST(MachineChangesTest, RefusesWithTheReason) {
  Topology topology = PlaceClos("small", 2);
  EXPECT_THAT([&] { ReplaceMachine(topology, kNewMachine, kNewMachine + 1); },
              ThrowsInputError("no switch on 10.1.0.1"));
  EXPECT_THAT([&] { AddMachine(topology, kFirstMachine); },
              ThrowsInputError("already has switches"));
  EXPECT_THAT([&] { AddMachine(topology, kLoopbackAddress); }, ThrowsInputError("loopback"));
  EXPECT_THAT([&] { RemoveMachines(topology, ListMachines(topology)); },
              ThrowsInputError("no machine would remain"));
  topology = PlaceClos("small", topology.switches.size());
  EXPECT_THAT([&] { AddMachine(topology, kNewMachine); }, ThrowsInputError("add switches"));
}

}  // namespace
}  // namespace suvi
