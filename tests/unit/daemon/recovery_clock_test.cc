#include "daemon/recovery_clock.h"

#include <gtest/gtest.h>

#include "base/memory_map.h"
#include "base/system_time.h"
#include "test_context.h"

namespace suvi {
namespace {

// Returns by how much a recovery that starts after `downtime` advances batch_time.
Duration MeasureBatchTimeAdvance(Duration downtime) {
  SwitchConfig config = MakeTestConfig(0);
  config.settings.hold_timeout = std::chrono::hours(1);
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  const SharedState state = SharedState::Initialize(memory.bytes(), config);
  state.counters().accepted.Add(1'000'000);
  const TimePoint death_time = GetMonotonicTime() - downtime;
  state.counters().commits.batch_time.Set(death_time);
  RecoveryClock(config, state, /*has_tap_ports=*/false).Advance(GetMonotonicTime());
  return state.counters().commits.batch_time.Get() - death_time;
}

TEST(RecoveryClockTest, RecoveryEndsOnlyADowntimeWithinHoldTimeout) {
  EXPECT_GE(MeasureBatchTimeAdvance(std::chrono::minutes(30)), std::chrono::minutes(30));
  EXPECT_EQ(MeasureBatchTimeAdvance(std::chrono::minutes(61)), Duration::zero());
}

}  // namespace
}  // namespace suvi
