#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "heartbeat_agent_end.h"

namespace suvi {
namespace {

struct AgentPair {
  // The batches of `late_end` are late in each period. Returns whether its neighbor seems timely.
  bool RunPeriods(int period_count) {
    for (int index = 0; index < period_count; ++index) {
      now += late_end.config.probe_period();
      late_end.state.late_time.Set(now);
      neighbor.state.late_time.Set(is_neighbor_late ? now : kNever);
      RunAgent(late_end, neighbor);
      if (is_neighbor_alive) RunAgent(neighbor, late_end);
    }
    return late_end.agent.AreLocalNeighborsTimely();
  }

  void RunAgent(AgentEnd& receiver, AgentEnd& sender) const {
    receiver.agent.BeginRun(now);
    for (const HeartbeatBytes& datagram : std::exchange(sender.datagrams, {}))
      receiver.agent.HandleDatagram(0, datagram, now);
    receiver.agent.FinishRun();
  }

  TimePoint now{std::chrono::seconds(1000)};
  AgentEnd late_end{0, now};
  AgentEnd neighbor{1, now};
  bool is_neighbor_late = false;
  bool is_neighbor_alive = true;
};

class HeartbeatAgentTest : public testing::Test, protected AgentPair {};

TEST_F(HeartbeatAgentTest, NeighborIsTimelyUntilItsBatchesAreLate) {
  EXPECT_TRUE(RunPeriods(10));
  is_neighbor_late = true;
  EXPECT_FALSE(RunPeriods(kHeartbeatPeriods + 1));
}

TEST_F(HeartbeatAgentTest, SilentNeighborIsNotTimely) {
  EXPECT_TRUE(RunPeriods(10));
  is_neighbor_alive = false;
  EXPECT_FALSE(RunPeriods(kDeadIntervalPeriods + 1));
}

TEST_F(HeartbeatAgentTest, StreamOfASuspendedNeighborDoesNotMakeItTimely) {
  is_neighbor_late = neighbor.state.is_suspended = true;
  EXPECT_FALSE(RunPeriods(neighbor.state.hold_timeout / neighbor.config.probe_period()));
  EXPECT_GT(late_end.state.links[0].session_arrival_time.Get(),
            now - kDeadIntervalPeriods * neighbor.config.probe_period());
}

TEST_F(HeartbeatAgentTest, LateNeighborThatOnlyAnswersIsNotTimely) {
  is_neighbor_late = true;
  neighbor.state.links[0].demand_time.Set(now + std::chrono::seconds(1));
  EXPECT_FALSE(RunPeriods(10));
  EXPECT_GT(late_end.state.links[0].progress_time.Get(), now - 3 * neighbor.config.probe_period());
}

TEST_F(HeartbeatAgentTest, NeighborWhoseProbesMakeRequestsNeedlessIsTimely) {
  late_end.state.links[0].demand_time.Set(now + 20 * late_end.config.probe_period());
  is_neighbor_alive = false;
  EXPECT_TRUE(RunPeriods(10));
  EXPECT_TRUE(late_end.datagrams.empty());
}

TEST(KnownIssueTest, SwitchWithSuspendedHeartbeatsKeepsItsLinksUp) {
  AgentPair pair;
  const auto measure_silence = [&] {
    pair.RunPeriods(4 * kDeadIntervalPeriods);
    return pair.now - pair.neighbor.state.links[0].progress_time.Get();
  };
  const Duration dead_interval = kDeadIntervalPeriods * pair.neighbor.config.probe_period();
  EXPECT_LT(measure_silence(), dead_interval);
  pair.late_end.state.is_suspended = true;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(measure_silence(), dead_interval), "dead_interval");
}

}  // namespace
}  // namespace suvi
