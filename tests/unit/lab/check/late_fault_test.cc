// A fault explains no loss that preceded it, even if it lasts until the end of the run.
#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

class LateFaultTest : public testing::Test {
 protected:
  LateFaultTest() {
    run.Start();
    run.AddCompletedFlow(kInterPodFlow);
  }

  void ExpectOutcome(Outcome expected) {
    const Verdicts verdicts = run.Finish().verdicts;
    for (const Promise promise : {Promise::kOrder, Promise::kAccounting}) {
      EXPECT_THAT(verdicts[promise], testing::Field(&Verdict::outcome, expected))
          << GetName(promise);
    }
  }

  ScriptedRun run;
};

TEST_F(LateFaultTest, DeadSourceExemptsNoPacketThatItGaveUp) {
  run.Inject("restart", "tor-0-0");
  run.LosePacket(0, LossReason::kIngressCrash);
  run.Inject("kill", "tor-0-0");
  run.Advance(10);
  ExpectOutcome(Outcome::kFail);
}

TEST_F(LateFaultTest, DeadSourceExemptsThePacketsThatItHolds) {
  run.LosePacket(0, LossReason::kIngressCrash);
  run.GetCounters("tor-0-0").unconfirmed = {};
  run.Inject("kill", "tor-0-0");
  run.Advance(10);
  ExpectOutcome(Outcome::kPass);
}

TEST(SourceDowntimeTest, ExemptsALossOnlyInTheResultOfAnEarlierRelease) {
  for (const bool is_current : {false, true}) {
    ScriptedRun run;
    run.info.keeps_packets_after_downtime = is_current;
    run.Start();
    run.AddCompletedFlow(kInterPodFlow);
    run.Inject("pause", "tor-0-0");
    run.Advance(600);
    run.Inject("resume", "tor-0-0");
    run.LosePacket(0, LossReason::kHoldTimeout);
    EXPECT_EQ(run.Finish().HasBrokenPromise(), is_current);
  }
}

TEST(SourceDowntimeTest, HostMayAbandonAFlowThatHasLostNothingOnlyInALongOne) {
  for (const int period_count : {400, 600}) {
    ScriptedRun run;
    run.info.keeps_packets_after_downtime = true;
    run.Start();
    SenderRecord& record = run.records.senders[run.AddCompletedFlow(kInterPodFlow)];
    record.state = FlowState::kIncomplete;
    record.finish = kNoTime;
    run.Inject("pause", "tor-0-0");
    run.Advance(period_count);
    run.Inject("resume", "tor-0-0");
    EXPECT_EQ(run.Finish().HasBrokenPromise(), period_count == 400);
  }
}

TEST_F(LateFaultTest, DeadDestinationHasNotLostItsState) {
  run.LosePacket(0, LossReason::kEgressRestart);
  run.Inject("kill", "tor-1-0");
  run.Advance(10);
  ExpectOutcome(Outcome::kFail);
}

TEST_F(LateFaultTest, ShortPauseAtTheEndIsNoLongOutage) {
  run.Inject("pause", "tor-1-0");
  run.LosePacket(0, LossReason::kHoldTimeout);
  run.Advance(400);
  ExpectOutcome(Outcome::kFail);
}

TEST_F(LateFaultTest, LongPauseAtTheEndIsALongOutage) {
  run.Inject("pause", "tor-1-0");
  run.Advance(500);
  run.LosePacket(0, LossReason::kHoldTimeout);
  ExpectOutcome(Outcome::kPass);
}

TEST_F(LateFaultTest, LongOutageExemptsNoLossThatWasKnownBefore) {
  run.LosePacket(0, LossReason::kHoldTimeout);
  run.records.loss_notice_times[0] = 100 * kPeriod;
  run.Advance(101);
  run.Inject("pause", "tor-1-0");
  run.Advance(600);
  ExpectOutcome(Outcome::kFail);
}

TEST_F(LateFaultTest, WipeExemptsNoLossThatWasKnownBefore) {
  run.LosePacket(0, LossReason::kIngressCrash);
  run.records.loss_notice_times[0] = 100 * kPeriod;
  run.Advance(101);
  run.Inject("wipe", "tor-0-0");
  ExpectOutcome(Outcome::kFail);
}

TEST_F(LateFaultTest, OutageExplainsOnlyRacksThatWereSentTo) {
  run.Inject("kill", "tor-1-1");
  run.Advance(600);
  run.LosePacket(0, LossReason::kHoldTimeout);
  Evidence evidence = run.Finish().evidence;
  evidence.hosts.notified_racks = {{run.GetId("tor-1-0")}, {run.GetId("tor-1-1")}};
  EXPECT_THAT(JudgeAccounting(evidence), FailsWith("hold_timeout"));
  evidence.hosts.notified_racks = {{run.GetId("tor-1-1")}};
  EXPECT_THAT(JudgeAccounting(evidence), Passes());
  EXPECT_THAT(JudgeOrder(evidence), FailsWith("lost 1"));
}

}  // namespace
}  // namespace suvi
