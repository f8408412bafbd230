#include "lab/campaign/overload_check.h"

#include <gtest/gtest-spi.h>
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

TEST(KnownIssueTest, GoodputKeepsNinetyPercentAtFourTimesTheCapacityOfTheCores) {
  // The offered rate at which MeasureOverload finds this scenario's best goodput, rounded.
  constexpr double kBestOfferedRate = 149'536;
  const OverloadScenario scenario = GenerateOverloadScenario(24);
  const LoadResult best = MeasureLoad(scenario, kBestOfferedRate);
  const LoadResult overloaded = MeasureLoad(scenario, 4 * best.goodput);
  fmt::print("best: {}\noverloaded: {}\n", FormatLoadResult(best), FormatLoadResult(overloaded));
  // The cores, and not the links, limit the best run.
  ASSERT_GT(best.cpu_utilization, 0.85);
  // The expected failure must not hide a collapse.
  ASSERT_GT(overloaded.goodput, 0.75 * best.goodput);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(overloaded.goodput, 0.9 * best.goodput), "overloaded.goodput");
}

}  // namespace
}  // namespace suvi
