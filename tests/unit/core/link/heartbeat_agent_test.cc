#include <gtest/gtest.h>

#include "heartbeat_agent_end.h"

namespace suvi {
namespace {

class HeartbeatAgentTest : public testing::Test {
 protected:
  // The batches of `late_end_` are late in each period. Returns whether its neighbor seems timely.
  bool RunPeriods(int period_count) {
    for (int index = 0; index < period_count; ++index) {
      now_ += late_end_.config.probe_period();
      late_end_.state.late_time.Set(now_);
      neighbor_.state.late_time.Set(is_neighbor_late_ ? now_ : kNever);
      RunAgent(late_end_, neighbor_);
      if (is_neighbor_alive_) RunAgent(neighbor_, late_end_);
    }
    return late_end_.agent.AreLocalNeighborsTimely();
  }

  void RunAgent(AgentEnd& receiver, AgentEnd& sender) const {
    receiver.agent.BeginRun(now_);
    for (const HeartbeatBytes& datagram : std::exchange(sender.datagrams, {}))
      receiver.agent.HandleDatagram(0, datagram, now_);
    receiver.agent.FinishRun();
  }

  TimePoint now_{std::chrono::seconds(1000)};
  AgentEnd late_end_{0, now_};
  AgentEnd neighbor_{1, now_};
  bool is_neighbor_late_ = false;
  bool is_neighbor_alive_ = true;
};

TEST_F(HeartbeatAgentTest, NeighborIsTimelyUntilItsBatchesAreLate) {
  EXPECT_TRUE(RunPeriods(10));
  is_neighbor_late_ = true;
  EXPECT_FALSE(RunPeriods(kHeartbeatPeriods + 1));
}

TEST_F(HeartbeatAgentTest, SilentNeighborIsNotTimely) {
  EXPECT_TRUE(RunPeriods(10));
  is_neighbor_alive_ = false;
  EXPECT_FALSE(RunPeriods(kDeadIntervalPeriods + 1));
}

TEST_F(HeartbeatAgentTest, StreamOfASuspendedNeighborDoesNotMakeItTimely) {
  is_neighbor_late_ = neighbor_.state.is_suspended = true;
  EXPECT_FALSE(RunPeriods(neighbor_.state.hold_timeout / neighbor_.config.probe_period()));
  EXPECT_GT(late_end_.state.links[0].session_arrival_time.Get(),
            now_ - kDeadIntervalPeriods * neighbor_.config.probe_period());
}

}  // namespace
}  // namespace suvi
