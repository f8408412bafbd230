// What a start and a failure cost as a fabric grows, and switches with many links.
#include <fmt/core.h>

#include "base/work_count.h"
#include "core/switch/switch_core.h"
#include "lab/sim/record_filter.h"
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

Topology BuildShape(ClosShape shape, const std::vector<std::string>& settings = {}) {
  shape.link_rate = Rate::FromBitsPerSecond(kLinkBps);
  Topology topology = BuildClos(shape);
  ApplyTestSettings(topology, settings);
  return topology;
}

TEST(FabricSizeTest, TorWithOver128UplinksUsesThemAllAndLeavesAFailedOne) {
  constexpr uint32_t kPlaneCount = 132;
  TestFabric fabric(BuildShape({.tors_per_pod = 2,
                                .aggs_per_pod = kPlaneCount,
                                .spines_per_plane = 0,
                                .host_link_rate = Rate::FromBitsPerSecond(10 * kLinkBps)}));
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 1, 8 * kLinkBps, 60ms));
  // The ports 1, 65 and 129 agree in their low six bits.
  EXPECT_TRUE(IsLossless(fabric.Simulate(flows, "0.02,kill,agg-0-1\n0.02,kill,agg-0-130\n")));
  for (uint32_t plane = 0; plane < kPlaneCount; ++plane) {
    EXPECT_GT(fabric.GetWire(fmt::format("tor-0-0:agg-0-{}", plane)).tx_data_packets.Get(), 0U)
        << plane;
  }
}

class FirstAnswerTest : public testing::Test {
 protected:
  FirstAnswerTest() {
    fabric_.SetDatagramFilter(MakeRecordFilter([this](SwitchId /*receiver*/, Bytes record) {
      request_count_ += GetRecordType(record) == RecordType::kAckRequest;
      return false;
    }));
  }

  TestFabric fabric_{BuildTestClos()};
  size_t request_count_ = 0;
};

TEST_F(FirstAnswerTest, NewFabricSendsItsFirstPacketsWithoutAnyRequest) {
  EXPECT_TRUE(IsLossless(fabric_.Simulate(MakeRackMesh(fabric_.topology(), 1e6, 1ms))));
  EXPECT_EQ(request_count_, 0U);
}

TEST_F(FirstAnswerTest, EmptyTorAsksTheRacksWhoseEntriesAreOld) {
  fabric_.RunFor(40 * kProbePeriod);
  fabric_.Inject("wipe", "tor-0-0");
  size_t received_count = 0;
  fabric_.SetDatagramFilter(MakeReportFilter([&](const Ack& ack) {
    received_count +=
        ack.egress_incarnation != fabric_.GetSwitch("tor-0-1").core().routes().GetIncarnation(0);
    return false;
  }));
  fabric_.RunFor(20 * kProbePeriod);
  EXPECT_GE(received_count, fabric_.topology().addresses.rack_count() - 1);
}

// In links that searches have examined, for each switch and each direction of a link.
TEST(FabricSizeTest, StartAndPlaneLossTakeAFewPassesOverTheMap) {
  const Topology topology =
      BuildShape({.pods = 12, .tors_per_pod = 8, .aggs_per_pod = 4, .spines_per_plane = 2},
                 {"hold_timeout=32ms"});
  uint64_t previous_count = thread_work_count.scanned_map_edges;
  const auto count_passes = [&] {
    const uint64_t count = thread_work_count.scanned_map_edges;
    return static_cast<double>(count - std::exchange(previous_count, count)) /
           static_cast<double>(topology.switches.size() * 2 * topology.links.size());
  };
  TestFabric fabric(topology);
  fabric.WaitUntilConverged();
  EXPECT_LT(count_passes(), 2);
  for (const TopologySwitch& entry : topology.switches) {
    if (entry.name.starts_with("spine-1-") ||
        (entry.name.starts_with("agg-") && entry.name.ends_with("-1"))) {
      fabric.Inject("kill", entry.name);
    }
  }
  fabric.RunFor(60 * kProbePeriod);
  EXPECT_EQ(fabric.GetSwitch("tor-0-0").core().routes().GetNextHops(8).size(), 3U);
  EXPECT_LT(count_passes(), 5);
}

}  // namespace
}  // namespace suvi
