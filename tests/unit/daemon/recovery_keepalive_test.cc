#include "daemon/recovery_keepalive.h"

#include <gtest/gtest.h>

#include "base/memory_map.h"
#include "base/system_time.h"
#include "core/link/link_terms.h"
#include "test_context.h"

namespace suvi {
namespace {

TEST(RecoveryKeepaliveTest, NeighborGetsAcceptableHellosWhileTheMainThreadIsBusy) {
  SwitchConfig config = MakeTestConfig(0);
  SwitchConfig neighbor_config = MakeTestConfig(1);
  config.settings.hold_timeout = neighbor_config.settings.hold_timeout =
      std::chrono::milliseconds(3);
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  const SharedState state = SharedState::Initialize(memory.bytes(), config);
  state.counters().accepted.Add(1'000'000);
  int hello_count = 0;
  std::promise<void> last_hello;
  const RecoveryKeepalive keepalive(config, state, [&](PortIndex port, const DatagramBatch& batch) {
    const auto parsed =
        ParseDatagram({static_cast<uint8_t*>(batch.pieces[0].iov_base), batch.size});
    EXPECT_FALSE(LinkTerms(neighbor_config, port).CheckHello(std::get<Hello>(parsed)));
    if (++hello_count == 20) last_hello.set_value();
  });
  EXPECT_EQ(last_hello.get_future().wait_for(std::chrono::seconds(30)), std::future_status::ready);
}

// Returns by how much a recovery that starts after `downtime` advances batch_time.
Duration MeasureBatchTimeAdvance(Duration downtime) {
  SwitchConfig config = MakeTestConfig(0);
  config.settings.hold_timeout = std::chrono::hours(1);
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  const SharedState state = SharedState::Initialize(memory.bytes(), config);
  state.counters().accepted.Add(1'000'000);
  const TimePoint death_time = GetMonotonicTime() - downtime;
  state.counters().commits.batch_time.Set(death_time);
  RecoveryKeepalive(config, state, [](PortIndex /*port*/, const DatagramBatch& /*batch*/) {
  }).Stop();
  return state.counters().commits.batch_time.Get() - death_time;
}

TEST(RecoveryKeepaliveTest, RecoveryEndsOnlyADowntimeWithinHoldTimeout) {
  EXPECT_GE(MeasureBatchTimeAdvance(std::chrono::minutes(30)), std::chrono::minutes(30));
  EXPECT_EQ(MeasureBatchTimeAdvance(std::chrono::minutes(61)), Duration::zero());
}

}  // namespace
}  // namespace suvi
