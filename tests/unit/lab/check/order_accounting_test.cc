#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

class DeliveryTest : public testing::Test {
 protected:
  DeliveryTest() {
    run.Start();
    run.AddCompletedFlow(kInterPodFlow);
  }

  Verdict Judge(Promise promise) { return run.Finish().verdicts[promise]; }

  ScriptedRun run;
};

TEST(VerdictsTest, EmptyRunExercisesNothing) {
  ScriptedRun run;
  run.Start();
  run.Advance(300);
  EXPECT_THAT(run.Finish().verdicts.verdicts, testing::Each(IsNotExercised()));
}

TEST(VerdictsTest, CountersOfEarlierRunsAreIgnored) {
  ScriptedRun run;
  run.GetCounters("tor-0-0").accepted.Add(7);
  run.GetCounters("tor-0-0").dropped[LossReason::kNoSuchHost].Add(7);
  run.GetCounters("agg-0-0").discarded[DiscardReason::kNoNextHop].Add(3);
  run.Send({"tor-0-0", "agg-0-0"}, "tor-0-0", "tor-1-0");
  run.Start();
  run.AddCompletedFlow(kInterPodFlow);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kOrder], Passes());
  EXPECT_THAT(verdicts[Promise::kAccounting], Passes());
}

TEST_F(DeliveryTest, OrderFailsOnReorderedPacket) {
  run.records.receivers[0].reordered_packets = 1;
  EXPECT_THAT(Judge(Promise::kOrder), FailsWith("1 reordered"));
}

TEST_F(DeliveryTest, OrderFailsOnDuplicatedPacket) {
  run.records.receivers[0].duplicated_packets = 1;
  EXPECT_THAT(Judge(Promise::kOrder), FailsWith("1 duplicated"));
}

TEST_F(DeliveryTest, OrderFailsOnCorruptedPacket) {
  run.records.receivers[0].corrupted_packets = 1;
  EXPECT_THAT(Judge(Promise::kOrder), FailsWith("1 corrupted"));
}

TEST_F(DeliveryTest, WipeExemptsLostInputOnlyInItsRack) {
  run.Inject("wipe", "tor-0-0");
  run.GetCounters("tor-0-0").refused[RefusalReason::kInputLost].Add();
  run.GetCounters("tor-1-0").refused[RefusalReason::kInputLost].Add();
  const Verdict verdict = Judge(Promise::kAccounting);
  EXPECT_THAT(verdict, FailsWith("tor-1-0 counts input_lost"));
  EXPECT_EQ(verdict.violations.count, 1);
}

TEST_F(DeliveryTest, SpineCrashExemptsNoLoss) {
  run.Inject("kill", "spine-0-0");
  run.Advance(600);
  run.LosePacket(0, LossReason::kHoldTimeout);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kOrder], FailsWith("lost 1 packets"));
  EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("hold_timeout"));
}

TEST_F(DeliveryTest, WipeOfOwnTorExemptsCountedLoss) {
  run.Inject("wipe", "tor-1-0");
  run.LosePacket(0, LossReason::kEgressRestart);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kOrder], Passes());
  EXPECT_THAT(verdicts[Promise::kAccounting], Passes());
}

TEST_F(DeliveryTest, CrashOfAnotherTorExemptsNoLoss) {
  run.Inject("kill", "tor-1-1");
  run.LosePacket(0, LossReason::kIngressCrash);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kOrder], FailsWith("lost 1"));
  EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("ingress_crash"));
}

TEST(VerdictsTest, RestartWithStateExemptsNoAcceptedPacket) {
  for (const auto& [tor, reason] : {std::pair("tor-0-0", LossReason::kIngressCrash),
                                    std::pair("tor-1-0", LossReason::kEgressRestart)}) {
    ScriptedRun run;
    run.Start();
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), reason);
    run.Inject("kill", tor);
    run.Advance(20);
    run.Inject("restart", tor);
    const Verdicts verdicts = run.Finish().verdicts;
    EXPECT_THAT(verdicts[Promise::kOrder], FailsWith("lost 1"));
    EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("which no fault explains"));
  }
}

TEST_F(DeliveryTest, RestartWithStateExemptsNoUnreadFrame) {
  run.Inject("restart", "tor-0-0");
  run.LosePacket(0, LossReason::kIngressCrash);
  run.MarkLossUnread("tor-0-0");
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kOrder], FailsWith("only 0 are counted"));
  EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("never accepted 1 packets"));
}

