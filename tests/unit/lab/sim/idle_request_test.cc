// A ToR asks a rack for an answer when its route returns, so that later packets need not wait.
#include "core/routing/route_table.h"
#include "lab/sim/record_filter.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

class IdleRequestTest : public testing::Test {
 protected:
  IdleRequestTest() {
    fabric_.WaitUntilConverged();
    fabric_.RunFor(500ms);
    fabric_.SetDatagramFilter(MakeRecordFilter([this](SwitchId receiver, Bytes record) {
      if (receiver == 1 && GetRecordType(record) == RecordType::kAckRequest) ++request_count_;
      return false;
    }));
  }

  // Returns when the last of the other racks trusts its route to tor-0-1 again.
  void InterruptRoute() {
    for (const bool is_trusted : {false, true}) {
      for (const char* link : {"tor-0-1:agg-0-0", "tor-0-1:agg-0-1"}) {
        fabric_.Inject(is_trusted ? "heal" : "cut", link);
      }
      const auto has_changed = [&](const SimulatedSwitch& process) {
        return !process.config().is_tor() || process.config().id == 1 ||
               (process.core().routes().GetStatus(1) == RouteStatus::kTrusted) == is_trusted;
      };
      ASSERT_TRUE(fabric_.WaitUntil(
          [&] { return std::ranges::all_of(fabric_.switches(), has_changed); }, 50ms));
    }
  }

  static constexpr int kSourceCount = 5;
  TestFabric fabric_{BuildTestClos()};
  int request_count_ = 0;
};

TEST_F(IdleRequestTest, FollowsTheReturnOfARouteAtOnce) {
  InterruptRoute();
  // A ToR polls its six racks within two periods.
  fabric_.RunFor(3 * kProbePeriod);
  EXPECT_EQ(request_count_, kSourceCount);
}

TEST_F(IdleRequestTest, BacksOffWhileARouteKeepsFlapping) {
  constexpr int kFlapCount = 40;
  for (int flap = 0; flap < kFlapCount; ++flap) {
    InterruptRoute();
    fabric_.RunFor(15 * kProbePeriod);
  }
  EXPECT_LT(request_count_, kSourceCount * kFlapCount / 2);
}

}  // namespace
}  // namespace suvi
