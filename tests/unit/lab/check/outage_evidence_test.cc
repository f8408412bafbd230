// Outages that the run's fault file does not have excuse a loss only from hold_timeout on.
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
  run.GetSwitchDrain("agg-0-0").Set(true);
  run.Start();
  run.Inject("kill", "agg-0-1");
  LosePacket();
  run.Advance(GetOutagePeriods());
  run.GetSwitchDrain("agg-0-0").Set(false);
  run.Advance(100);
  ExpectOutcome();
}

TEST_P(OutageEvidenceTest, DrainedLinkIsNoPathButADrainedTorKeepsItsOwn) {
  run.Start();
  run.GetControl("agg-0-0", "tor-0-0").is_drained.Set(GetParam());
  run.GetSwitchDrain("tor-0-0").Set(true);
  run.GetSwitchDrain("tor-1-0").Set(true);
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

INSTANTIATE_TEST_SUITE_P(IsLossJustified, OutageEvidenceTest, testing::Bool());

}  // namespace
}  // namespace suvi
