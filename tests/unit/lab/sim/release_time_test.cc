// A packet uses no link time from before the end of its wait.
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

TEST(ReleaseTimeTest, ResequencedPacketsCrossTheHostLinkAfterTheirRelease) {
  constexpr int kPacketCount = 8;
  const Rate rate = Rate::FromBitsPerSecond(kLinkBps);
  Topology topology =
      BuildClos({.tors_per_pod = 2, .spines_per_plane = 0, .link_rate = rate, .link_delay = 1us});
  ApplyTestSettings(topology, {"batch_interval=500us", "reorder_window=1s"});
  TestFabric fabric(topology);
  const TimePoint start_time = fabric.now();
  // The flow's first packet is the last to reach its destination's ToR.
  std::optional<TimePoint> release_time;
  fabric.SetDatagramFilter([&](DatagramTrain& train) {
    if (release_time || train.destination != 1 || train.bytes.size() < kDefaultPacketBytes) return;
    release_time = train.arrival_time += 20ms;
  });
  FlowTable flows;
  flows.AddFlow({.size_bytes = kPacketCount * kDefaultPacketBytes,
                 .rate_bps = kLinkBps / 10,
                 .destination = 1});
  const SimulationResult result = fabric.Simulate(flows);
  ASSERT_TRUE(IsLossless(result));
  ASSERT_EQ(result.run.evidence.fabric.totals.resequenced, kPacketCount - 1);
  EXPECT_GE(
      result.run.flows[0].finish.count(),
      (release_time.value() - start_time + rate.GetTransferTime(flows[0].size_bytes)).count());
}

}  // namespace
}  // namespace suvi
