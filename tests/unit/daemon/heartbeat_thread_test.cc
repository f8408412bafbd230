#include "daemon/heartbeat_thread.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>

#include <future>
#include <thread>

#include "test_context.h"

namespace suvi {
namespace {

using namespace std::chrono_literals;

SwitchConfig MakeConfig(SwitchId id, Duration probe_period) {
  SwitchConfig config = MakeTestConfig(id);
  // Each test process has a loopback address of its own, so that tests can run in parallel.
  const Ipv4Address address = 0x7f400000 | static_cast<Ipv4Address>(getpid());
  config.endpoint = {address, static_cast<uint16_t>(10000 + id)};
  config.ports[0].neighbor_endpoint = {address, static_cast<uint16_t>(10001 - id)};
  config.settings.hold_timeout = std::chrono::milliseconds(100);
  config.settings.probe_period = probe_period;
  return config;
}

// A switch that has been started again, and whose recovery does not end.
struct RecoveringSwitch {
  explicit RecoveringSwitch(SwitchId id, Duration probe_period = 5ms)
      : config(MakeConfig(id, probe_period)) {
    state.counters().start_count.Add();
    thread.emplace(config, state, sockets, id);
  }

  const SwitchConfig config;
  MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  SharedState state = SharedState::Initialize(memory.bytes(), config);
  LinkSockets sockets{config, state.counters().ignored_datagrams};
  std::optional<HeartbeatThread> thread;
};

TEST(HeartbeatThreadTest, NeighborGetsAnswersWhileTheMainThreadRecovers) {
  RecoveringSwitch left(0);
  const RecoveringSwitch right(1);
  const TimePoint start_time = GetMonotonicTime();
  const SharedTime& answer_time = left.thread->state().links[0].answer_time;
  const TimePoint expected_time = start_time + 2 * left.config.settings.hold_timeout;
  while (answer_time.Get() < expected_time &&
         GetMonotonicTime() < start_time + std::chrono::seconds(30)) {
    poll(nullptr, 0, 10);
  }
  EXPECT_GE(answer_time.Get(), expected_time);
}

// Acts as batches that are always late and use almost no CPU time, until `condition` holds.
bool RunLateBatchesUntil(HeartbeatState& state, const std::function<bool()>& condition) {
  const TimePoint deadline = GetMonotonicTime() + 30s;
  while (!condition()) {
    if (GetMonotonicTime() >= deadline) return false;
    state.late_time.Set(GetMonotonicTime());
    std::this_thread::sleep_for(400ms);
  }
  return true;
}

TEST(HeartbeatThreadTest, ThreadWithoutCreditSendsOnlyStreams) {
  // No run is cheap enough for the credit that a real-time thread earns in such a period.
  RecoveringSwitch left(0, 500us);
  const RecoveringSwitch right(1, 500us);
  HeartbeatState& state = left.thread->state();
  const TimePoint start_time = GetMonotonicTime();
  // Only the heartbeats of late batches advance alive_time, and any stream advances answer_time.
  EXPECT_TRUE(RunLateBatchesUntil(state, [&] {
    return state.links[0].answer_time.Get() > std::max(state.alive_time.Get(), start_time) + 1s;
  }));
}

bool IsRealTimePolicyPermitted() {
  return std::async(std::launch::async,
                    [] {
                      const sched_param parameters{.sched_priority = 1};
                      return sched_setscheduler(0, SCHED_FIFO, &parameters) == 0;
                    })
      .get();
}

TEST(HeartbeatThreadTest, RealTimeThreadOutlastsTheCreditOfItsBatches) {
  if (!IsRealTimePolicyPermitted()) GTEST_SKIP() << "needs permission for SCHED_FIFO";
  constexpr Duration kPeriod = 100ms;
  RecoveringSwitch late_switch(0, kPeriod);
  HeartbeatState& state = late_switch.thread->state();
  const TimePoint expected_time = GetMonotonicTime() + 48 * kPeriod;
  EXPECT_TRUE(RunLateBatchesUntil(state, [&] { return state.alive_time.Get() > expected_time; }));
}

}  // namespace
}  // namespace suvi
