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

// A small change of the core can make any one seed pass, so the issue is open until all do.
TEST(KnownIssueTest, ListedOverloadSeedsKeepTheirLinksAndGoodput) {
  const auto check_seeds = [] {
    for (const uint64_t seed : {1041, 1024, 1001})
      CheckOverload(MeasureOverload(GenerateOverloadScenario(seed)));
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(check_seeds()), "overload");
}

}  // namespace
}  // namespace suvi
