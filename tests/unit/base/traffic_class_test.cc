#include "base/traffic_class.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

// Returns each class's fraction of the bytes while all of `waiting` have a backlog.
PerClass<double> MeasureShares(ClassSet waiting, const PerClass<size_t>& packet_sizes) {
  ClassScheduler scheduler;
  PerClass<double> shares = {};
  double total_size = 0;
  while (total_size < 1e8) {
    const TrafficClass sent = scheduler.Select(waiting);
    scheduler.Charge(sent, packet_sizes[sent], waiting, kDefaultMinimumShares);
    shares[sent] += static_cast<double>(packet_sizes[sent]);
    total_size += static_cast<double>(packet_sizes[sent]);
  }
  for (double& share : shares) share /= total_size;
  return shares;
}

TEST(ClassSchedulerTest, HighestWaitingClassGetsAllButTheOthersMinimumShares) {
  for (const PerClass<size_t>& sizes :
       {PerClass<size_t>{1500, 1500, 1500, 1500}, {64, 9000, 100, 65000}, {65000, 64, 9000, 100}}) {
    for (ClassSet waiting = 1; waiting < 1 << kTrafficClassCount; ++waiting) {
      const PerClass<double> shares = MeasureShares(waiting, sizes);
      for (size_t index = std::countr_zero(waiting) + 1; index < kTrafficClassCount; ++index) {
        const double expected = (waiting >> index & 1) * kDefaultMinimumShares[index] / 100.0;
        EXPECT_NEAR(shares[index], expected, 0.002) << int{waiting} << " " << index;
      }
    }
  }
}

TEST(TrafficClassTest, UsualDscpValuesHaveTheirClasses) {
  EXPECT_EQ(GetDefaultTrafficClass(46), kControlClass);
  EXPECT_EQ(GetDefaultTrafficClass(26), kTrainingClass);
  EXPECT_EQ(GetDefaultTrafficClass(0), kDefaultClass);
  EXPECT_EQ(GetDefaultTrafficClass(18), kDefaultClass);
  EXPECT_EQ(GetDefaultTrafficClass(1), kBulkClass);
}

}  // namespace
}  // namespace suvi
