#include "lab/workload/byte_series.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

using std::chrono::milliseconds;

TEST(ByteSeries, KeepsBytesAtTheirTimesWithinBoundedBins) {
  ByteSeries series;
  for (int index = 0; index < 10'000; ++index)
    series.AddBytes(milliseconds(index), index < 4096 ? 3 : 1);
  EXPECT_LE(series.bytes.size(), ByteSeries::kMaxBinCount);
  EXPECT_GT(series.bytes.size(), ByteSeries::kMaxBinCount / 2);
  EXPECT_NEAR(series.SumBytes(milliseconds(-5), milliseconds(20'000)), 10'000 + 2 * 4096, 1e-6);
  EXPECT_NEAR(series.SumBytes(milliseconds(4000), milliseconds(4100)), 3 * 96 + 4, 1e-6);
  EXPECT_EQ(series.SumBytes(milliseconds(30), milliseconds(20)), 0);
}

}  // namespace
}  // namespace suvi
