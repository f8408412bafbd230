// What a ToR that keeps running late takes from its hosts, in virtual time.
#include <gmock/gmock.h>

#include "base/memory_map.h"
#include "emulation/emulated_switch.h"
#include "test_context.h"

namespace suvi {
namespace {

class DiscardingOutput : public SwitchOutput {
  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& /*batch*/) override {}
  size_t WriteFrames(HostPortIndex /*port*/, std::span<const iovec> frames) override {
    return frames.size();
  }
};

// Returns the part of what port 0's link has carried since the previous batch that a batch takes.
double MeasureAdmittedFraction(bool is_tap, size_t frame_size = 1000, double host_bps = 1e8) {
  SwitchConfig config = MakeTestConfig();
  config.host_ports[0].rate = Rate::FromBitsPerSecond(host_bps);
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  DiscardingOutput output;
  TimePoint now(std::chrono::seconds(1));
  EmulatedSwitch tor(config, SharedState::Initialize(memory.bytes(), config), output, 1, now);
  const Duration lateness = 4 * config.probe_period();
  for (int batch = 0; batch < 30; ++batch, now += lateness) {
    tor.BeginBatch(now, lateness);
    tor.SetHostCoalescing(0, is_tap);
    tor.SetHostConnected(0, true);
    tor.FinishBatch();
  }
  tor.BeginBatch(now, lateness);
  const std::vector<uint8_t> frame(frame_size);
  const double link_size = config.host_ports[0].rate.GetBytesIn(lateness);
  double admitted_size = 0;
  while (admitted_size < link_size && tor.CanReadFrame(0)) {
    tor.HandleFrame(0, frame, now - lateness);
    admitted_size += static_cast<double>(frame.size());
  }
  return admitted_size / link_size;
}

TEST(LateTorInputTest, ThrottlesOnlyHostsThatCanBePaused) {
  EXPECT_LT(MeasureAdmittedFraction(/*is_tap=*/false), 0.5);
  EXPECT_GT(MeasureAdmittedFraction(/*is_tap=*/true), 0.99);
}

TEST(LateTorInputTest, TakesHardlyMoreSmallFramesThanFullOnes) {
  EXPECT_LT(MeasureAdmittedFraction(/*is_tap=*/false, 60, 1e9) / 60,
            1.25 * MeasureAdmittedFraction(/*is_tap=*/false, 1500, 1e9) / 1500);
  EXPECT_GT(MeasureAdmittedFraction(/*is_tap=*/true, 60), 0.99);
}

TEST(LateTorInputTest, Takes24SmallFramesIfItsBudgetHasFewerFullOnes) {
  for (const double host_bps : {2e7, 1e8}) {
    const double link_size =
        Rate::FromBitsPerSecond(host_bps).GetBytesIn(4 * MakeTestConfig().probe_period());
    const double frame_count =
        MeasureAdmittedFraction(/*is_tap=*/false, 60, host_bps) * link_size / 60;
    EXPECT_NEAR(frame_count, 24.5, 1) << host_bps;
  }
}

}  // namespace
}  // namespace suvi
