// For how many times an outage its backlog waits one class lower.
#include "core/transport/test_tors.h"

namespace suvi {
namespace {

constexpr int kOutagePeriods = 100;
constexpr size_t kPacketSize = 1400;

class BacklogTimerTest : public testing::Test {
 protected:
  BacklogTimerTest() {
    tor_.router.log = &fifo_;
    egress_.egress.SetHostConnected(1, true);
    for (const HostPortIndex port : {0, 1}) tor_.SendPacket(kPacketSize, port, port);
    DeliverRecords(SIZE_MAX);
  }

  void DeliverRecords(size_t max_count) {
    for (; max_count > 0 && !fifo_.empty(); --max_count) {
      const Record record = fifo_.front();
      fifo_.pop_front();
      const RoutedRecord routed = ParseRecord(record);
      const HostPortIndex port = PeekDataHostPort(routed);
      if (routed.is_data() && routed.is_backlog()) backlog_times_[port] = tor_.context.now;
      tor_.Receive(egress_.Receive(record, port));
    }
  }

  // Calls `step` in each period of 30 times the outage. Returns when a record for each port of the
  // egress ToR was last a backlog, in multiples of the outage.
  std::array<double, 2> MeasureBacklogFactors(const std::function<void(int)>& step) {
    const TimePoint start_time = tor_.context.now;
    backlog_times_.fill(start_time);
    for (int index = 0; index < 30 * kOutagePeriods; ++index) {
      tor_.context.now += tor_.limits.probe_period;
      step(index);
    }
    return {ToSeconds(backlog_times_[0] - start_time) / ToSeconds(outage_),
            ToSeconds(backlog_times_[1] - start_time) / ToSeconds(outage_)};
  }

  // Each port sends to its own host. The input of port 0 waits for `factor` times the outage.
  std::array<double, 2> MeasureOwnBacklogFactors(int factor) {
    tor_.ingress.RecordOwnOutage(outage_);
    return MeasureBacklogFactors([&](int index) {
      if (index < factor * kOutagePeriods) tor_.ingress.RecordInputWait(0);
      for (const HostPortIndex port : {0, 1}) tor_.SendPacket(kPacketSize, port, port);
      DeliverRecords(SIZE_MAX);
    });
  }

  // The host offers `offered_count` packets in each period after the outage, and 20 before. The
  // uplink then takes `served_count`.
  double MeasureRemoteBacklogFactor(int offered_count, int served_count) {
    tor_.SetRoute(0);
    for (int index = 0; index < kOutagePeriods; ++index) {
      for (int count = 0; count < 20; ++count) tor_.SendPacket(kPacketSize);
      tor_.RunFor(tor_.limits.probe_period);
    }
    tor_.router.max_log_size = served_count;
    tor_.SetRoute(egress_.context.incarnation);
    return MeasureBacklogFactors([&](int /*index*/) {
      for (int count = 0; count < offered_count; ++count) tor_.SendPacket(kPacketSize);
      DeliverRecords(fifo_.size());
    })[0];
  }

  EgressTor egress_{1};
  IngressTor tor_{2, egress_};
  const Duration outage_ = kOutagePeriods * tor_.limits.probe_period;
  std::deque<Record> fifo_;
  std::array<TimePoint, 2> backlog_times_;
};

TEST_F(BacklogTimerTest, OwnBacklogLastsWhileThePortsInputWaits) {
  const auto [waiting_factor, idle_factor] = MeasureOwnBacklogFactors(10);
  EXPECT_NEAR(waiting_factor, 10, 0.2);
  EXPECT_NEAR(idle_factor, kDrainTimeFactor, 0.2);
}

TEST_F(BacklogTimerTest, HostThatAlwaysHasDataGetsItsClassBack) {
  EXPECT_NEAR(MeasureOwnBacklogFactors(30)[0], 20, 0.2);
}

TEST_F(BacklogTimerTest, PortThatWasCongestedGetsNoExtension) {
  while (tor_.ingress.ledger().HasCapacity(0)) tor_.SendPacket(kPacketSize);
  EXPECT_NEAR(MeasureOwnBacklogFactors(30)[0], kDrainTimeFactor, 0.2);
}

// A spare rate of a tenth drains it in ten times the outage.
TEST_F(BacklogTimerTest, RemoteBacklogLastsWhilePacketsWait) {
  EXPECT_NEAR(MeasureRemoteBacklogFactor(20, 22), 10, 1);
}

TEST_F(BacklogTimerTest, RemoteBacklogThatKeepsGrowingGetsNoExtension) {
  EXPECT_NEAR(MeasureRemoteBacklogFactor(40, 22), kDrainTimeFactor, 0.2);
}

}  // namespace
}  // namespace suvi
