// A ToR reports the pairs of a port and a destination whose packets wait, and no others.
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

TEST(CustodyStatusTest, OnlyThePairWhosePacketsWaitIsHeld) {
  TestFabric fabric(BuildTestClos({"hold_timeout=500ms"}));
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 4, 1e6, 300ms));
  flows.AddFlow(MakeFlow(0, 8, 40e6, 300ms));
  flows.AddFlow(MakeFlow(1, 9, 40e6, 300ms));
  EXPECT_TRUE(IsLossless(fabric.Simulate(flows, "0.05,pause,tor-1-0,\n0.4,resume,tor-1-0,\n")));
  const CustodyStatus& status = fabric.GetCounters("tor-0-0").custody_status;
  EXPECT_GT(status.GetHeldTime(0, 4), TimePoint());
  EXPECT_EQ(status.GetHeldTime(0, 8), TimePoint());
  EXPECT_EQ(status.GetHeldTime(1, std::nullopt), TimePoint());
  EXPECT_EQ(status.GetLossTime(0, std::nullopt), TimePoint());
  fabric.RunUntil(fabric.now() + 100ms);
  EXPECT_LT(status.GetHeldTime(0, 4), status.scan_time());
}

TEST(CustodyStatusTest, OnlyThePairWhosePacketsExpireHasALoss) {
  TestFabric fabric(BuildTestClos({"hold_timeout=100ms"}));
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 4, 1e6, 100ms));
  flows.AddFlow(MakeFlow(0, 8, 1e6, 300ms));
  fabric.Simulate(flows, "0.05,kill,tor-1-0,\n");
  const CustodyStatus& status = fabric.GetCounters("tor-0-0").custody_status;
  EXPECT_GT(status.GetLossTime(0, 4), TimePoint());
  EXPECT_EQ(status.GetLossTime(0, 8), TimePoint());
}

}  // namespace
}  // namespace suvi
