#include "core/balance/share_controller.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

class ShareControllerTest : public testing::Test {
 protected:
  ShareControllerTest() {
    next_hops_.Insert(0);
    next_hops_.Insert(1);
    Update(0, 0);
  }

  PortSet Update(float first_utilization, float second_utilization, uint32_t interval_count = 1) {
    const Congestion congestion{{first_utilization, second_utilization}, {}, 1};
    return UpdateShares(hops_, next_hops_, congestion, {interval_count, 16}, 0.25F);
  }

  // Returns the number of updates after which `is_done` holds for the first hop's share.
  template <typename Predicate>
  int CountUpdates(float first_utilization, float second_utilization, Predicate is_done) {
    int count = 0;
    for (; !is_done(hops_[0].share) && count < 1000; ++count) {
      Update(first_utilization, second_utilization);
    }
    return count;
  }

  PortSet next_hops_;
  HopShareGroup group_{.multipliers = {1, 1}, .capacities_bps = {1e6, 3e6}};
  HopShares hops_{&group_};
};

TEST_F(ShareControllerTest, LightPathsShareByCapacity) {
  for (int index = 0; index < 100; ++index) Update(0.1F, 0.45F);
  EXPECT_FLOAT_EQ(hops_[0].share, 0.25F);
}

// The balance promise allows 50 periods, and a load interval is at most one.
TEST_F(ShareControllerTest, PathThatOthersFillLosesItsWholeShareAndRegainsIt) {
  EXPECT_LT(CountUpdates(0.92F, 0.48F, [](float share) { return share == 0; }), 25);
  for (int index = 0; index < 100; ++index) EXPECT_FALSE(Update(0.92F, 0.48F).contains(0));
  // A gap in the others' traffic does not bring it back, but a full alternative does.
  for (int index = 0; index < 50; ++index) EXPECT_FALSE(Update(0.3F, 0.48F).contains(0));
  EXPECT_LT(CountUpdates(0.3F, 0.92F, [](float share) { return share > 0.2F; }), 25);
}

TEST_F(ShareControllerTest, SparseTrafficLeavesAFullPathInOneUpdate) {
  EXPECT_FALSE(Update(0.92F, 0.48F, 20).contains(0));
}

TEST_F(ShareControllerTest, LongRoundTripsOfAPathThatIsNotFullPushNothingOntoAFullOne) {
  const Congestion congestion{
      .utilizations = {0.875F, 1}, .queues = {0.1F, 0}, .gain_factor = 1, .highest_load = 1};
  for (int index = 0; index < 50; ++index) {
    UpdateShares(hops_, next_hops_, congestion, {1, 16}, 0.25F);
  }
  EXPECT_GT(hops_[0].share, 0.3F);
}

TEST_F(ShareControllerTest, UnusedHopTakesEverythingWhenTheOtherLeaves) {
  for (int index = 0; index < 100; ++index) Update(1, 0);
  next_hops_.Erase(1);
  EXPECT_TRUE(Update(1, 0).contains(0));
  EXPECT_EQ(hops_[0].share, 1);
}

// Each path's utilization is its part of a demand of 3.2 Mbit/s, five updates ago, and the second
// also carries 0.6 Mbit/s of other traffic. Both are then 95% loaded at a share of 0.297.
TEST_F(ShareControllerTest, ConvergesBehindDelayedFeedback) {
  std::vector<float> shares(5, hops_[0].share);
  for (size_t index = 0; index < 300; ++index) {
    Update(std::min(3.2F * shares[index], 1.0F),
           std::min((3.2F * (1 - shares[index]) + 0.6F) / 3, 1.0F));
    shares.push_back(hops_[0].share);
    if (index > 100) {
      EXPECT_NEAR(hops_[0].share, 0.297, 0.01);
    }
  }
}

}  // namespace
}  // namespace suvi
