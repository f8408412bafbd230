#include "lab/check/rack_paths.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

void ApplyRandomChange(const Topology& topology, Random& random, RackPaths& paths) {
  const auto [first, second] = topology.links[random.DrawBelow(topology.links.size())].switches;
  const uint64_t kind = random.DrawBelow(6);
  if (kind == 0) return paths.Apply({{}, Fault{.action = FaultAction::kKill, .target = first}});
  if (kind > 2)
    return paths.Apply({{}, Fault{.action = FaultAction::kCut, .target = first, .peer = second}});
  for (size_t port = 0; port < topology.switches[first].links.size(); ++port)
    paths.Apply({{}, DrainChange{.wire = GetWire(topology, first, port), .is_drained = true}});
}

TEST(RackPathsTest, SharedSearchesEqualEachRacksOwn) {
  Evidence evidence;
  evidence.topology = BuildClos({3, 3, 2, 2, 1, Rate::FromBitsPerSecond(1e6)});
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Random random(seed);
    RackPaths paths(evidence);
    for (int step = 0; step < 12; ++step) {
      ApplyRandomChange(evidence.topology, random, paths);
      SharedSearches searches;
      for (size_t rack = 0; rack < evidence.topology.addresses.rack_count(); ++rack)
        ASSERT_EQ(searches.ListUnreachableRacks(paths, rack), paths.ListUnreachableRacks(rack));
    }
  }
}

}  // namespace
}  // namespace suvi
