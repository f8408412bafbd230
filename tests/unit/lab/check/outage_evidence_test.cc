// Outages that the run's fault file does not have exempt a loss only from hold_timeout on.
#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

// The parameter tells whether the outage justifies the loss. hold_timeout is 500 periods.
class OutageEvidenceTest : public testing::TestWithParam<bool> {
 protected:
  static int GetOutagePeriods() { return GetParam() ? 520 : 480; }

  void LosePacket() {
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
  }
  void ReportProcessFault(FaultAction action) {
    const Duration time = run.now() - ScriptedRun::kStartTime;
    process_faults.push_back({{time, action, run.GetId("tor-1-0")}, time, time});
  }
  void ExpectOutcome() {
    const Verdicts verdicts = run.Finish(process_faults).verdicts;
    const auto has_outcome =
        testing::Field(&Verdict::outcome, GetParam() ? Outcome::kPass : Outcome::kFail);
    EXPECT_THAT(verdicts[Promise::kOrder], has_outcome);
    EXPECT_THAT(verdicts[Promise::kAccounting], has_outcome);
  }

  ScriptedRun run;
  std::vector<FaultRecord> process_faults;
};

TEST_P(OutageEvidenceTest, PauseByAnotherProcess) {
  run.Start();
  ReportProcessFault(FaultAction::kPause);
  LosePacket();
  run.Advance(GetOutagePeriods());
  ReportProcessFault(FaultAction::kResume);
  run.Advance(100);
  ExpectOutcome();
}

TEST_P(OutageEvidenceTest, UnannouncedCrashBeginsWithItsSilence) {
  run.Start();
  run.Advance(100);
  run.Stall("tor-1-0", GetOutagePeriods());
  run.records.port_failures.push_back({100 * kPeriod, kInterPodFlow.destination});
  LosePacket();
  run.Advance(50);
  ReportProcessFault(FaultAction::kKill);
  run.Advance(GetOutagePeriods() - 50);
  run.GetCounters("tor-1-0").events.Append({run.now(), {}, 0, EventKind::kStarted});
  run.Advance(100);
  ExpectOutcome();
}

TEST_P(OutageEvidenceTest, UnannouncedRestartExplainsOnlyPortsThatFailedInItsSilence) {
  run.Start();
  run.AddCompletedFlow(kInterPodFlow);
  run.Advance(100);
  run.Stall("tor-1-0", 10);
  run.records.port_failures.push_back(
      {(GetParam() ? 100 : 90) * kPeriod, kInterPodFlow.destination});
  run.Advance(10);
  run.GetCounters("tor-1-0").events.Append({run.now(), {}, 0, EventKind::kStarted});
  EXPECT_EQ(run.Finish().HasBrokenPromise(), !GetParam());
}

TEST_P(OutageEvidenceTest, DrainedSwitchIsNoPath) {
  run.SetDrain(true, "agg-0-0");
  run.Start();
  run.Inject("kill", "agg-0-1");
  LosePacket();
  run.Advance(GetOutagePeriods());
  run.SetDrain(false, "agg-0-0");
  run.Advance(100);
  ExpectOutcome();
}

TEST_P(OutageEvidenceTest, DrainedLinkIsNoPathButADrainedTorKeepsItsOwn) {
  run.Start();
  run.SetDrain(GetParam(), "agg-0-0", "tor-0-0");
  run.SetDrain(true, "tor-0-0");
  run.SetDrain(true, "tor-1-0");
  run.Inject("kill", "agg-0-1");
  LosePacket();
  run.Advance(600);
  ExpectOutcome();
}

TEST_P(OutageEvidenceTest, LongOutageLastsWhileEveryRepairedPathIsStalled) {
  run.Start();
  run.Inject("pause", "tor-1-0");
  run.Advance(520);
  run.Stall("agg-1-0", 200);
  if (GetParam()) run.Stall("agg-1-1", 200);
  run.Inject("resume", "tor-1-0");
  run.Advance(150);
  LosePacket();
  run.Advance(100);
  EXPECT_EQ(run.Finish().HasBrokenPromise(), !GetParam());
}

