#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "lab/check/scripted_run.h"
#include "lab/check/separation.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

class FailoverTest : public testing::Test {
 protected:
  // Sends from tor-0-0 to agg-0-0 in this period and the next `period_count`, then waits.
  void SendUplink(int period_count, std::string_view rack = "tor-1-0") {
    run.Advance(period_count + 1, [&] { run.Send({"tor-0-0"}, "agg-0-0", rack); });
  }
  Verdict Judge() {
    run.Advance(20);
    return run.Finish().verdicts[Promise::kFailover];
  }

  ScriptedRun run;
};

TEST_F(FailoverTest, LimitIsTenPeriodsForEveryKindOfFailure) {
  for (const auto& [action, target, value] :
       std::vector<std::array<std::string_view, 3>>{{"kill", "agg-0-0", ""},
                                                    {"pause", "agg-0-0", ""},
                                                    {"cut", "tor-0-0:agg-0-0", ""},
                                                    {"cut-one-way", "tor-0-0:agg-0-0", ""},
                                                    {"set-loss", "tor-0-0:agg-0-0", "1"}}) {
    for (const int period_count : {10, 11}) {
      ScriptedRun attempt;
      attempt.Start();
      attempt.Inject(action, target, value);
      attempt.Advance(period_count + 1, [&] { attempt.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
      const Verdicts verdicts = attempt.Finish().verdicts;
      EXPECT_EQ(verdicts[Promise::kFailover].outcome,
                period_count == 10 ? Outcome::kPass : Outcome::kFail)
          << action;
      EXPECT_EQ(verdicts.failover.longest, period_count * kPeriod) << action;
    }
  }
}

TEST_F(FailoverTest, FailsOnLiveHopThatReachesRackOnlyThroughSender) {
  run.Start();
  run.Inject("kill", "spine-0-0");
  run.Inject("cut", "tor-0-1:agg-0-0");
  SendUplink(15);
  EXPECT_THAT(Judge(), FailsWith("tor-0-0:agg-0-0 carried data for tor-1-0 15.0 periods"));
}

// Pauses agg-0-0 for 60 periods, whose only way to the other pod is cut `lead_periods` before it
// resumes. tor-0-0 then sends to it for `send_periods`.
Verdict JudgeCutBehindPausedHop(int lead_periods, int send_periods) {
  ScriptedRun run;
  run.Start();
  run.Inject("cut", "tor-0-1:agg-0-0");
  run.Inject("pause", "agg-0-0");
  run.Advance(60 - lead_periods);
  run.Inject("cut", "spine-0-0:agg-1-0");
  run.Advance(lead_periods);
  run.Inject("resume", "agg-0-0");
  run.Advance(send_periods + 1, [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
  run.Advance(20);
  return run.Finish().verdicts[Promise::kFailover];
}

TEST(OverlappingFaultsTest, FailureBehindARepairedHopCountsFromItsOwnTime) {
  EXPECT_THAT(JudgeCutBehindPausedHop(1, 9), Passes());
  EXPECT_THAT(JudgeCutBehindPausedHop(1, 10), FailsWith("11.0 periods"));
  EXPECT_THAT(JudgeCutBehindPausedHop(30, 1), FailsWith("31.0 periods"));
}

TEST_F(FailoverTest, HopThatStaysDeadForAnotherReasonGetsNoMoreTime) {
  run.Start();
  run.Inject("pause", "agg-0-0");
  run.Advance(59);
  run.Inject("cut", "tor-0-0:agg-0-0");
  run.Advance(1);
  run.Inject("resume", "agg-0-0");
  SendUplink(1);
  EXPECT_THAT(Judge(), FailsWith("61.0 periods"));
}

TEST_F(FailoverTest, DetourThroughAnotherTorIsValid) {
  run.Start();
  run.Inject("kill", "spine-0-0");
  SendUplink(15);
  EXPECT_THAT(Judge(), IsNotExercised());
}

TEST_F(FailoverTest, SenderWithoutPathIsNotJudged) {
  run.Start();
  run.Inject("kill", "agg-0-0");
  run.Inject("kill", "agg-0-1");
  SendUplink(15);
  EXPECT_THAT(Judge(), IsNotExercised());
}

TEST_F(FailoverTest, SendsAfterHealAreValid) {
  run.Start();
  run.Inject("cut", "tor-0-0:agg-0-0");
  SendUplink(5);
  run.Advance(30);
  run.Inject("heal", "tor-0-0:agg-0-0");
  SendUplink(15);
  EXPECT_THAT(Judge(), Passes());
}

TEST_F(FailoverTest, HealAndUnrelatedFaultsHideNoViolation) {
  run.Start();
  run.Inject("cut", "tor-0-0:agg-0-0");
  SendUplink(6);
  run.Inject("kill", "agg-1-0");
  SendUplink(6);
  run.Inject("heal", "tor-0-0:agg-0-0");
  SendUplink(5);
  EXPECT_THAT(Judge(), FailsWith("13.0 periods"));
}

TEST_F(FailoverTest, FaultsInForceAtStartCount) {
  run.InjectByCommand("cut", "tor-0-0:agg-0-0");
  run.Start();
  SendUplink(12);
  EXPECT_THAT(Judge(), FailsWith("12.0 periods"));
}

TEST_F(FailoverTest, FaultsOfOtherProgramsAreNoticed) {
  run.Start();
  run.InjectByCommand("cut", "tor-0-0:agg-0-0");
  SendUplink(5);
  run.Advance(30);
  run.InjectByCommand("heal", "tor-0-0:agg-0-0");
  SendUplink(15);
  const RunResult result = run.Finish();
  EXPECT_THAT(result.verdicts[Promise::kFailover], Passes());
  EXPECT_EQ(result.evidence.fabric.faults.size(), 2);
}

TEST_F(FailoverTest, OnlyTheSendersUnplannedPauseDelaysDeadline) {
  for (const std::string_view stalled : {"tor-0-0", "tor-1-1"}) {
    ScriptedRun attempt;
    attempt.Start();
    attempt.Inject("kill", "agg-0-0");
    attempt.Advance(3);
    attempt.Stall(stalled, 9);
    attempt.Advance(9);
    attempt.Send({"tor-0-0"}, "agg-0-0", "tor-1-0");
    attempt.Advance(20);
    EXPECT_EQ(attempt.Finish().verdicts[Promise::kFailover].outcome,
              stalled == "tor-0-0" ? Outcome::kPass : Outcome::kFail);
  }
}

TEST_F(FailoverTest, SendsToASwitchInAnUnplannedPauseAreJudged) {
  for (const int period_count : {10, 11}) {
    ScriptedRun attempt;
    attempt.Start();
    attempt.Stall("agg-0-0", 20);
    attempt.Advance(period_count + 1, [&] { attempt.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
    attempt.Advance(20);
    attempt.Send({"tor-0-0"}, "agg-0-0", "tor-1-0");
    const Verdicts verdicts = attempt.Finish().verdicts;
    EXPECT_EQ(verdicts[Promise::kFailover].outcome,
              period_count == 10 ? Outcome::kPass : Outcome::kFail);
    EXPECT_EQ(verdicts.failover.longest, period_count * kPeriod);
    EXPECT_EQ(verdicts.failover.judged_fault_count, 1);
  }
}

// The `starved` switches send only heartbeats for 200 periods, and tor-0-0 sends to the first of
// them for `send_period_count`. Before that, tor-0-0 itself stalls for `own_stall_period_count`.
Outcome JudgeSendsToStarvedSwitch(const std::vector<std::string_view>& starved,
                                  int send_period_count, int own_stall_period_count = 0) {
  ScriptedRun run;
  run.Start();
  run.Stall("tor-0-0", own_stall_period_count);
  run.Advance(own_stall_period_count + 1);
  for (const std::string_view name : starved) run.Stall(name, 1000);
  run.Advance(200, [&] {
    for (const std::string_view name : starved) run.GetService(name).heartbeat_time.Set(run.now());
    if (send_period_count-- > 0) run.Send({"tor-0-0"}, starved[0], "tor-1-0");
  });
  return run.Finish().verdicts[Promise::kFailover].outcome;
}

// Heartbeats keep a transit switch in use for only 32 periods without a batch.
TEST(StarvedHopTest, SendsToASwitchThatSendsOnlyHeartbeatsAreJudged) {
  EXPECT_EQ(JudgeSendsToStarvedSwitch({"agg-0-0"}, 200), Outcome::kFail);
  EXPECT_EQ(JudgeSendsToStarvedSwitch({"agg-0-0"}, 45), Outcome::kFail);
  EXPECT_EQ(JudgeSendsToStarvedSwitch({"agg-0-0"}, 42), Outcome::kPass);
}

TEST(StarvedHopTest, StarvedHopMayBeUsedWhileEveryOtherIsStarvedToo) {
  EXPECT_EQ(JudgeSendsToStarvedSwitch({"agg-0-0", "agg-0-1"}, 200), Outcome::kNotExercised);
}

TEST(StarvedHopTest, DeadlineGrowsWithTheSendersOwnStall) {
  EXPECT_EQ(JudgeSendsToStarvedSwitch({"agg-0-0"}, 90, 10), Outcome::kPass);
  EXPECT_EQ(JudgeSendsToStarvedSwitch({"agg-0-0"}, 150, 10), Outcome::kFail);
}

TEST_F(FailoverTest, SilenceOfASwitchOnAnotherMachineIsJudgedByTheSendersClock) {
  run.Start({}, [&](SwitchId id) { return id != run.GetId("agg-0-0"); });
  run.Stall("agg-0-0", 1000);
  SendUplink(12);
  EXPECT_THAT(Judge(), FailsWith("11.0 periods (110.0 ms) after its next hop fell silent"));
}

TEST_F(FailoverTest, PausedHopMayBeUsedWhileEveryOtherIsPausedToo) {
  run.Start();
  run.Stall("agg-0-0", 40);
  run.Stall("agg-0-1", 30);
  SendUplink(38);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kFailover], IsNotExercised());
  EXPECT_EQ(verdicts.failover.longest_without_exemption, 38 * kPeriod);
}

TEST_F(FailoverTest, PausedHopMustBeLeftOnceAnotherHasResumed) {
  run.Start();
  run.Stall("agg-0-0", 50);
  run.Stall("agg-0-1", 30);
  SendUplink(41);
  EXPECT_THAT(Judge(), FailsWith("fell silent"));
}

TEST_F(FailoverTest, OnlyRoundTripsOfFivePeriodsOnEveryOtherPathExempt) {
  for (const auto& [from, to, round_trip, expected] :
       {std::tuple("tor-0-0", "agg-0-1", 5 * kPeriod, Outcome::kNotExercised),
        std::tuple("tor-0-0", "agg-0-1", 49 * kPeriod / 10, Outcome::kFail),
        std::tuple("tor-0-1", "agg-0-1", 8 * kPeriod, Outcome::kFail)}) {
    ScriptedRun attempt;
    attempt.Start();
    attempt.Inject("kill", "agg-0-0");
    attempt.Advance(12);
    attempt.RecordRoundTrip(from, to, round_trip);
    attempt.Send({"tor-0-0"}, "agg-0-0", "tor-1-0");
    const Verdicts verdicts = attempt.Finish().verdicts;
    EXPECT_EQ(verdicts[Promise::kFailover].outcome, expected) << from;
    EXPECT_EQ(verdicts.failover.fault_count, 1);
    EXPECT_EQ(verdicts.failover.judged_fault_count, expected == Outcome::kFail ? 1 : 0);
    EXPECT_EQ(verdicts.failover.longest_without_exemption, 12 * kPeriod);
  }
}

TEST_F(FailoverTest, LostAndUnsentProbesAreNoDelay) {
  run.Start();
  run.Advance(5);
  run.Inject("kill", "agg-0-0");
  run.SkipProbes("agg-0-1", 15);
  run.Advance(15, [&] { run.Send({"tor-0-0"}, "agg-0-1", "tor-1-0"); });
  run.RecordRoundTrip("tor-0-0", "agg-0-1", kPeriod / 10, 15 * kPeriod);
  SendUplink(0);
  const Verdict verdict = Judge();
  EXPECT_THAT(verdict, FailsWith("tor-0-0:agg-0-0"));
  EXPECT_EQ(verdict.violations.count, 1);
}

TEST_F(FailoverTest, RepairedLinkIsAPathFromItsFirstEcho) {
  for (const std::string_view first_action : {"cut", "heal"}) {
    ScriptedRun attempt;
    attempt.Start();
    attempt.Advance(5);
    attempt.Inject(first_action, "tor-0-0:agg-0-1");
    attempt.Advance(20);
    attempt.Inject("heal", "tor-0-0:agg-0-1");
    attempt.Inject("kill", "agg-0-0");
    attempt.Advance(4);
    attempt.RecordRoundTrip("tor-0-0", "agg-0-1", kPeriod / 10, 24 * kPeriod);
    attempt.Advance(8);
    attempt.Send({"tor-0-0"}, "agg-0-0", "tor-1-0");
    EXPECT_EQ(attempt.Finish().verdicts[Promise::kFailover].outcome,
              first_action == "cut" ? Outcome::kNotExercised : Outcome::kFail);
  }
}

TEST_F(FailoverTest, OnlyARestartOnEveryOtherPathExempts) {
  for (const std::string_view name : {"agg-0-1", "agg-1-0"}) {
    ScriptedRun attempt;
    attempt.Start();
    attempt.Inject("kill", "agg-0-0");
    attempt.Advance(20);
    attempt.Inject("wipe", name);
    attempt.Advance(1, [&] { attempt.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
    EXPECT_EQ(attempt.Finish().verdicts[Promise::kFailover].outcome,
              name == "agg-0-1" ? Outcome::kNotExercised : Outcome::kFail);
  }
}

TEST_F(FailoverTest, DelayExemptsNoEarlierSend) {
  run.Start();
  run.Inject("kill", "agg-0-0");
  SendUplink(40);
  run.RecordRoundTrip("tor-0-0", "agg-0-1", 6 * kPeriod);
  EXPECT_THAT(Judge(), FailsWith("29.0 periods"));
}

TEST_F(FailoverTest, OnlyADrainOfEveryOtherPathExempts) {
  for (const std::string_view rack : {"tor-1-0", "tor-1-1"}) {
    ScriptedRun attempt;
    attempt.SetDrain(true, rack, "agg-1-1");
    attempt.Start();
    attempt.Inject("kill", "agg-1-0");
    attempt.Inject("kill", "agg-0-0");
    attempt.Advance(30, [&] { attempt.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
    EXPECT_EQ(attempt.Finish().verdicts[Promise::kFailover].outcome,
              rack == "tor-1-0" ? Outcome::kNotExercised : Outcome::kFail);
  }
}

TEST_F(FailoverTest, NewsOfARemoteFailureGetsOnlyTheExcessDelayOfItsOwnPath) {
  for (const auto& [from, to, period_count, expected] :
       {std::tuple("agg-0-0", "spine-0-0", 13, Outcome::kPass),
        std::tuple("agg-0-0", "spine-0-0", 14, Outcome::kFail),
        std::tuple("agg-0-1", "spine-1-0", 11, Outcome::kFail)}) {
    ScriptedRun attempt;
    attempt.Start();
    attempt.Inject("kill", "agg-1-0");
    attempt.Inject("cut", "tor-0-1:agg-0-0");
    attempt.Advance(8);
    attempt.RecordRoundTrip(from, to, 7 * kPeriod / 2);
    attempt.Advance(period_count - 8);
    attempt.Send({"tor-0-0"}, "agg-0-0", "tor-1-0");
    const Verdicts verdicts = attempt.Finish().verdicts;
    EXPECT_EQ(verdicts[Promise::kFailover].outcome, expected) << from << ' ' << period_count;
    EXPECT_EQ(verdicts.failover.longest_without_exemption, period_count * kPeriod);
  }
}

TEST_F(FailoverTest, RemoteRestartMayComeEarlyByThisMachinesClock) {
  run.Start({}, [&](SwitchId id) { return id != run.GetId("agg-0-0"); });
  run.Inject("kill", "agg-0-0");
  SendUplink(5);
  run.Advance(100);
  SendUplink(12);
  run.Inject("restart", "agg-0-0");
  EXPECT_THAT(Judge(), Passes());
}

RC_GTEST_PROP(SeparationTest, AgreesWithSearchThatAvoidsSender, (uint16_t cut_mask)) {
  const Topology topology = MakeTestTopology();
  FabricState state(topology);
  for (size_t index = 0; index < topology.links.size(); ++index) {
    const auto [first, second] = topology.links[index].switches;
    if ((cut_mask >> index & 1) != 0) state.Apply({{}, FaultAction::kCut, first, second});
  }
  const Separation separation(state);
  for (WireIndex wire = 0; wire < 2 * topology.links.size(); ++wire) {
    if (!state.IsAlive(wire)) continue;
    const SwitchId sender = GetSender(topology, wire);
    const SwitchId hop = GetReceiver(topology, wire);
    const auto distances = state.ComputeDistances(
        hop, [&](WireIndex other) { return GetReceiver(topology, other) != sender; });
    for (size_t id = 0; id < distances.size(); ++id) {
      if (id == sender || !separation.AreConnected(sender, id)) continue;
      const bool is_reachable = distances[id] != FabricState::kUnreachable;
      RC_ASSERT(is_reachable ==
                (separation.GetSide(sender, id) == separation.GetSide(sender, hop)));
      RC_ASSERT(is_reachable || separation.IsArticulationPoint(sender));
    }
  }
}

}  // namespace
}  // namespace suvi
