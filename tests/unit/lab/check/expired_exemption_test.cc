// A fault exempts no loss outside the interval for which there is evidence of it.
#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

// The parameter tells whether the fault justifies the loss. hold_timeout is 500 periods.
class ExpiredExemptionTest : public testing::TestWithParam<bool> {
 protected:
  void LosePacket(LossReason reason) {
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), reason);
  }
  void ReportProcessFault(FaultAction action, Duration time, std::string_view name = "tor-0-0") {
    process_faults.push_back({{time, action, run.GetId(name)}, time, time});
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

TEST_P(ExpiredExemptionTest, WipeBeforeTheStart) {
  run.Start();
  run.Advance(100);
  const Duration time = (GetParam() ? 100 : -700) * kPeriod;
  ReportProcessFault(FaultAction::kWipe, time);
  run.GetCounters("tor-0-0").events.Append(
      {ScriptedRun::kStartTime + time, {}, 0, EventKind::kStarted});
  LosePacket(LossReason::kIngressCrash);
  run.Advance(100);
  ExpectOutcome();
}

TEST_P(ExpiredExemptionTest, WipeBeforeTheStartExplainsOnlyThePortFailuresOfItsTime) {
  run.Start();
  ReportProcessFault(FaultAction::kWipe, -700 * kPeriod);
  run.GetCounters("tor-0-0").events.Append({run.now() - 700 * kPeriod, {}, 0, EventKind::kStarted});
  run.records.port_failures.push_back({(GetParam() ? -700 : 10) * kPeriod, kInterPodFlow.source});
  run.AddCompletedFlow(kInterPodFlow);
  run.Advance(100);
  EXPECT_EQ(run.Finish(process_faults).HasBrokenPromise(), !GetParam());
}

TEST(InputLossTest, WipeBeforeTheStartExemptsNoLaterInputLoss) {
  ScriptedRun run;
  run.Start();
  const Duration time = -700 * kPeriod;
  const std::vector<FaultRecord> faults = {
      {{time, FaultAction::kWipe, run.GetId("tor-0-0")}, time, time}};
  run.GetCounters("tor-0-0").events.Append({run.now() + time, {}, 0, EventKind::kStarted});
  run.AddCompletedFlow(kInterPodFlow);
  run.Advance(100);
  run.GetCounters("tor-0-0").refused[RefusalReason::kInputLost].Add();
  run.Advance(100);
  EXPECT_THAT(run.Finish(faults).verdicts[Promise::kAccounting], FailsWith("input_lost"));
}

TEST_P(ExpiredExemptionTest, WipeExplainsOnlyTheCountsOfItsStart) {
  for (const bool is_input : {true, false}) {
    ScriptedRun script;
    script.Start();
    SwitchCounters& counters = script.GetCounters("tor-0-0");
    const auto add_count = [&] {
      if (is_input) return counters.refused[RefusalReason::kInputLost].Add();
      script.AddCompletedFlow(kInterPodFlow);
      counters.confirmed.Add(-1);
      counters.unconfirmed[LossReason::kIngressCrash].Add();
    };
    script.AddCompletedFlow(kInterPodFlow);
    script.Inject("wipe", "tor-0-0");
    add_count();
    script.Advance(300);
    if (GetParam()) script.Inject("wipe", "tor-0-0");
    add_count();
    script.Advance(100);
    EXPECT_EQ(script.Finish().HasBrokenPromise(), !GetParam());
  }
}

// The packets arrive, so only the counter shows that the ToR gave them up.
TEST_P(ExpiredExemptionTest, EarlyFaultExplainsNoLateCount) {
  for (const LossReason reason : {LossReason::kHoldTimeout, LossReason::kEgressRestart}) {
    ScriptedRun script;
    script.Start();
    const auto add_count = [&] {
      script.AddCompletedFlow(kInterPodFlow);
      script.Offer("tor-0-0", "tor-1-0", 1);
      script.GetCounters("tor-0-0").confirmed.Add(-1);
      script.GetCounters("tor-0-0").unconfirmed[reason].Add();
    };
    script.Inject("kill", "tor-1-0");
    script.Advance(520);
    script.Inject("wipe", "tor-1-0");
    add_count();
    // The source counts nothing while it is paused.
    if (GetParam()) script.Stall("tor-0-0", 400);
    script.Advance(1200);
    add_count();
    script.Advance(10);
    EXPECT_EQ(script.Finish().HasBrokenPromise(), !GetParam());
  }
}

TEST_P(ExpiredExemptionTest, PauseThatEndedBeforeTheStart) {
  run.GetService("tor-0-0").last_time.Set(run.now() - 800 * kPeriod);
  run.Stall("tor-0-0", 1);
  run.Start({.initial_faults = {{.action = FaultAction::kPause, .target = run.GetId("tor-0-0")}}});
  ReportProcessFault(FaultAction::kResume, (GetParam() ? -1 : -750) * kPeriod);
  LosePacket(LossReason::kHoldTimeout);
  run.Advance(100);
  ExpectOutcome();
}

TEST_P(ExpiredExemptionTest, PartitionThatEndedBeforeTheStart) {
  run.Start();
  for (const char* link : {"tor-0-0:agg-0-0", "tor-0-0:agg-0-1"}) {
    run.InjectByCommand("cut", link, "", 800 * kPeriod);
  }
  run.InjectByCommand("heal", "tor-0-0:agg-0-0", "", (GetParam() ? 1 : 750) * kPeriod);
  LosePacket(LossReason::kHoldTimeout);
  run.Advance(100);
  ExpectOutcome();
}

TEST_P(ExpiredExemptionTest, OnlyTorsHaveOutagesAfterATopologyChange) {
  run.Start();
  run.StopWatchingWires();
  run.Advance(10);
  run.Inject("kill", "agg-0-0");
  run.Inject("kill", GetParam() ? "tor-1-0" : "agg-0-1");
  LosePacket(LossReason::kHoldTimeout);
  run.Advance(600);
  ExpectOutcome();
}

TEST_P(ExpiredExemptionTest, CrashIsBackdatedOnlyByAnObservedSleep) {
  run.topology.settings.max_probe_period = 100 * kPeriod;
  run.Start();
  run.Advance(200);
  if (GetParam()) run.GetService("tor-1-0").due_time.Set(run.now() + 100 * kPeriod);
  run.Stall("tor-1-0", 450);
  LosePacket(LossReason::kHoldTimeout);
  ReportProcessFault(FaultAction::kKill, 200 * kPeriod, "tor-1-0");
  run.Advance(450);
  run.GetCounters("tor-1-0").events.Append({run.now(), {}, 0, EventKind::kStarted});
  run.Advance(100);
  ExpectOutcome();
}

TEST_P(ExpiredExemptionTest, LongPartitionAfterATopologyChangeExemptsItsLosses) {
  run.Start();
  run.StopWatchingWires();
  run.RecordSwitches(500 * kPeriod);
  run.Advance(10);
  for (const char* link : {"tor-0-0:agg-0-0", "tor-0-0:agg-0-1"}) run.Inject("cut", link);
  run.RecordSwitches(500 * kPeriod);
  LosePacket(LossReason::kHoldTimeout);
  run.Advance(GetParam() ? 520 : 480);
  run.InjectByCommand("heal", "tor-0-0:agg-0-0");
  run.RecordSwitches(500 * kPeriod);
  run.Advance(100);
  ExpectOutcome();
}

TEST_P(ExpiredExemptionTest, PartitionAfterATopologyChangeCanLastUntilTheEnd) {
  run.Start();
  run.StopWatchingWires();
  run.RecordSwitches(500 * kPeriod);
  run.Advance(10);
  for (const char* link : {"tor-0-0:agg-0-0", "tor-0-0:agg-0-1"}) run.Inject("cut", link);
  run.RecordSwitches(500 * kPeriod);
  LosePacket(LossReason::kHoldTimeout);
  run.Advance(GetParam() ? 600 : 400);
  ExpectOutcome();
}

TEST_P(ExpiredExemptionTest, RemovedSwitchIsAnOutageOnlyWithoutAnotherPath) {
  run.Start();
  run.StopWatchingWires();
  run.SetDrain(GetParam(), "spine-1-0");
  run.RecordSwitches(500 * kPeriod, {"spine-0-0"});
  LosePacket(LossReason::kHoldTimeout);
  run.Advance(600);
  ExpectOutcome();
}

TEST_P(ExpiredExemptionTest, OutageIsJudgedByTheHoldTimeoutOfItsTime) {
  const auto lower_hold_timeout = [&] {
    run.StopWatchingWires();
    run.RecordSwitches(100 * kPeriod);
  };
  run.Start();
  if (GetParam()) lower_hold_timeout();
  run.Advance(10);
  run.Inject("pause", "tor-1-0");
  LosePacket(LossReason::kHoldTimeout);
  run.Advance(150);
  run.Inject("resume", "tor-1-0");
  run.Advance(100);
  lower_hold_timeout();
  ExpectOutcome();
}

TEST_P(ExpiredExemptionTest, RaisedHoldTimeoutNeedsALongerOutage) {
  run.Start();
  run.StopWatchingWires();
  run.RecordSwitches(700 * kPeriod);
  run.Advance(10);
  run.Inject("pause", "tor-1-0");
  LosePacket(LossReason::kHoldTimeout);
  run.Advance(GetParam() ? 720 : 600);
  run.Inject("resume", "tor-1-0");
  ExpectOutcome();
}

INSTANTIATE_TEST_SUITE_P(IsLossJustified, ExpiredExemptionTest, testing::Bool());

}  // namespace
}  // namespace suvi
