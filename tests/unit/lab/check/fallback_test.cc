#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

class FallbackTest : public testing::Test {
 protected:
  FallbackTest() { run.Start(); }

  void SendHashed(FallbackReason reason, std::string_view next_hop = "agg-0-0",
                  uint64_t usable_ports = 0b11) {
    run.GetCounters("tor-0-0").hashed_packets[reason].Add();
    run.Send({"tor-0-0"}, next_hop, "tor-1-0", 100, [&](HeaderSample& sample) {
      sample.fallback = reason;
      sample.usable_ports = usable_ports;
    });
  }
  void Restart() {
    run.Inject("restart", "tor-0-0");
    run.GetCounters("tor-0-0").events.Append({run.now(), {}, 0, EventKind::kStarted});
  }
  // Ends the fallback after 11 periods, and then hashes to agg-0-0 for 50 more.
  void HashAfterFallbackEnds(std::optional<std::string_view> balanced_hop) {
    Restart();
    run.Advance(11, [&] { SendHashed(FallbackReason::kRestart); });
    run.GetCounters("tor-0-0").events.Append({run.now(), {}, 0, EventKind::kFallbackEnded});
    if (balanced_hop) run.Send({"tor-0-0"}, *balanced_hop, "tor-1-0");
    run.Advance(50, [&] { SendHashed(FallbackReason::kRestart); });
  }
  Verdict Judge() { return run.Finish().verdicts[Promise::kFallback]; }

  ScriptedRun run;
};

TEST_F(FallbackTest, PassesOnStableHashingThatEndsInTime) {
  run.Advance(100);
  Restart();
  run.Advance(51, [&] { SendHashed(FallbackReason::kRestart); });
  EXPECT_THAT(Judge(), Passes());
}

TEST_F(FallbackTest, FailsOnHashingAfterFiftyPeriods) {
  run.Advance(100);
  Restart();
  run.Advance(52, [&] { SendHashed(FallbackReason::kRestart); });
  EXPECT_THAT(Judge(), FailsWith("tor-0-0 still hashed 51.0 periods"));
}

TEST_F(FallbackTest, ResumeOfARunningSwitchGivesNoMoreTime) {
  Restart();
  run.Advance(30);
  run.Inject("resume", "tor-0-0");
  run.Advance(22, [&] { SendHashed(FallbackReason::kRestart); });
  EXPECT_THAT(Judge(), FailsWith("tor-0-0 still hashed 51.0 periods"));
}

TEST_F(FallbackTest, PassesOnHashedPacketsThatWaitedInALinkQueue) {
  HashAfterFallbackEnds("agg-0-1");
  EXPECT_THAT(Judge(), Passes());
}

TEST_F(FallbackTest, FailsOnLateHashedPacketBehindABalancedOne) {
  HashAfterFallbackEnds("agg-0-0");
  EXPECT_THAT(Judge(), FailsWith("still hashed 60.0 periods"));
}

TEST_F(FallbackTest, FailsOnReportedEndWithoutABalancedPacket) {
  HashAfterFallbackEnds(std::nullopt);
  EXPECT_THAT(Judge(), FailsWith("still hashed 60.0 periods"));
}

TEST_F(FallbackTest, CounterAloneLeavesQueuedPacketsUndecided) {
  Counter& count = run.GetCounters("tor-0-0").hashed_packets[FallbackReason::kRestart];
  Restart();
  run.Advance(11, [&] { SendHashed(FallbackReason::kRestart); });
  const uint64_t final_count = count.Get();
  run.Advance(50, [&] {
    SendHashed(FallbackReason::kRestart);
    count.Set(final_count);
  });
  EXPECT_THAT(Judge(), IsNotExercised());
}

TEST_F(FallbackTest, CounterHidesNoLateHashedPacketBehindABalancedOne) {
  Counter& count = run.GetCounters("tor-0-0").hashed_packets[FallbackReason::kRestart];
  Restart();
  run.Advance(11, [&] { SendHashed(FallbackReason::kRestart); });
  run.GetCounters("tor-0-0").events.Append({run.now(), {}, 0, EventKind::kFallbackEnded});
  run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0");
  const uint64_t final_count = count.Get();
  run.Advance(50, [&] {
    SendHashed(FallbackReason::kRestart);
    count.Set(final_count);
  });
  EXPECT_THAT(Judge(), FailsWith("still hashed 60.0 periods"));
}

TEST_F(FallbackTest, FailsOnBalancingBeforeFallbackEnds) {
  Restart();
  run.Advance(2, [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
  EXPECT_THAT(Judge(), FailsWith("before its restart fallback ended"));
}

TEST_F(FallbackTest, FailsOnFlowThatChangesHop) {
  SendHashed(FallbackReason::kTableFull, "agg-0-0");
  SendHashed(FallbackReason::kTableFull, "agg-0-1");
  EXPECT_THAT(Judge(), FailsWith("with the same usable hops"));
}

TEST_F(FallbackTest, FlowMayChangeHopWithUsableHops) {
  SendHashed(FallbackReason::kTableFull, "agg-0-0");
  SendHashed(FallbackReason::kTableFull, "agg-0-1", 0b10);
  SendHashed(FallbackReason::kTableFull, "agg-0-0");
  EXPECT_THAT(Judge(), Passes());
}

TEST_F(FallbackTest, FailsOnReordering) {
  SendHashed(FallbackReason::kTableFull);
  run.records.receivers[run.AddCompletedFlow(kInterPodFlow)].reordered_packets = 1;
  EXPECT_THAT(Judge(), FailsWith("reordered"));
}

TEST_F(FallbackTest, FailsOnTableThatStaysFullOfIdleEntries) {
  run.Advance(80, [&] { SendHashed(FallbackReason::kTableFull); });
  EXPECT_THAT(Judge(), FailsWith("still found its flowlet table full"));
}

TEST_F(FallbackTest, TableMayStayFullOfBusyEntries) {
  run.Advance(80, [&] {
    SendHashed(FallbackReason::kTableFull);
    run.Send({"tor-0-0"}, "agg-0-1", "tor-1-1");
  });
  EXPECT_THAT(Judge(), Passes());
}

TEST_F(FallbackTest, FailsOnTableAboveItsBound) {
  run.GetCounters("tor-0-0").peak_flowlet_entries.Set(run.topology.settings.flowlet_table_size + 1);
  EXPECT_THAT(Judge(), FailsWith("flowlet_table_size"));
}

}  // namespace
}  // namespace suvi