TEST_P(OutageEvidenceTest, StallsAfterATopologyChangeExtendALongOutage) {
  run.Start();
  run.StopWatchingWires();
  run.Inject("pause", "tor-1-0");
  run.RecordSwitches(500 * kPeriod);
  run.Advance(520);
  run.Stall("agg-1-0", 200);
  if (GetParam()) run.Stall("agg-1-1", 200);
  run.Inject("resume", "tor-1-0");
  run.Advance(150);
  LosePacket();
  run.Advance(100);
  EXPECT_EQ(run.Finish().HasBrokenPromise(), !GetParam());
}

// The count follows the outage by 2,000 periods. Only hosts that have left can explain it.
TEST_P(OutageEvidenceTest, TopologyChangeDoesNotEndTheRunOfAMachine) {
  int machine_count = 0;
  const auto parts = RunOnMachines(MakeTestTopology({{"tor-1-0"}}), [&](ScriptedRun& script) {
    const bool is_destination = ++machine_count == 2;
    script.StopWatchingWires();
    script.AddCompletedFlow(kInterPodFlow);
    script.Offer("tor-0-0", "tor-1-0", 1);
    script.Inject("pause", "tor-1-0");
    script.Advance(520);
    script.Inject("resume", "tor-1-0");
    if (is_destination && GetParam()) return;
    script.Advance(2000);
    script.GetCounters("tor-0-0").confirmed.Add(-1);
    script.GetCounters("tor-0-0").unconfirmed[LossReason::kHostDisconnected].Add();
    script.Advance(100);
  });
  EXPECT_EQ(MergeRunResults(parts).verdicts[Promise::kAccounting].outcome,
            GetParam() ? Outcome::kPass : Outcome::kFail);
}

TEST_P(OutageEvidenceTest, StallMakesNoShortOutageLong) {
  run.Start();
  run.Inject("pause", "tor-1-0");
  LosePacket();
  run.Advance(GetOutagePeriods());
  for (const char* name : {"agg-1-0", "agg-1-1"}) run.Stall(name, 200);
  run.Inject("resume", "tor-1-0");
  run.Advance(250);
  ExpectOutcome();
}

TEST_P(OutageEvidenceTest, OutageBeforeTheRunCounts) {
  run.GetService("tor-1-0").last_time.Set(run.now() - (GetOutagePeriods() - 100) * kPeriod);
  run.Stall("tor-1-0", 100);
  run.Start({.initial_faults = {{.action = FaultAction::kKill, .target = run.GetId("tor-1-0")}}});
  LosePacket();
  run.Advance(100);
  run.Inject("restart", "tor-1-0");
  ExpectOutcome();
}

// tor-0-0 sends to a killed switch of another machine for `period_count` periods, and again after
// an unscheduled restart.
// With `later_period_count`, it also sends for that long after a second kill.
std::vector<RunResult> RunRemoteRepair(int period_count, int later_period_count = 0) {
  return RunOnMachines(MakeTestTopology({{"agg-0-0"}}), [&](ScriptedRun& run) {
    const auto send_packet = [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); };
    run.Inject("kill", "agg-0-0");
    run.Advance(period_count, send_packet);
    run.Advance(100);
    run.GetCounters("agg-0-0").events.Append({run.now(), {}, 0, EventKind::kStarted});
    run.Advance(50, send_packet);
    if (later_period_count == 0) return;
    run.Inject("kill", "agg-0-0");
    run.Advance(later_period_count, send_packet);
    run.Advance(100);
  });
}

TEST(RemoteRepairTest, MergeJudgesOnlyTheSendsBeforeAnUnscheduledRestart) {
  EXPECT_FALSE(MergeRunResults(RunRemoteRepair(5)).HasBrokenPromise());
  EXPECT_THAT(MergeRunResults(RunRemoteRepair(15)).verdicts[Promise::kFailover],
              FailsWith("14.0 periods"));
}

TEST(RemoteRepairTest, MergeTimesASecondFaultFromThatFault) {
  EXPECT_FALSE(MergeRunResults(RunRemoteRepair(5, 5)).HasBrokenPromise());
  EXPECT_THAT(MergeRunResults(RunRemoteRepair(5, 15)).verdicts[Promise::kFailover],
              FailsWith("14.0 periods"));
  EXPECT_THAT(MergeRunResults(RunRemoteRepair(15, 5)).verdicts[Promise::kFailover],
              FailsWith("14.0 periods"));
}

