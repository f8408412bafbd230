#include "emulation/wait_recorder.h"

#include <gmock/gmock.h>

#include "base/memory_map.h"

namespace suvi {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;

constexpr SwitchLabel kNeighborLabel = 5000;

SwitchConfig MakeConfig() {
  SwitchConfig config;
  config.addresses.first_hosts = {0, 1, 2};
  config.settings.probe_period = 1ms;
  config.settings.batch_interval = 100us;
  const Rate rate = Rate::FromBitsPerSecond(1e9);
  config.ports = {{.neighbor_label = kNeighborLabel, .rate = rate, .delay = 10us}};
  config.host_ports = {{rate}};
  return config;
}

class WaitRecorderTest : public testing::Test {
 protected:
  WaitRecorderTest() {
    recorder.Attach(reporter);
    recorder.BeginBatch(now);
  }

  // The link stays alive unless `is_link_silent`.
  void Advance(Duration duration, bool is_link_silent = false) {
    now += duration;
    if (!is_link_silent) state.GetWireCounters(0).last_arrival_time.Set(now);
    recorder.BeginBatch(now);
  }

  void ReportWait(uint32_t flow_hash, Duration wait) {
    reporter.ReportIngressWait(WaitKind::kIngress, {.flow_hash = flow_hash}, now - wait, now);
  }

  void Send(uint32_t flow_hash) {
    std::array<uint8_t, Packet::kHeadroom + kMaxVisitedSize> buffer{};
    Packet packet{.buffer = buffer.data(), .queue_time = now, .ready_time = now};
    packet.SetOutputWithHeader(PrependDataHeader(1, {.flow_hash = flow_hash}, packet.ip_packet()));
    packet.output_size = AppendVisited(packet.output().data(), packet.output_size, 0);
    recorder.RecordSend(0, packet);
  }

  std::vector<WaitSample> ReadSamples() {
    std::vector<WaitSample> samples;
    cursor = state.waits().ReadFrom(cursor,
                                    [&](const WaitSample& sample) { samples.push_back(sample); });
    return samples;
  }

  const SwitchConfig config = MakeConfig();
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  const SharedState state = SharedState::Initialize(memory.bytes(), config);
  WaitReporter reporter{0};
  WaitRecorder recorder{config, state};
  TimePoint now{10s};
  uint64_t cursor = 0;
};

TEST_F(WaitRecorderTest, SerializationOfOnePacketIsNoWait) {
  ReportWait(1, 12us);
  ReportWait(2, 30us);
  EXPECT_THAT(ReadSamples(), ElementsAre(Field(&WaitSample::flow_hash, 2)));
}

TEST_F(WaitRecorderTest, StandingQueueGivesFourSamplesInEachWait) {
  for (int packet = 0; packet < 1000; ++packet) {
    Advance(10us);
    ReportWait(1, 1ms);
  }
  EXPECT_EQ(ReadSamples().size(), 40);
}

TEST_F(WaitRecorderTest, RareLongWaitIsSampledAmongMillionsOfShortOnes) {
  uint32_t flow_hash = 0;
  for (int period = 0; period < 100; ++period) {
    Advance(1ms);
    for (int flow = 0; flow < 10'000; ++flow) {
      Send(++flow_hash);
      ReportWait(flow_hash, 100us + flow * 10ns);
    }
    ReportWait(0, 2ms);
    const std::vector<WaitSample> samples = ReadSamples();
    ASSERT_LT(samples.size(), 512);
    ASSERT_EQ(samples.back().flow_hash, 0);
  }
}

TEST_F(WaitRecorderTest, DropNamesTheFlowsOfItsBatch) {
  Send(1);
  Advance(500us);
  Send(2);
  recorder.RecordDrop(0);
  const std::vector<WaitSample> samples = ReadSamples();
  ASSERT_THAT(samples, ElementsAre(Field(&WaitSample::flow_hash, 2)));
  EXPECT_EQ(samples[0].kind, WaitKind::kLinkLoss);
  EXPECT_EQ(samples[0].port, kNeighborLabel);
}

TEST_F(WaitRecorderTest, SilentLinkNamesTheFlowsSinceItsLastArrival) {
  Send(1);
  Advance(5ms);
  Send(2);
  for (int period = 0; period < 10; ++period) Advance(1ms, /*is_link_silent=*/true);
  EXPECT_THAT(ReadSamples(), ElementsAre(Field(&WaitSample::flow_hash, 2)));
}

TEST_F(WaitRecorderTest, PauseCountsFromTheEndOfTheFramesThatWereReadAhead) {
  recorder.RecordHostInput(0, now + 400us);
  recorder.RecordHostState(0, GetClassBit(kBulkClass));
  Advance(2ms);
  recorder.RecordHostState(0, 0);
  EXPECT_THAT(ReadSamples(),
              ElementsAre(testing::AllOf(Field(&WaitSample::paused_time, 1600us),
                                         Field(&WaitSample::traffic_class, kBulkClass))));
}

}  // namespace
}  // namespace suvi
