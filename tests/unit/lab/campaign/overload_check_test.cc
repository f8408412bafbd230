#include "lab/campaign/overload_check.h"

#include <gtest/gtest.h>

#include "lab/campaign/violation.h"

namespace suvi {
namespace {

TEST(OverloadCheckTest, GoodputHoldsAtThreeTimesTheCapacityOfTheCores) {
  const OverloadResult result = MeasureOverload(MakeReferenceOverloadScenario());
  fmt::print("best: {}\noverloaded: {}\n", FormatLoadResult(result.best),
             FormatLoadResult(result.overloaded));
  // The cores, and not the links, limit the best run.
  EXPECT_GT(result.best.cpu_utilization, 0.85);
  EXPECT_NO_THROW(CheckOverload(result));
}

// Hosts with many senders need more than one socket buffer in each batch interval.
TEST(OverloadCheckTest, BusiestHostsLeaveNoCoreIdle) {
  EXPECT_NO_THROW(CheckOverload(MeasureOverload(GenerateOverloadScenario(1001))));
}

TEST(OverloadCheckTest, SocketOverflowTakesNoLinkDown) {
  EXPECT_EQ(MeasureLoad(GenerateOverloadScenario(1025), 370'723).link_failure_count, 0);
}

TEST(OverloadCheckTest, OverloadWithSocketOverflowsKeepsItsGoodput) {
  EXPECT_NO_THROW(CheckOverload(MeasureOverload(GenerateOverloadScenario(24))));
}

}  // namespace
}  // namespace suvi
