// What a large fabric floods about a failure, and what it still knows when it needs the rest.
#include <fmt/core.h>

#include "core/switch/switch_core.h"
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

constexpr uint32_t kPodCount = 2;
constexpr uint32_t kTorsPerPod = 16;
constexpr uint32_t kRackCount = kPodCount * kTorsPerPod;
constexpr int kHoldPeriods = 40;

Topology BuildThreePlanes() {
  Topology topology = BuildClos({.pods = kPodCount,
                                 .tors_per_pod = kTorsPerPod,
                                 .aggs_per_pod = 3,
                                 .spines_per_plane = 2,
                                 .link_rate = Rate::FromBitsPerSecond(kLinkBps)});
  ApplyTestSettings(topology, {fmt::format("hold_timeout={}ms", kHoldPeriods)});
  return topology;
}

class OutageFilterTest : public testing::Test {
 protected:
  OutageFilterTest() {
    RunPeriods(20);
    CountNewEntries();
  }

  void RunPeriods(int count) { fabric_.RunFor(count * kProbePeriod); }
  const RouteTable& GetRoutes(std::string_view name = "tor-0-0") {
    return fabric_.GetSwitch(name).core().routes();
  }
  void InjectOnPlane(std::string_view action) {
    for (const char* name : {"agg-0-1", "agg-1-1", "spine-1-0", "spine-1-1"})
      fabric_.Inject(action, name);
  }
  // The versions that tor-0-0 has of the ToRs' entries, since the previous call.
  uint64_t CountNewEntries() {
    uint64_t sum = 0;
    for (RackId rack = 0; rack < kRackCount; ++rack)
      sum += GetRoutes().map().flooder().SumSequences(rack);
    return sum - std::exchange(sequence_sum_, sum);
  }
  bool IsTrusted(std::string_view name) {
    const FabricMap& map = GetRoutes().map();
    return map.nodes()[map.GetNodeIndex(fabric_.GetSwitch(name).config().label)].GetGrade() ==
           LinkGrade::kHealthy;
  }

  TestFabric fabric_{BuildThreePlanes()};
  uint64_t sequence_sum_ = 0;
};

// Each ToR would flood its dead uplink, and then its removal.
TEST_F(OutageFilterTest, DeadPlaneCostsAFewEntriesForEachPodAndIsNotTrusted) {
  InjectOnPlane("kill");
  RunPeriods(3 * kHoldPeriods);
  EXPECT_LE(CountNewEntries(), 4 * kPodCount);
  EXPECT_FALSE(IsTrusted("agg-0-1"));
  EXPECT_FALSE(IsTrusted("agg-1-1"));

  InjectOnPlane("restart");
  RunPeriods(kHoldPeriods);
  EXPECT_TRUE(IsTrusted("agg-0-1"));
  EXPECT_TRUE(IsTrusted("agg-1-1"));
  EXPECT_EQ(GetRoutes().GetNextHops(kRackCount - 1).size(), 3U);
}

TEST_F(OutageFilterTest, ShortPauseOfATorBesideADeadPlaneFloodsNoOtherUplink) {
  InjectOnPlane("kill");
  RunPeriods(2 * kHoldPeriods);
  CountNewEntries();
  fabric_.Inject("pause", "tor-1-3");
  // The rack lacks a live hop for 6 periods, and a change from each switch would take 9.
  RunPeriods(kDeadIntervalPeriods + 6);
  fabric_.Inject("resume", "tor-1-3");
  RunPeriods(kHoldPeriods);
  EXPECT_LE(CountNewEntries(), kRackCount / 4);
}

// The dead ToR's link to the dead plane has no reporter, so the cut consists of all other uplinks.
TEST_F(OutageFilterTest, DeadRackBesideADeadPlaneIsCutOffAfterHoldTimeout) {
  InjectOnPlane("kill");
  RunPeriods(2 * kHoldPeriods);
  fabric_.Inject("kill", "tor-1-3");
  RunPeriods(kHoldPeriods);
  EXPECT_EQ(GetRoutes().GetStatus(kTorsPerPod + 3), RouteStatus::kSuspect);
  RunPeriods(2 * kDeadIntervalPeriods);
  EXPECT_EQ(GetRoutes().GetStatus(kTorsPerPod + 3), RouteStatus::kNone);
}

// Until the ToR has confirmed the report, no detour reaches it.
TEST_F(OutageFilterTest, TorConfirmsTheReportOfItsCutUplinkAtOnce) {
  for (uint32_t index = 0; index < kTorsPerPod; index += 4) {
    fabric_.Inject("cut", fmt::format("tor-1-{}:agg-1-0", index));
    RunPeriods(kDeadIntervalPeriods + 2);
    EXPECT_EQ(GetRoutes("spine-0-0").GetStatus(kTorsPerPod + index), RouteStatus::kUnverified);
  }
}

// Each remaining path changes from plane 0 to plane 2 at a ToR, whose link to plane 1 is dead.
TEST_F(OutageFilterTest, DetourAvoidsTheUplinksThatNoTorHasReported) {
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, kRackCount - 1, kLinkBps / 10, 30ms, /*start=*/50ms));
  EXPECT_TRUE(IsLossless(
      fabric_.Simulate(flows,
                       "0,kill,agg-0-1\n0,kill,agg-1-1\n0,kill,spine-1-0\n0,kill,spine-1-1\n"
                       "0.055,cut,tor-0-0:agg-0-2\n0.06,cut,tor-1-15:agg-1-0\n")));
}

}  // namespace
}  // namespace suvi
