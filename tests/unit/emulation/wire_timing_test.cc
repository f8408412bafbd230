#include "emulation/wire_timing.h"

#include <gtest/gtest.h>

#include "base/memory_map.h"
#include "core/wire/ip_packet.h"
#include "test_context.h"

namespace suvi {
namespace {

class WireTimingTest : public testing::Test {
 protected:
  void BeginBatch(double rate_bps, Duration elapsed) {
    state_.GetWireControl(0).rate_bps.Set(rate_bps);
    now_ += elapsed;
    timing_.BeginBatch(now_, elapsed, test_.context.limits);
  }

  // Returns the wire stamp of a data record of kRecordSize bytes.
  Duration ScheduleRecord(TimePoint ready_time, TrafficClass traffic_class = kDefaultClass) {
    Packet* packet = test_.context.pool.Allocate();
    const size_t size = PrependDataHeader(
        1, {.traffic_class = traffic_class, .ingress_incarnation = 1, .sequence = 1, .base = 1},
        packet->ip_packet());
    packet->ip_size = kRecordSize - size;
    packet->SetOutputWithHeader(size);
    packet->ready_time = ready_time;
    timing_.ScheduleRecord(0, *packet);
    const Duration stamp = RoutedRecord(packet->output()).wire_stamp();
    test_.context.pool.Release(packet);
    return stamp;
  }

  static constexpr size_t kRecordSize = 1234;
  const SwitchConfig config_ = MakeTestConfig();
  const Duration period_ = config_.probe_period();
  TestContext test_{config_};
  const MemoryMap memory_ = MemoryMap::CreateAnonymous(SharedState::GetMaxSize());
  const SharedState state_ = SharedState::Initialize(memory_.bytes(), config_);
  WireTiming timing_{config_, state_};
  TimePoint now_{std::chrono::seconds(1)};
};

TEST_F(WireTimingTest, StampsOfABurstAreExactAtAnyRate) {
  for (const double rate_bps : {800e9, 25e9, 1e6, 1e3}) {
    BeginBatch(rate_bps, period_);
    for (int count = 1; count <= 1000; ++count) {
      const double expected_ns = count * kRecordSize * 8e9 / rate_bps;
      const auto stamp_ns = static_cast<double>(ScheduleRecord(now_).count());
      ASSERT_GE(stamp_ns, expected_ns - 1e-6) << rate_bps << " bit/s, record " << count;
      ASSERT_LE(stamp_ns, expected_ns * (1 + 1e-7) + 1) << rate_bps << " bit/s, record " << count;
    }
    now_ += std::chrono::seconds(10);
  }
}

TEST_F(WireTimingTest, HigherClassPassesStampedRecordsAndLaterOnesPayForIt) {
  const Duration transfer_time(kRecordSize * 8);
  BeginBatch(1e9, period_);
  for (int count = 0; count < 100; ++count) ScheduleRecord(now_, kBulkClass);
  EXPECT_EQ(ScheduleRecord(now_, kTrainingClass), transfer_time);
  EXPECT_EQ(ScheduleRecord(now_, kTrainingClass), 2 * transfer_time);
  EXPECT_EQ(ScheduleRecord(now_, kDefaultClass), 3 * transfer_time);
  EXPECT_EQ(ScheduleRecord(now_, kBulkClass), 104 * transfer_time);
}

TEST_F(WireTimingTest, HigherClassThatOutlastsWhatItPassedPaysNothingForIt) {
  const Duration transfer_time(kRecordSize * 8);
  const Duration frame_time = config_.host_ports[0].rate.GetTransferTime(1250);
  BeginBatch(1e9, period_);
  for (int count = 1; count <= 5; ++count) {
    ScheduleRecord(now_, kBulkClass);
    timing_.ScheduleHostInput(0, 1250, now_, kBulkClass);
  }
  for (int count = 1; count <= 20; ++count) {
    EXPECT_EQ(ScheduleRecord(now_, kTrainingClass), count * transfer_time);
    EXPECT_EQ(timing_.ScheduleHostInput(0, 1250, now_, kTrainingClass) - now_, count * frame_time);
  }
  EXPECT_EQ(ScheduleRecord(now_, kBulkClass), 26 * transfer_time);
}

TEST_F(WireTimingTest, HigherClassPassesFramesThatWereReadAheadAndLaterOnesPayForIt) {
  constexpr size_t kFrameSize = 1250;
  const Duration frame_time = config_.host_ports[0].rate.GetTransferTime(kFrameSize);
  const auto read_frame = [&](TrafficClass traffic_class) {
    return (timing_.ScheduleHostInput(0, kFrameSize, now_, traffic_class) - now_) / frame_time;
  };
  for (int count = 1; count <= 5; ++count) EXPECT_EQ(read_frame(kBulkClass), count);
  EXPECT_EQ(read_frame(kTrainingClass), 1);
  EXPECT_EQ(read_frame(kTrainingClass), 2);
  EXPECT_EQ(read_frame(kBulkClass), 8);
}

// A flow waits for its records, even after the link has got its rate back.
TEST_F(WireTimingTest, HeldRecordIsReleasedSoonAfterTheRateRises) {
  BeginBatch(1e3, period_);
  const TimePoint ready_time = now_ + 1000 * period_;
  ASSERT_GT(ready_time, timing_.GetHoldTime());
  ASSERT_TRUE(timing_.HoldRecord(0, std::array<uint8_t, kRecordSize>(), ready_time));
  std::vector<TimePoint> ready_times;
  for (const double rate_bps : {1e3, 1e9, 1e9}) {
    EXPECT_TRUE(ready_times.empty());
    BeginBatch(rate_bps, period_);
    timing_.ReleaseRecords([&](Bytes /*record*/, TimePoint time) { ready_times.push_back(time); });
  }
  ASSERT_EQ(ready_times.size(), 1);
  EXPECT_LE(ready_times[0], now_ + 10 * period_);
}

TEST_F(WireTimingTest, LinkMakesUpForALateBatchButOnlyForOnePeriodOfAPause) {
  const Duration transfer_time(kRecordSize * 8);
  BeginBatch(1e9, period_);
  BeginBatch(1e9, 2 * period_);
  EXPECT_EQ(ScheduleRecord(now_ - 2 * period_), transfer_time - 2 * period_);
  BeginBatch(1e9, 20 * period_);
  EXPECT_EQ(ScheduleRecord(now_ - 20 * period_), transfer_time - period_);
}

TEST_F(WireTimingTest, SlowHostLinkMakesUpForExactlyOneFullFrameOfAPause) {
  const SwitchLimits& limits = test_.context.limits;
  const size_t frame_size = kEthernetHeaderSize + limits.host_mtu;
  const Duration frame_time(frame_size * 8000);
  ASSERT_GT(frame_time, period_);
  SwitchConfig config = config_;
  config.host_ports[0].rate = Rate::FromBitsPerSecond(1e6);
  WireTiming timing(config, state_);
  const Duration pause = 100 * period_;
  timing.BeginBatch(now_, pause, limits);
  EXPECT_EQ(timing.ScheduleHostOutput(0, frame_size, now_ - pause), now_);
  EXPECT_EQ(timing.ScheduleHostOutput(0, frame_size, now_ - pause), now_ + frame_time);
}

}  // namespace
}  // namespace suvi
