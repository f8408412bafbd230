// What other commands do while the collector is stopped counts from the times in the action log.
#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

// The parameter tells whether the outage lasts for hold_timeout, and so justifies the loss.
class LoggedOutageTest : public testing::TestWithParam<bool> {
 protected:
  // Leaves tor-0-0 one uplink.
  void SetUp() override {
    run.topology.settings.hold_timeout = 100 * kPeriod;
    run.Start();
    run.Inject("cut", "tor-0-0:agg-0-1");
    run.Advance(30);
  }
  static int GetOutagePeriods() { return GetParam() ? 120 : 80; }
  void LosePacket() {
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
  }
  void ExpectOutcome() {
    run.SkipPolls(200);
    run.Advance(15);
    const Verdicts verdicts = run.Finish().verdicts;
    for (const Promise promise : {Promise::kOrder, Promise::kAccounting}) {
      EXPECT_EQ(verdicts[promise].outcome, GetParam() ? Outcome::kPass : Outcome::kFail);
    }
  }
  void ChangeTopology() {
    run.StopWatchingWires();
    run.RecordSwitches(run.topology.settings.hold_timeout);
  }

  ScriptedRun run;
};

TEST_P(LoggedOutageTest, Drain) {
  run.SetDrain(true, "agg-0-0");
  LosePacket();
  run.SkipPolls(GetOutagePeriods());
  run.SetDrain(false, "agg-0-0");
  ExpectOutcome();
}

TEST_P(LoggedOutageTest, LeaseOfAKilledCommand) {
  run.Log({.kind = ChangeKind::kRenewal, .lease_end = run.now() + GetOutagePeriods() * kPeriod});
  run.Log({.kind = ChangeKind::kLease, .target = run.GetLabel("agg-0-0")});
  LosePacket();
  ExpectOutcome();
}

TEST_P(LoggedOutageTest, CutAfterATopologyChange) {
  ChangeTopology();
  run.InjectByCommand("cut", "tor-0-0:agg-0-0");
  LosePacket();
  run.SkipPolls(GetOutagePeriods());
  run.InjectByCommand("heal", "tor-0-0:agg-0-0");
  ExpectOutcome();
}

TEST_P(LoggedOutageTest, PauseAfterATopologyChange) {
  ChangeTopology();
  run.Log({.action = FaultAction::kPause, .target = run.GetLabel("agg-0-0")});
  LosePacket();
  run.SkipPolls(GetOutagePeriods());
  run.Log({.action = FaultAction::kResume, .target = run.GetLabel("agg-0-0")});
  ExpectOutcome();
}

TEST_P(LoggedOutageTest, CutUntilALinkIsAdded) {
  run.InjectByCommand("cut", "tor-0-0:agg-0-0");
  LosePacket();
  run.SkipPolls(GetOutagePeriods());
  run.Log({.kind = ChangeKind::kTopologyStored, .value = 1});
  for (const auto& [name, new_neighbor, plane] :
       {std::tuple("tor-0-0", "tor-1-0", "agg-0-0"), {"tor-1-0", "tor-0-0", "agg-1-0"}}) {
    run.Log({.kind = ChangeKind::kPorts,
             .target = run.GetLabel(name),
             .value = 1,
             .neighbors = {run.GetLabel(new_neighbor), run.GetLabel(plane)}});
  }
  ExpectOutcome();
}

TEST_P(LoggedOutageTest, CommandIsKilledAfterItsFirstEntry) {
  if (GetParam()) {
    run.InjectByCommand("cut", "tor-0-0:agg-0-0", "", {}, /*is_finished=*/false);
  } else {
    run.Log({.action = FaultAction::kCut,
             .target = run.GetLabel("tor-0-0"),
             .peer = run.GetLabel("agg-0-0")},
            {}, /*is_finished=*/false);
  }
  LosePacket();
  ExpectOutcome();
}

TEST_P(LoggedOutageTest, CutOfAKilledCommandIsRepaired) {
  run.InjectByCommand("cut", "tor-0-0:agg-0-0", "", {}, /*is_finished=*/false);
  LosePacket();
  run.Advance(GetOutagePeriods());
  run.InjectByCommand("heal", "tor-0-0:agg-0-0");
  ExpectOutcome();
}

TEST_P(LoggedOutageTest, LaterCutDoesNotCountFromAKilledCommandThatChangedNothing) {
  run.Log({.action = FaultAction::kCut,
           .target = run.GetLabel("tor-0-0"),
           .peer = run.GetLabel("agg-0-0")},
          {}, /*is_finished=*/false);
  run.Advance(50);
  run.InjectByCommand("cut", "tor-0-0:agg-0-0");
  LosePacket();
  run.Advance(GetOutagePeriods());
  run.InjectByCommand("heal", "tor-0-0:agg-0-0");
  ExpectOutcome();
}

INSTANTIATE_TEST_SUITE_P(IsLossJustified, LoggedOutageTest, testing::Bool());

}  // namespace
}  // namespace suvi