TEST(RemoteRepairTest, OneMachineAcceptsSendsAfterAnUnscheduledRemoteRestart) {
  EXPECT_FALSE(RunRemoteRepair(5).front().HasBrokenPromise());
}

TEST(RemoteRepairTest, OneMachineFailsSendsBeforeTheRemoteSwitchIsHeardAgain) {
  const auto parts = RunOnMachines(MakeTestTopology({{"agg-0-0"}}), [](ScriptedRun& run) {
    run.Inject("kill", "agg-0-0");
    run.Stall("agg-0-0", 100);
    run.Advance(150, [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
  });
  EXPECT_THAT(parts.front().verdicts[Promise::kFailover], FailsWith("tor-0-0:agg-0-0"));
}

// Returns the merge's verdict after `script`. The machine of switch `name` leaves no result, and
// that switch is heard again after its scheduled kill. One timely failover exercises the promise.
Verdict JudgeAfterUnloggedRepair(std::string_view name,
                                 const std::function<void(ScriptedRun&)>& script) {
  auto parts = RunOnMachines(MakeTestTopology({{"spine-1-0"}, {name}}), [&](ScriptedRun& run) {
    run.Inject("cut", "tor-1-0:agg-1-0");
    run.Advance(5, [&] { run.Send({"tor-1-0"}, "agg-1-0", "tor-0-0"); });
    run.Advance(20);
    run.Inject("heal", "tor-1-0:agg-1-0");
    run.Inject("kill", name);
    run.Advance(50);
    script(run);
    run.Advance(120);
  });
  parts.pop_back();
  return MergeRunResults(parts).verdicts[Promise::kFailover];
}

TEST(RemoteRepairTest, UnloggedRepairExemptsOnlyTheWiresThatHearTheSwitch) {
  const auto judge_sends = [](int silent_period_count) {
    return JudgeAfterUnloggedRepair("agg-0-1", [&](ScriptedRun& run) {
      run.DropDatagrams("tor-0-0", "agg-0-1", silent_period_count);
      run.Advance(90, [&] { run.Send({"tor-0-0"}, "agg-0-1", "tor-1-0"); });
    });
  };
  EXPECT_THAT(judge_sends(0), Passes());
  EXPECT_THAT(judge_sends(100), FailsWith("tor-0-0:agg-0-1"));
}

TEST(RemoteRepairTest, UnloggedRepairExemptsNoSendBehindUnrelatedPauses) {
  const auto judge_sends = [](int period_count) {
    return JudgeAfterUnloggedRepair("tor-1-1", [&](ScriptedRun& run) {
      for (const char* name : {"spine-0-0", "tor-0-1"}) run.Stall(name, 100);
      run.Advance(period_count, [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
    });
  };
  EXPECT_THAT(judge_sends(5), Passes());
  EXPECT_THAT(judge_sends(90), FailsWith("tor-0-0:agg-0-0"));
}

// Only the delays that spine-0-0 measured could exempt the sends, and its result is lost.
TEST(DestroyedMachineTest, LateSendThatOnlyALostResultCouldExemptDoesNotPass) {
  for (const int period_count : {5, 40}) {
    auto parts =
        RunOnMachines(MakeTestTopology({{"spine-1-0"}, {"spine-0-0"}}), [&](ScriptedRun& run) {
          run.Inject("cut", "tor-1-0:agg-1-0");
          run.Advance(5, [&] { run.Send({"tor-1-0"}, "agg-1-0", "tor-0-0"); });
          run.Advance(60);
          run.Inject("cut", "spine-0-0:agg-1-0");
          run.Inject("cut", "tor-0-1:agg-0-0");
          run.Advance(period_count, [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
          run.Advance(100);
          run.Inject("kill", "spine-0-0");
          run.Stall("spine-0-0", 1000);
          run.Advance(100);
        });
    parts.pop_back();
    EXPECT_EQ(MergeRunResults(parts).verdicts[Promise::kFailover].outcome,
              period_count == 5 ? Outcome::kPass : Outcome::kNotExercised);
  }
}

INSTANTIATE_TEST_SUITE_P(IsLossJustified, OutageEvidenceTest, testing::Bool());

}  // namespace
}  // namespace suvi