TEST_F(DeliveryTest, RestartExplainsNoFailureOfAHeldPort) {
  run.Inject("restart", "tor-0-0");
  run.records.port_failures.push_back({.was_held = true});
  EXPECT_THAT(run.Finish().verdicts[Promise::kAccounting], FailsWith("the port of host 0 failed"));
}

TEST_F(DeliveryTest, RestartWithoutHoldersExemptsUnreadFrames) {
  run.records.port_failures.push_back({.was_held = false});
  run.Inject("restart", "tor-0-0");
  run.LosePacket(0, LossReason::kIngressCrash);
  run.MarkLossUnread("tor-0-0");
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kOrder], Passes());
  EXPECT_THAT(verdicts[Promise::kAccounting], Passes());
}

TEST_F(DeliveryTest, LaterWipeExemptsNoLossOfARestartWithState) {
  run.LosePacket(0, LossReason::kIngressCrash);
  run.records.gaps.push_back({0, 5, 1, Duration::zero(), 10 * kPeriod});
  run.Inject("restart", "tor-0-0");
  run.Advance(200);
  run.Inject("wipe", "tor-0-0");
  EXPECT_THAT(Judge(Promise::kOrder), FailsWith("only 0 are counted"));
}

TEST_F(DeliveryTest, RestartWithStateExemptsNoMiscountedDelivery) {
  run.Inject("restart", "tor-1-0");
  run.GetCounters("tor-1-0").delivered.Add();
  EXPECT_THAT(Judge(Promise::kAccounting), FailsWith("the ToRs delivered"));
}

TEST(VerdictsTest, UnannouncedRestartExemptsNoLossWhateverTheSwitchReports) {
  for (const uint32_t subject : {0, 1, 2}) {
    ScriptedRun run;
    run.Start();
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kEgressRestart);
    run.Advance(1);
    run.GetCounters("tor-1-0").events.Append({run.now(), {}, subject, EventKind::kStarted});
    run.Advance(1);
    EXPECT_EQ(run.Finish().verdicts[Promise::kOrder].outcome, Outcome::kFail);
  }
}

TEST_F(DeliveryTest, CrashExemptsNoLossOfMuchLaterFlow) {
  run.Inject("wipe", "tor-1-0");
  run.Advance(200);
  run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kEgressRestart);
  EXPECT_THAT(Judge(Promise::kOrder), FailsWith("lost 1"));
}

TEST(VerdictsTest, OnlyDelayedNewsExemptsAPacketSentLongAfterItsDestinationDied) {
  for (const std::string_view delayed_rack : {"tor-0-0", "tor-0-1"}) {
    ScriptedRun run;
    run.Start();
    run.Inject("kill", "tor-1-0");
    run.Advance(60);
    run.RecordRoundTrip(delayed_rack, "agg-0-0", 15 * kPeriod);
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kEgressRestart);
    run.Advance(280);
    run.Inject("wipe", "tor-1-0");
    EXPECT_EQ(run.Finish().verdicts[Promise::kOrder].outcome,
              delayed_rack == "tor-0-0" ? Outcome::kPass : Outcome::kFail);
  }
}

TEST(VerdictsTest, MuchLaterCrashExemptsOnlyPacketsThatWereStillHeld) {
  for (const auto& [reason, expected] :
       {std::pair(LossReason::kIngressCrash, Outcome::kPass),
        std::pair(LossReason::kHoldTimeout, Outcome::kFail),
        std::pair(LossReason::kHostDisconnected, Outcome::kFail)}) {
    ScriptedRun run;
    run.Start();
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), reason);
    run.Advance(1500);
    run.Inject("wipe", "tor-0-0");
    EXPECT_EQ(run.Finish().verdicts[Promise::kOrder].outcome, expected);
  }
}

TEST_F(DeliveryTest, CrashOfARackWithoutTrafficExplainsNoReason) {
  run.Inject("wipe", "tor-1-1");
  run.LosePacket(0, LossReason::kEgressRestart);
  EXPECT_THAT(Judge(Promise::kAccounting), FailsWith("egress_restart"));
}

