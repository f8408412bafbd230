#include <fmt/format.h>

#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

// The cycle of the groups lasts a whole probe period, which leaves the probes the least margin.
Topology BuildFourPlanes(int group_count) {
  Topology topology = BuildClos({.pods = 2,
                                 .tors_per_pod = 4,
                                 .aggs_per_pod = 4,
                                 .spines_per_plane = 2,
                                 .hosts_per_rack = 4,
                                 .link_rate = Rate::FromBitsPerSecond(10e6)});
  ApplyTestSettings(topology, {"probe_period=10ms", "batch_interval=5ms", "wire_sample_interval=8",
                               fmt::format("send_groups={}", group_count)});
  return topology;
}

FlowTable MakeInterPodFlows() {
  FlowTable flows;
  for (HostIndex host = 0; host < 32; ++host)
    flows.AddFlow(MakeFlow(host, (host + 16) % 32, 6e6, 1s));
  return flows;
}

class SendGroupsTest : public testing::TestWithParam<int> {};

TEST_P(SendGroupsTest, HalveTheDatagramsAndLoadAllPlanesEqually) {
  TestFabric fabric(BuildFourPlanes(GetParam()));
  TestFabric baseline(BuildFourPlanes(1));
  const auto simulate_and_count = [](TestFabric& target) {
    const Counter& datagram_count = target.GetWire("tor-0-0:agg-0-3").tx_datagrams;
    const uint64_t initial_count = datagram_count.Get();
    EXPECT_TRUE(IsLossless(target.Simulate(MakeInterPodFlows())));
    return static_cast<double>(datagram_count.Get() - initial_count);
  };
  // Both send equally often while the flows start and drain.
  EXPECT_LT(simulate_and_count(fabric) / simulate_and_count(baseline), 0.6);
  for (int plane = 0; plane < 4; ++plane) {
    const std::string link = fmt::format("tor-0-0:agg-0-{}", plane);
    EXPECT_NEAR(static_cast<double>(fabric.GetWire(link).tx_data_packets.Get()) /
                    static_cast<double>(baseline.GetWire(link).tx_data_packets.Get()),
                1, 0.1);
    EXPECT_EQ(fabric.GetLink(link).suspicion_count.Get(), 0);
    EXPECT_EQ(fabric.GetLink(fmt::format("agg-0-{0}:spine-{0}-0", plane)).suspicion_count.Get(), 0);
  }
}

TEST_P(SendGroupsTest, KeepThePromisesWhenWholeGroupsFail) {
  TestFabric fabric(BuildFourPlanes(GetParam()));
  EXPECT_TRUE(
      IsLossless(fabric.Simulate(MakeInterPodFlows(), "0.3,kill,agg-1-0,\n0.5,kill,agg-1-1,")));
}

TEST_P(SendGroupsTest, AreNotUsedAcrossMachines) {
  Topology topology = BuildFourPlanes(GetParam());
  EXPECT_EQ(ResolveSendGroupCount(topology), GetParam());
  PlaceOnMachines(topology, 2);
  EXPECT_EQ(ResolveSendGroupCount(topology), 1);
}

INSTANTIATE_TEST_SUITE_P(GroupCounts, SendGroupsTest, testing::Values(2, 4));

}  // namespace
}  // namespace suvi
