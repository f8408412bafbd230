#include "daemon/heartbeat_thread.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "test_context.h"

namespace suvi {
namespace {

SwitchConfig MakeConfig(SwitchId id) {
  SwitchConfig config = MakeTestConfig(id);
  // Each test process has a loopback address of its own, so that tests can run in parallel.
  const Ipv4Address address = 0x7f400000 | static_cast<Ipv4Address>(getpid());
  config.endpoint = {address, static_cast<uint16_t>(10000 + id)};
  config.ports[0].neighbor_endpoint = {address, static_cast<uint16_t>(10001 - id)};
  config.settings.hold_timeout = std::chrono::milliseconds(100);
  return config;
}

// A switch that has been started again, and whose recovery does not end.
struct RecoveringSwitch {
  explicit RecoveringSwitch(SwitchId id) : config(MakeConfig(id)) {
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

}  // namespace
}  // namespace suvi