TEST_F(DeliveryTest, CrashOfAnotherTorExplainsNoUnreadFrame) {
  run.Inject("wipe", "tor-1-1");
  ++run.records.hosts[0].sent_packets;
  EXPECT_THAT(Judge(Promise::kAccounting), FailsWith("tor-0-0 never accepted 1 packets"));
}

TEST_F(DeliveryTest, WipeExplainsNoHoldTimeout) {
  run.Inject("wipe", "tor-1-0");
  run.LosePacket(0, LossReason::kHoldTimeout);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kOrder], FailsWith("only 0 are counted"));
  EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("hold_timeout"));
}

TEST_F(DeliveryTest, CrashExemptsNoMorePacketsThanItsReasonCounts) {
  run.Inject("wipe", "tor-1-0");
  run.LosePacket(0, LossReason::kEgressRestart);
  --run.records.receivers[0].received_packets;
  EXPECT_THAT(Judge(Promise::kOrder), FailsWith("lost 2 packets around ToR crashes, but only 1"));
}

TEST(VerdictsTest, CrashExemptsOnlyTheGapsOfALongFlowThatItOverlaps) {
  // The ToR restarts at 100 periods, and is back 50 later.
  for (const auto& [previous_send, resume_time, expected] :
       {std::tuple(90, 99, Outcome::kFail), std::tuple(90, 101, Outcome::kPass),
        std::tuple(150, 160, Outcome::kPass), std::tuple(151, 160, Outcome::kFail)}) {
    ScriptedRun run;
    run.Start();
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kEgressRestart);
    run.records.senders[0].last_send = 300 * kPeriod;
    run.records.gaps.push_back({0, 5, 1, previous_send * kPeriod, resume_time * kPeriod});
    run.Advance(100);
    run.Inject("wipe", "tor-1-0");
    run.Advance(200);
    EXPECT_EQ(run.Finish().verdicts[Promise::kOrder].outcome, expected) << previous_send;
  }
}

TEST_F(DeliveryTest, MuchLaterCrashExemptsNoUncountedLoss) {
  --run.records.receivers[0].received_packets;
  run.Advance(1500);
  run.Inject("wipe", "tor-0-0");
  EXPECT_THAT(Judge(Promise::kOrder), FailsWith("lost 1"));
}

TEST(VerdictsTest, TorPauseExemptsLossOnlyFromHoldTimeoutOn) {
  for (const auto& [pause_periods, expected] :
       {std::pair(499, Outcome::kFail), std::pair(500, Outcome::kPass)}) {
    ScriptedRun run;
    run.Start();
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
    run.Inject("pause", "tor-1-0");
    run.Advance(pause_periods);
    run.Inject("resume", "tor-1-0");
    const Verdicts verdicts = run.Finish().verdicts;
    EXPECT_EQ(verdicts[Promise::kOrder].outcome, expected);
    EXPECT_EQ(verdicts[Promise::kAccounting].outcome, expected);
  }
}

TEST_F(DeliveryTest, AccountingFailsOnUncountedLoss) {
  --run.records.hosts[kInterPodFlow.destination].received_packets;
  --run.records.receivers[0].received_packets;
  EXPECT_THAT(Judge(Promise::kAccounting), FailsWith("hosts received only 9"));
}

TEST_F(DeliveryTest, AccountingFailsOnFrameThatWasNeverAccepted) {
  ++run.records.hosts[0].sent_packets;
  EXPECT_THAT(Judge(Promise::kAccounting), FailsWith("hosts sent 11"));
}

TEST_F(DeliveryTest, AccountingFailsOnPacketLeftInCustody) {
  ++run.records.hosts[0].sent_packets;
  run.GetCounters("tor-0-0").accepted.Add();
  EXPECT_THAT(Judge(Promise::kAccounting),
              FailsWith("1 packets are still in custody after draining, at tor-0-0"));
}

TEST_F(DeliveryTest, CustodyOfDeadTorCountsAsUnconfirmed) {
  ++run.records.hosts[0].sent_packets;
  run.GetCounters("tor-0-0").accepted.Add();
  run.Inject("kill", "tor-0-0");
  const RunResult result = run.Finish();
  EXPECT_THAT(result.verdicts[Promise::kAccounting], Passes());
  EXPECT_EQ(result.evidence.fabric.totals.unconfirmed[LossReason::kIngressCrash].Get(), 1);
}

