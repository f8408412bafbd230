// A fault excuses no loss outside the interval for which there is evidence of it.
#include <gtest/gtest-spi.h>

#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

// The parameter tells whether the fault justifies the loss. hold_timeout is 500 periods.
class ExpiredExcuseTest : public testing::TestWithParam<bool> {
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

TEST_P(ExpiredExcuseTest, WipeBeforeTheStart) {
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

TEST_P(ExpiredExcuseTest, WipeBeforeTheStartExplainsOnlyThePortFailuresOfItsTime) {
  run.Start();
  ReportProcessFault(FaultAction::kWipe, -700 * kPeriod);
  run.GetCounters("tor-0-0").events.Append({run.now() - 700 * kPeriod, {}, 0, EventKind::kStarted});
  run.records.port_failures.push_back({(GetParam() ? -700 : 10) * kPeriod, kInterPodFlow.source});
  run.AddCompletedFlow(kInterPodFlow);
  run.Advance(100);
  EXPECT_EQ(run.Finish(process_faults).HasBrokenPromise(), !GetParam());
}

TEST(KnownIssueTest, WipeBeforeTheStartExcusesNoLaterInputLoss) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run.Finish(faults).HasBrokenPromise()), "HasBrokenPromise");
}

TEST_P(ExpiredExcuseTest, PauseThatEndedBeforeTheStart) {
  run.GetService("tor-0-0").last_time.Set(run.now() - 800 * kPeriod);
  run.Stall("tor-0-0", 1);
  run.Start({.initial_faults = {{.action = FaultAction::kPause, .target = run.GetId("tor-0-0")}}});
  ReportProcessFault(FaultAction::kResume, (GetParam() ? -1 : -750) * kPeriod);
  LosePacket(LossReason::kHoldTimeout);
  run.Advance(100);
  ExpectOutcome();
}

TEST_P(ExpiredExcuseTest, PartitionThatEndedBeforeTheStart) {
  run.Start();
  for (const char* link : {"tor-0-0:agg-0-0", "tor-0-0:agg-0-1"}) run.ApplySilently("cut", link);
  run.PollBeforeStart(800 * kPeriod);
  run.ApplySilently("heal", "tor-0-0:agg-0-0");
  run.PollBeforeStart((GetParam() ? 1 : 750) * kPeriod);
  LosePacket(LossReason::kHoldTimeout);
  run.Advance(100);
  ExpectOutcome();
}

TEST_P(ExpiredExcuseTest, OnlyTorsHaveOutagesAfterATopologyChange) {
  run.Start();
  run.StopWatchingWires();
  run.Advance(10);
  run.Inject("kill", "agg-0-0");
  run.Inject("kill", GetParam() ? "tor-1-0" : "agg-0-1");
  LosePacket(LossReason::kHoldTimeout);
  run.Advance(600);
  ExpectOutcome();
}

TEST_P(ExpiredExcuseTest, CrashIsBackdatedOnlyByAnObservedSleep) {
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

INSTANTIATE_TEST_SUITE_P(IsLossJustified, ExpiredExcuseTest, testing::Bool());

TEST(KnownIssueTest, LongPartitionAfterATopologyChangeExcusesItsLosses) {
  ScriptedRun run;
  run.Start();
  run.StopWatchingWires();
  run.Advance(10);
  for (const char* link : {"tor-0-0:agg-0-0", "tor-0-0:agg-0-1"}) run.Inject("cut", link);
  run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
  run.Advance(600);
  const bool has_broken_promise = run.Finish().HasBrokenPromise();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_broken_promise), "has_broken_promise");
}

}  // namespace
}  // namespace suvi
