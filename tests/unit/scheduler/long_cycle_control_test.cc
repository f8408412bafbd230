#include "scheduler/long_cycle_control.h"

#include <gtest/gtest.h>

#include "scheduler/switch_scheduler.h"

namespace suvi {
namespace {

constexpr Duration kInterval = std::chrono::milliseconds(25);
constexpr size_t kUplinkCount = 8;

// The uplinks come first.
SwitchConfig BuildConfig(int tier, size_t downlink_count) {
  SwitchConfig config;
  config.tier = tier;
  config.ports.resize(kUplinkCount + downlink_count);
  for (size_t port = 0; port < kUplinkCount; ++port) config.ports[port].is_uplink = true;
  for (PortConfig& port : std::span(config.ports).last(downlink_count)) port.is_downlink = true;
  return config;
}

PortSet MakePorts(size_t begin, size_t end) {
  PortSet ports;
  for (size_t port = begin; port < end; ++port) ports.Insert(port);
  return ports;
}

class LongCycleControlTest : public testing::Test {
 protected:
  void RunBatches(int count, Duration wake_delay, double load, PortSet requesting_ports = {}) {
    while (count-- > 0) {
      control.BeginBatch(now += kInterval, batches, wake_delay, requesting_ports);
      control.RecordTransfer(static_cast<size_t>(load * batches.interval_byte_count()));
    }
  }

  const BatchScheduler batches{kInterval, {Rate::FromBitsPerSecond(5e6)}, {}};
  LongCycleControl control{BuildConfig(0, 0)};
  TimePoint now{std::chrono::seconds(100)};
};

TEST_F(LongCycleControlTest, OneStallIsNoShortage) {
  RunBatches(1, 1000 * kInterval, 0.9);
  EXPECT_FALSE(control.is_long());
  RunBatches(1, kInterval, 0.9);
  EXPECT_TRUE(control.is_long() && control.has_request());
}

TEST_F(LongCycleControlTest, WakeUpsThatKeepMissingTheirStageAreAShortage) {
  RunBatches(100, kInterval / 5, 0.9);
  EXPECT_FALSE(control.is_long());
  RunBatches(4, kInterval / 3, 0.9);
  EXPECT_TRUE(control.is_long());
}

TEST_F(LongCycleControlTest, StaysLongWhileWakeUpsAreLate) {
  RunBatches(2, kInterval, 0.9);
  for (int batch = 0; batch < 1000; ++batch) {
    RunBatches(1, kInterval, 0);
    ASSERT_TRUE(control.is_long());
  }
}

TEST_F(LongCycleControlTest, TriesTheShortCycleAgainAtAConstantLoad) {
  RunBatches(2, kInterval, 0.9);
  RunBatches(200, {}, 0.9);
  EXPECT_TRUE(control.is_long());
  RunBatches(100, {}, 0.9);
  EXPECT_FALSE(control.is_long());
}

TEST_F(LongCycleControlTest, ReturnsSoonAfterTheLoadHasFallenByAQuarter) {
  RunBatches(2, kInterval, 0.9);
  RunBatches(40, {}, 0.9);
  RunBatches(40, {}, 0.7);
  EXPECT_TRUE(control.is_long());
  RunBatches(32, {}, 0.6);
  EXPECT_FALSE(control.is_long() || control.has_request());
}

TEST_F(LongCycleControlTest, LastPacketsOfAStepTakeTheShortCycle) {
  RunBatches(2, kInterval, 0.9);
  RunBatches(64, {}, 0.9);
  RunBatches(4, {}, 0.3);
  EXPECT_FALSE(control.is_long());
  // The next step needs no new lateness.
  RunBatches(4, {}, 0.9);
  EXPECT_TRUE(control.is_long());
}

TEST_F(LongCycleControlTest, ShortageWithoutTrafficEndsWithItsLateness) {
  RunBatches(2, kInterval, 0.02);
  RunBatches(17, {}, 0.02);
  EXPECT_FALSE(control.is_long());
}

TEST_F(LongCycleControlTest, TorFollowsMostOfItsUplinksWithoutARequestOfItsOwn) {
  RunBatches(1, {}, 0.9, MakePorts(0, kUplinkCount / 2));
  EXPECT_FALSE(control.is_long());
  RunBatches(1, {}, 0.9, MakePorts(0, kUplinkCount / 2 + 1));
  EXPECT_TRUE(control.is_long());
  EXPECT_FALSE(control.has_request());
  RunBatches(1, {}, 0.9);
  EXPECT_FALSE(control.is_long());
}

TEST_F(LongCycleControlTest, OtherSwitchPassesOnTheRequestsOfAQuarterOfItsDownlinks) {
  control = LongCycleControl(BuildConfig(1, 16));
  RunBatches(1, {}, 0.9, MakePorts(0, kUplinkCount + 3));
  EXPECT_FALSE(control.is_long());
  RunBatches(1, {}, 0.9, MakePorts(kUplinkCount, kUplinkCount + 4));
  EXPECT_TRUE(control.is_long() && control.has_request());
}

TEST_F(LongCycleControlTest, RequestsWithinATierDoNotSustainEachOther) {
  SwitchConfig config = BuildConfig(1, 4);
  config.ports.resize(config.ports.size() + 2);
  control = LongCycleControl(config);
  RunBatches(1, {}, 0.9, MakePorts(config.ports.size() - 2, config.ports.size()));
  EXPECT_FALSE(control.is_long() || control.has_request());
}

TEST(SwitchSchedulerTest, TorWithAFastHostHasNoLongCycle) {
  for (const double host_rate : {5e6, 200e6}) {
    SwitchConfig config = BuildConfig(0, 0);
    config.top_tier = 2;
    config.settings.batch_interval = kInterval;
    for (PortConfig& port : config.ports) port.rate = Rate::FromBitsPerSecond(5e6);
    config.host_ports = {{Rate::FromBitsPerSecond(host_rate)}};
    SwitchScheduler scheduler(config);
    scheduler.BeginBatch(TimePoint(kInterval), kInterval, {}, MakePorts(0, kUplinkCount));
    EXPECT_EQ(scheduler.long_cycle_control().is_long(), host_rate == 5e6);
  }
}

TEST_F(LongCycleControlTest, FollowsNeitherOneNeighborNorOtherMachines) {
  SwitchConfig config = BuildConfig(1, 4);
  for (PortConfig& port : std::span(config.ports).last(3))
    port.neighbor_endpoint.address = config.endpoint.address + 1;
  control = LongCycleControl(config);
  RunBatches(1, {}, 0.9, MakePorts(0, config.ports.size()));
  EXPECT_FALSE(control.is_long());
}

}  // namespace
}  // namespace suvi
