#include "lab/check/process_faults.h"

#include <gtest/gtest.h>

#include "management/topology/topology_file.h"

namespace suvi {
namespace {

FaultRecord MakeRecord(FaultAction action, int begin_ms, int end_ms) {
  const Duration end = std::chrono::milliseconds(end_ms);
  return {{end, action, /*target=*/0}, std::chrono::milliseconds(begin_ms), end};
}

TEST(ProcessFaultsTest, WipeThatOverlapsAKillIsNoRestart) {
  const Topology topology = ParseTopology(
      "{defaults: {link_rate: 1Mbit}, switches: [{name: a, hosts: 1}, {name: b, hosts: 1}], "
      "links: ['a:b']}",
      "topology.yaml");
  std::vector faults = {MakeRecord(FaultAction::kKill, 100, 104),
                        MakeRecord(FaultAction::kRestart, 110, 120)};
  AddProcessFault(topology, MakeRecord(FaultAction::kWipe, 102, 102), faults);
  ASSERT_EQ(faults.size(), 2);
  EXPECT_EQ(faults[0].fault.action, FaultAction::kKill);
  EXPECT_EQ(faults[1].fault.action, FaultAction::kWipe);
}

}  // namespace
}  // namespace suvi
