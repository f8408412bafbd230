#include <deque>

#include "connection_pair.h"

namespace suvi {
namespace {

// A check, the failure of the size in use, and a search in which every one of 11 steps fails.
constexpr int kSearchPeriods = SizeDiscovery::kCheckPeriods + 12 * SizeDiscovery::kMaxLossCount + 4;

class SizeDiscoveryTest : public testing::Test {
 protected:
  SizeDiscoveryTest() {
    pair_.is_delivered = [this](const Buffer& datagram, const LinkEnd& /*receiver*/) {
      return datagram.size() + kUnderlayHeaderSize <= path_mtu_ &&
             random_.DrawFraction() >= loss_fraction_;
    };
  }

  ConnectionPair pair_;
  Random random_{1};
  size_t path_mtu_ = 1500;
  double loss_fraction_ = 0;
};

TEST_F(SizeDiscoveryTest, FollowsThePathDownAndUpWithinOneSession) {
  for (const size_t mtu : {1400, 1399, 1000, 577, 576}) {
    path_mtu_ = mtu;
    pair_.RunPeriods(kSearchPeriods, 3000);
    EXPECT_EQ(pair_.left->underlay_mtu(), mtu);
    EXPECT_TRUE(pair_.CarriesRecords(3000)) << mtu;
  }
  for (const size_t mtu : {1280, 1500}) {
    path_mtu_ = mtu;
    pair_.RunPeriods(SizeDiscovery::kMaxRaisePeriods + kSearchPeriods);
    EXPECT_EQ(pair_.left->underlay_mtu(), mtu);
  }
  EXPECT_EQ(pair_.left->connection.session_id(), 1);
}

TEST_F(SizeDiscoveryTest, LostProbesAreNoLostDatagrams) {
  path_mtu_ = 1400;
  pair_.RunPeriods(kSearchPeriods, 3000);
  const auto measure_lost_count = [&] {
    for (int period = 0; period < 2; ++period) pair_.right->connection.EndPeriod();
    return pair_.right->connection.lost_datagram_count();
  };
  const uint16_t lost_count = measure_lost_count();
  EXPECT_GT(lost_count, 0);
  pair_.RunPeriods(300, 3000);
  EXPECT_EQ(measure_lost_count(), lost_count);
}

TEST_F(SizeDiscoveryTest, LinkWithoutAUsableSizeStaysDownUntilRepaired) {
  pair_.RunPeriods(10, 3000);
  path_mtu_ = 400;
  pair_.RunPeriods(kSearchPeriods, 3000);
  for (int period = 0; period < 100; ++period) {
    pair_.RunPeriods(1);
    ASSERT_FALSE(pair_.left->is_up() && pair_.right->is_up());
  }
  EXPECT_EQ(pair_.left->DescribeRefusal(), "the network drops IP packets of 576 bytes to right");
  path_mtu_ = 1500;
  pair_.RunPeriods(kSearchPeriods, 3000);
  EXPECT_TRUE(pair_.CarriesRecords(3000));
  EXPECT_EQ(pair_.left->underlay_mtu(), 1500);
}

TEST_F(SizeDiscoveryTest, FullQueueThatAdmitsOnlySomeSmallDatagramsEndsNoSession) {
  pair_.RunPeriods(10, 3000);
  path_mtu_ = 400;
  loss_fraction_ = 0.3;
  pair_.RunPeriods(20'000, 3000);
  EXPECT_TRUE(pair_.left->is_up());
  EXPECT_EQ(pair_.left->connection.session_id(), 1);
}

TEST(SizeProbeTest, LargerTrafficDoesNotReplaceTheProbe) {
  SizeDiscovery discovery(9000);
  discovery.RecordSentSize(100);
  discovery.HandleReply(discovery.PollQuery().value().size, /*received_size=*/0);
  discovery.RecordSentSize(9000);
  const SizeDiscovery::Query query = discovery.PollQuery().value();
  EXPECT_EQ(query.size, SizeDiscovery::kMinSize);
  EXPECT_TRUE(query.needs_probe);
}

TEST_F(SizeDiscoveryTest, FindsTheLimitThoughTheNeighborReadsSeveralQueriesAtOnce) {
  pair_.RunPeriods(10, 100);
  path_mtu_ = 1400;
  // The right end runs once for every three queries, of which only the first follows a large
  // record.
  for (int round = 0; round < 100; ++round) {
    for (int period = 0; period < 3 * SizeDiscovery::kCheckPeriods; ++period) {
      pair_.Carry(pair_.left->Transmit(true, MakeRecord(period == 0 ? 3000 : 100)), *pair_.right);
    }
    pair_.Carry(pair_.right->Transmit(true), *pair_.left);
  }
  EXPECT_EQ(pair_.left->underlay_mtu(), 1400);
}

TEST_F(SizeDiscoveryTest, LostSizeThatNeverPassedIsNotUsedWhileItIsProbed) {
  pair_.RunPeriods(10, 1000);
  path_mtu_ = 1400;
  EXPECT_FALSE(pair_.CarriesRecords(1400));
  // The query follows in the next period.
  pair_.RunPeriods(1);
  for (int period = 0; period < kSearchPeriods; ++period) {
    ASSERT_TRUE(pair_.CarriesRecords(1400)) << period;
  }
}

TEST(SuspectSizeTest, IsUsedOnlyAfterItsProbeAndIsProbedOnce) {
  SizeDiscovery discovery(9000);
  discovery.SuspectSize(SizeDiscovery::kMinSize);
  EXPECT_FALSE(discovery.is_probing());

  discovery.SuspectSize(1500);
  EXPECT_EQ(discovery.size(), SizeDiscovery::kMinSize);
  const SizeDiscovery::Query query = discovery.PollQuery().value_or(SizeDiscovery::Query{});
  EXPECT_EQ(query.size, 1500);
  EXPECT_TRUE(query.needs_probe);
  discovery.HandleReply(1500, 1500);
  EXPECT_EQ(discovery.size(), 9000);

  discovery.SuspectSize(1500);
  EXPECT_FALSE(discovery.is_probing());
}

TEST_F(SizeDiscoveryTest, LimitThatFallsDuringASearchBehindALongQueueIsFoundInTwoRoundTrips) {
  // This is 5 s with 50 ms probes.
  constexpr int kQueuePeriods = 100;
  std::deque<std::vector<Buffer>> queue(kQueuePeriods);
  const auto run_queued_periods = [&](int period_count) {
    for (int period = 0; period < period_count; ++period) {
      queue.push_back(pair_.left->Transmit(true, MakeRecord(3000)));
      pair_.Carry(queue.front(), *pair_.right);
      queue.pop_front();
      pair_.Carry(pair_.right->Transmit(true), *pair_.left);
    }
  };
  pair_.RunPeriods(10, 3000);
  path_mtu_ = 1400;
  run_queued_periods(5 * kQueuePeriods);
  ASSERT_GT(pair_.left->connection.max_payload_size(), 1000);
  path_mtu_ = 628;
  pair_.right->records.clear();
  // A step of the search fails, then a probe of the size in use, and then a record is queued.
  constexpr int kFailurePeriods =
      kQueuePeriods + SizeDiscovery::kMaxLossCount * SizeDiscovery::kCheckPeriods;
  run_queued_periods(2 * kFailurePeriods + kQueuePeriods);
  EXPECT_FALSE(pair_.right->records.empty());
}

TEST_F(SizeDiscoveryTest, SilenceChangesNothing) {
  pair_.RunPeriods(10, 3000);
  loss_fraction_ = 1;
  pair_.RunPeriods(2000, 3000);
  loss_fraction_ = 0;
  EXPECT_TRUE(pair_.CarriesRecords(3000));
  EXPECT_EQ(pair_.left->test.counters->events.count(), 0);
}

TEST_F(SizeDiscoveryTest, RandomLossKeepsTheSizeAndTheSession) {
  for (const double loss_fraction : {0.25, 0.6}) {
    loss_fraction_ = loss_fraction;
    int full_size_count = 0;
    for (int sample = 0; sample < 200; ++sample) {
      pair_.RunPeriods(50, 1438);
      full_size_count += pair_.left->underlay_mtu() == 1500 ? 1 : 0;
    }
    EXPECT_GE(full_size_count, loss_fraction < 0.5 ? 198 : 160) << loss_fraction;
  }
  EXPECT_EQ(pair_.left->connection.session_id(), 1);
}

TEST_F(SizeDiscoveryTest, CostsLittleOfTheProbeBudget) {
  constexpr int kPeriodCount = 4000;
  for (const size_t mtu : {1500, 1400}) {
    path_mtu_ = mtu;
    pair_.RunPeriods(2 * SizeDiscovery::kMaxRaisePeriods, 1438);
    pair_.left->control_byte_count = 0;
    pair_.RunPeriods(kPeriodCount, 1438);
    // The budget at 5 Mbit/s and 11 ms is 137 bytes a period.
    EXPECT_LT(pair_.left->control_byte_count, kPeriodCount * (mtu == 1500 ? 9 : 18));
  }
}

}  // namespace
}  // namespace suvi
