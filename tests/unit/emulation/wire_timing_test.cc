#include "emulation/wire_timing.h"

#include <gtest/gtest.h>

#include "base/memory_map.h"
#include "test_context.h"

namespace suvi {
namespace {

// A flow waits for the stamps of its records, even after the link has got its rate back.
TEST(WireTimingTest, BurstOnAVerySlowLinkHasBoundedStamps) {
  const SwitchConfig config = MakeTestConfig();
  TestContext test(config);
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetMaxSize());
  const SharedState state = SharedState::Initialize(memory.bytes(), config);
  state.GetWireControl(0).rate_bps.Set(1000);
  WireTiming timing(config, state);
  const TimePoint now(std::chrono::seconds(1));
  timing.BeginBatch(now, config.probe_period(), test.context.limits);
  Duration previous_stamp = 32 * config.probe_period();
  for (int index = 0; index < 40; ++index) {
    Packet* packet = test.context.pool.Allocate();
    const size_t size = PrependDataHeader(1, {.ingress_incarnation = 1, .sequence = 1, .base = 1},
                                          packet->ip_packet());
    packet->ip_size = sizeof(SwitchLabel);
    packet->SetOutputWithHeader(size);
    AppendVisited(packet->output().data(), size, 0);
    packet->ready_time = now;
    timing.ScheduleRecord(0, *packet);
    const Duration stamp = RoutedRecord(packet->output()).wire_stamp();
    EXPECT_GE(stamp, previous_stamp);
    previous_stamp = stamp;
    // The bound is 128 periods, and a stamp is rounded up.
    EXPECT_LE(stamp, 129 * config.probe_period());
    test.context.pool.Release(packet);
  }
}

}  // namespace
}  // namespace suvi
