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

}  // namespace
}  // namespace suvi
