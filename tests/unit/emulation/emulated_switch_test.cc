#include "emulation/emulated_switch.h"

#include <gtest/gtest.h>

#include "base/memory_map.h"
#include "core/gateway/neighbor.h"
#include "core/link/heartbeat_state.h"
#include "core/wire/ip_packet.h"
#include "scheduler/batch_scheduler.h"
#include "test_context.h"

namespace suvi {
namespace {

class DiscardingOutput : public SwitchOutput {
  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& /*batch*/) override {}
  size_t WriteFrames(HostPortIndex /*port*/, std::span<const iovec> /*frames*/) override {
    return 0;
  }
};

struct WriteCountingOutput final : SwitchOutput {
  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& /*batch*/) override {}
  size_t WriteFrames(HostPortIndex /*port*/, std::span<const iovec> frames) override {
    ++write_count;
    frame_count += frames.size();
    return frames.size();
  }
  [[nodiscard]] bool HasUnreadFrames(HostPortIndex /*port*/) const override {
    return is_host_batching;
  }

  bool is_host_batching = false;
  size_t write_count = 0;
  size_t frame_count = 0;
};

std::vector<uint8_t> BuildArpRequest(const AddressPlan& addresses) {
  constexpr MacAddress kHostMac = {2, 0, 0, 0, 0, 1};
  std::vector<uint8_t> frame(60);
  ByteWriter writer(frame.data());
  writer.WriteBytes(kBroadcastMac);
  writer.WriteBytes(kHostMac);
  writer.Write<uint16_t>(kArpEtherType);
  // Ethernet, IPv4, their address sizes, and the operation.
  writer.Write<uint64_t>(0x0001'0800'0604'0001);
  writer.WriteBytes(kHostMac);
  writer.Write<uint32_t>(addresses.GetHostAddress({0, 0}));
  writer.WriteBytes(MacAddress{});
  writer.Write<uint32_t>(addresses.GetGatewayAddress(0));
  return frame;
}

TEST(EmulatedSwitchTest, LoadedTorWritesAtBothPhasesUnlessItsHostBatches) {
  constexpr size_t kBatchCount = 400;
  SwitchConfig config = MakeTestConfig();
  config.top_tier = 2;
  config.settings.probe_period = std::chrono::milliseconds(50);
  config.settings.batch_interval = std::chrono::milliseconds(25);
  const std::vector<uint8_t> request = BuildArpRequest(config.addresses);
  for (const bool is_host_batching : {false, true}) {
    SCOPED_TRACE(is_host_batching);
    const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
    WriteCountingOutput output;
    output.is_host_batching = is_host_batching;
    TimePoint now(std::chrono::seconds(1));
    EmulatedSwitch tor(config, SharedState::Initialize(memory.bytes(), config), output, 1, now);
    tor.SetHostConnected(0, true);
    for (size_t index = 0; index < kBatchCount; ++index) {
      tor.BeginBatch(now, std::nullopt);
      // These exhaust the budget, so that batches run only at the two phases.
      for (int count = 0; count < 10'000; ++count) tor.scheduler().RecordTransfer(0);
      // The reply has crossed the host's link by the next batch.
      tor.HandleFrame(0, request, now, /*is_stale=*/false, 1);
      tor.FinishBatch();
      now = tor.scheduler().GetEarliestTime();
    }
    EXPECT_NEAR(output.frame_count, kBatchCount, 2);
    // One batch in 34 has a sample, and so do the first four intervals.
    EXPECT_NEAR(output.write_count, is_host_batching ? kBatchCount / 2 + 15 : kBatchCount, 3);
  }
}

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