TEST_F(DeliveryTest, AccountingFailsOnMissingNextHopWithoutFault) {
  run.GetCounters("agg-0-0").discarded[DiscardReason::kNoNextHop].Add();
  EXPECT_THAT(Judge(Promise::kAccounting), FailsWith("for lack of a next hop"));
}

TEST_F(DeliveryTest, FaultWithoutEffectAndUnsentProbesExemptNoDiscardedCopy) {
  run.Inject("heal", "agg-0-0:spine-0-0");
  run.Inject("resume", "spine-0-0");
  run.SkipProbes("spine-0-0", 30);
  run.Advance(40, [&] { run.Send({"tor-0-0", "agg-0-0"}, "spine-0-0", "tor-1-0"); });
  run.GetCounters("agg-0-0").discarded[DiscardReason::kNoNextHop].Add();
  EXPECT_THAT(Judge(Promise::kAccounting), FailsWith("for lack of a next hop"));
}

TEST(VerdictsTest, OnlyAStallOfOverFivePeriodsOnTheWiresExemptsDiscardedCopies) {
  for (const auto& [period_count, expected] :
       {std::pair(0, Outcome::kFail), std::pair(5, Outcome::kFail), std::pair(6, Outcome::kPass)}) {
    ScriptedRun run;
    run.Start();
    run.AddCompletedFlow(kInterPodFlow);
    run.Stall("spine-0-0", period_count);
    run.Advance(20);
    run.GetCounters("agg-0-0").discarded[DiscardReason::kNoNextHop].Add();
    // What the switches say of themselves is no evidence.
    run.GetCounters("agg-0-0").links[0].down_count.Add();
    run.GetCounters("spine-0-0").events.Append({run.now(), 9 * kPeriod, 0, EventKind::kStall});
    const RunResult result = run.Finish();
    EXPECT_EQ(result.verdicts[Promise::kAccounting].outcome, expected);
    EXPECT_EQ(result.evidence.fabric.unplanned_pauses.size(), expected == Outcome::kPass ? 1 : 0);
  }
}

TEST_F(DeliveryTest, UnplannedPauseExemptsNoLoss) {
  run.Stall("tor-1-0", 600);
  run.Advance(610);
  run.LosePacket(0, LossReason::kHoldTimeout);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kOrder], FailsWith("lost 1"));
  EXPECT_THAT(verdicts[Promise::kAccounting], FailsWith("hold_timeout"));
}

TEST_F(DeliveryTest, PlannedPauseIsNoUnplannedOne) {
  run.Inject("pause", "spine-0-0");
  run.Stall("spine-0-0", 20);
  run.Advance(20);
  run.Inject("resume", "spine-0-0");
  run.GetCounters("spine-0-0").events.Append({run.now(), 20 * kPeriod, 0, EventKind::kStall});
  const FabricEvidence fabric = run.Finish().evidence.fabric;
  EXPECT_TRUE(fabric.unplanned_pauses.empty());
  EXPECT_EQ(fabric.totals.late_time_ns, 0);
}

TEST_F(DeliveryTest, AccountingFailsOnCopySentToVisitedSwitch) {
  run.Send({"tor-0-0", "agg-0-0", "tor-0-1"}, "agg-0-0", "tor-1-0");
  EXPECT_THAT(Judge(Promise::kAccounting), FailsWith("a switch that it has visited"));
}

TEST_F(DeliveryTest, AccountingFailsOnCopyThatLeavesSwitchTwiceWithValidHeader) {
  for (int pass = 0; pass < 2; ++pass) {
    run.Send({"tor-0-0", "agg-0-0"}, "spine-0-0", "tor-1-0", 100,
             [](HeaderSample& sample) { sample.sequence = 5; });
    run.Advance(1);
  }
  EXPECT_THAT(Judge(Promise::kAccounting), FailsWith("leaves this switch a second time"));
}

TEST_F(DeliveryTest, RetransmissionIsNoLoop) {
  for (uint32_t timestamp : {1, 2}) {
    run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0", 100, [&](HeaderSample& sample) {
      sample.sequence = 5;
      sample.transmit_timestamp = timestamp;
    });
  }
  EXPECT_THAT(Judge(Promise::kAccounting), Passes());
}

}  // namespace
}  // namespace suvi
