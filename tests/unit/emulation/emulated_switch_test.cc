#include "emulation/emulated_switch.h"

#include <gtest/gtest.h>

#include "base/memory_map.h"
#include "core/link/heartbeat_state.h"
#include "test_context.h"

namespace suvi {
namespace {

class DiscardingOutput : public SwitchOutput {
  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& /*batch*/) override {}
  size_t WriteFrames(HostPortIndex /*port*/, std::span<const iovec> /*frames*/) override {
    return 0;
  }
};

TEST(EmulatedSwitchTest, CountsEveryDatagramThatAFullWireDiscards) {
  constexpr size_t kDatagramCount = 1200;
  constexpr Duration kDelay = std::chrono::milliseconds(100);
  const SwitchConfig config = MakeTestConfig();
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  const SharedState state = SharedState::Initialize(memory.bytes(), config);
  state.GetWireControl(0).delay_ns.Set(kDelay.count());
  DiscardingOutput output;
  const TimePoint start_time(std::chrono::seconds(1));
  EmulatedSwitch emulated_switch(config, state, output, 1, start_time);
  // 72 MB in all, of an unknown wire version.
  const std::vector<uint8_t> datagram(60'000, 0xff);
  emulated_switch.BeginBatch(start_time, std::nullopt);
  for (size_t index = 0; index < kDatagramCount; ++index) {
    emulated_switch.HandleDatagram(0, datagram, start_time);
  }
  emulated_switch.FinishBatch();
  emulated_switch.BeginBatch(start_time + kDelay, std::nullopt);

  const auto& ignored = state.counters().ignored_datagrams;
  EXPECT_GT(ignored[IgnoreReason::kWireOverflow].Get(), 0);
  EXPECT_EQ(ignored.GetTotal(), kDatagramCount);
}

TEST(EmulatedSwitchTest, PostponesHeartbeatsOnlyAfterTheProbesHaveLeft) {
  struct RecordingOutput final : DiscardingOutput {
    void FlushDatagrams() override { late_time_at_flush = heartbeats.late_time.Get(); }
    SwitchConfig config = MakeTestConfig();
    HeartbeatState heartbeats{config};
    TimePoint late_time_at_flush;
  } output;
  const SwitchConfig& config = output.config;
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  TimePoint now(std::chrono::seconds(1));
  EmulatedSwitch emulated_switch(config, SharedState::Initialize(memory.bytes(), config), output, 1,
                                 now, {}, &output.heartbeats);
  for (int period = 0; period < 3; ++period) {
    const TimePoint previous_late_time = output.heartbeats.late_time.Get();
    now += config.probe_period();
    emulated_switch.BeginBatch(now, std::nullopt);
    emulated_switch.FinishBatch();
    EXPECT_EQ(output.late_time_at_flush, previous_late_time);
    EXPECT_EQ(output.heartbeats.late_time.Get(), now + 2 * config.probe_period());
  }
}

}  // namespace
}  // namespace suvi
