// One event hides no violation that it cannot have caused.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

TEST(HiddenViolationTest, SendsToAHopBehindUnplannedPausesAreJudged) {
  for (const int period_count : {10, 15}) {
    ScriptedRun run;
    run.Start();
    run.Stall("spine-0-0", 40);
    run.Stall("tor-0-1", 40);
    const auto send_packet = [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); };
    run.Advance(period_count, send_packet);
    run.Advance(40 - period_count);
    run.Advance(20, send_packet);
    EXPECT_EQ(run.Finish().verdicts[Promise::kFailover].outcome,
              period_count == 10 ? Outcome::kPass : Outcome::kFail);
  }
}

TEST(HiddenViolationTest, SendsToAHopBehindRemotePausesFromTheStartAreJudged) {
  const auto parts =
      RunOnMachines(MakeTestTopology({{"spine-0-0", "tor-0-1"}}), [](ScriptedRun& run) {
        run.Stall("spine-0-0", 100);
        run.Stall("tor-0-1", 100);
        run.Advance(90, [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
      });
  EXPECT_TRUE(MergeRunResults(parts).HasBrokenPromise());
}

// tor-0-0 sends to agg-0-0 for `period_count` periods after `silence` has stopped both switches
// behind it.
RunResult RunBehindSilentSwitches(const Topology& topology, int period_count,
                                  void (ScriptedRun::*silence)(std::string_view, int)) {
  return MergeRunResults(RunOnMachines(topology, [&](ScriptedRun& run) {
    run.Advance(10);
    for (const char* name : {"spine-0-0", "tor-0-1"}) (run.*silence)(name, 100);
    run.Advance(period_count, [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
    run.Advance(120 - period_count);
  }));
}

TEST(HiddenViolationTest, SendsToAHopBehindPausesOnAnotherMachineAreJudged) {
  const Topology topology = MakeTestTopology({{"spine-0-0", "tor-0-1"}});
  EXPECT_THAT(
      RunBehindSilentSwitches(topology, 90, &ScriptedRun::Stall).verdicts[Promise::kFailover],
      FailsWith("tor-0-0:agg-0-0"));
  EXPECT_THAT(
      RunBehindSilentSwitches(topology, 10, &ScriptedRun::Stall).verdicts[Promise::kFailover],
      Passes());
  // A switch that runs and sends no probe has not failed.
  EXPECT_THAT(
      RunBehindSilentSwitches(topology, 90, &ScriptedRun::SkipProbes).verdicts[Promise::kFailover],
      IsNotExercised());
}

// Only the sender's machine has the send times, and none of its wires shows the pauses.
TEST(HiddenViolationTest, SendsToARemoteHopBehindPausesAreJudged) {
  const auto judge_sends = [](int period_count,
                              void (ScriptedRun::*silence)(std::string_view, int)) {
    return RunBehindSilentSwitches(
               MakeTestTopology({{"agg-0-0", "spine-0-0", "tor-0-1", "agg-1-0"}}), period_count,
               silence)
        .verdicts[Promise::kFailover];
  };
  EXPECT_THAT(judge_sends(90, &ScriptedRun::Stall), FailsWith("tor-0-0:agg-0-0"));
  EXPECT_THAT(judge_sends(50, &ScriptedRun::Stall), FailsWith("tor-0-0:agg-0-0"));
  EXPECT_THAT(judge_sends(10, &ScriptedRun::Stall), IsNotExercised());
  EXPECT_THAT(judge_sends(90, &ScriptedRun::SkipProbes), IsNotExercised());
}

TEST(HiddenViolationTest, SendsAreJudgedOnlyUntilAnotherMachineChangesTheTopology) {
  const auto judge_sends = [](int change_period) {
    auto parts = RunOnMachines(MakeTestTopology({{"spine-0-0", "tor-0-1"}}), [](ScriptedRun& run) {
      run.Advance(10);
      for (const char* name : {"spine-0-0", "tor-0-1"}) run.Stall(name, 100);
      run.Advance(90, [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
      run.Advance(30);
    });
    parts.back().evidence.fabric.topology_change_time = change_period * kPeriod;
    return MergeRunResults(std::move(parts)).verdicts[Promise::kFailover];
  };
  EXPECT_THAT(judge_sends(5), IsNotExercised());
  EXPECT_THAT(judge_sends(120), FailsWith("tor-0-0:agg-0-0"));
}

// A judged cut exercises the promise. Then tor-0-0 sends to agg-0-0 from `first_period` to
// `end_period` after the switches behind that hop have stalled.
Verdict JudgeSendsBesideACut(int first_period, int end_period) {
  const Topology topology = MakeTestTopology({{"agg-0-0", "spine-0-0", "tor-0-1", "agg-1-0"}});
  const auto parts = RunOnMachines(topology, [&](ScriptedRun& run) {
    run.Advance(5, [&] { run.Send({"tor-1-1"}, "agg-1-1", "tor-0-0"); });
    run.Inject("cut", "tor-1-1:agg-1-1");
    run.Advance(60);
    run.Inject("heal", "tor-1-1:agg-1-1");
    run.Advance(60);
    for (const char* name : {"spine-0-0", "tor-0-1"}) run.Stall(name, 100);
    run.Advance(first_period);
    run.Advance(end_period - first_period, [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); });
    run.Advance(120 - end_period);
  });
  return MergeRunResults(parts).verdicts[Promise::kFailover];
}

TEST(HiddenViolationTest, SendsThatMayBeLateToARemoteHopBehindPausesDoNotPass) {
  EXPECT_THAT(JudgeSendsBesideACut(0, 10), Passes());
  EXPECT_THAT(JudgeSendsBesideACut(105, 115), Passes());
  EXPECT_THAT(JudgeSendsBesideACut(0, 90), FailsWith("tor-0-0:agg-0-0"));
  EXPECT_THAT(JudgeSendsBesideACut(50, 52), FailsWith("tor-0-0:agg-0-0"));
  // At the beginning of the stall and at its end, with no measurement of the clocks.
  for (const auto& [first_period, end_period] : {std::pair(0, 30), {85, 115}}) {
    EXPECT_THAT(JudgeSendsBesideACut(first_period, end_period), IsNotExercised()) << first_period;
  }
}

// No flow joins the two machines, so nothing measures the offset between their clocks.
TEST(KnownIssueTest, LateSendsToARemoteHopFailWithoutFlowsBetweenTheMachines) {
  const Verdict verdict = JudgeSendsBesideACut(0, 30);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(verdict, FailsWith("tor-0-0:agg-0-0")), "verdict");
}

// The sends last 30 periods, and end 10 periods into the stall. The other machine's clock is 20
// periods behind, so the evidence is like that of
// BrieflyLateSendsToARemoteHopBehindPausesAreJudged.
TEST(HiddenViolationTest, ClockOffsetMakesNoTimelySendLate) {
  const Topology topology = MakeTestTopology({{"agg-0-0", "spine-0-0", "tor-0-1", "agg-1-0"}});
  auto parts = RunOnMachines(topology, [](ScriptedRun& run) {
    const auto send_packet = [&] { run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0"); };
    run.Advance(10);
    run.Advance(20, send_packet);
    for (const char* name : {"spine-0-0", "tor-0-1"}) run.Stall(name, 100);
    run.Advance(10, send_packet);
    run.Advance(110);
  });
  ASSERT_EQ(parts.back().evidence.fabric.unplanned_pauses.size(), 2);
  for (UnplannedPause& pause : parts.back().evidence.fabric.unplanned_pauses) {
    pause.begin -= 20 * kPeriod;
    pause.end -= 20 * kPeriod;
  }
  EXPECT_FALSE(MergeRunResults(parts).HasBrokenPromise());
  // tor-0-1 is rack 1.
  parts.front().evidence.hosts.min_delays = {{1, 0, 21 * kPeriod}};
  parts.back().evidence.hosts.min_delays = {{0, 1, -19 * kPeriod}};
  EXPECT_FALSE(MergeRunResults(parts).HasBrokenPromise());
}

// The sends are late by less than kClockSkewBound, and only the other machine dates the pauses.
TEST(HiddenViolationTest, BrieflyLateSendsToARemoteHopBehindPausesAreJudged) {
  RunResult result = RunBehindSilentSwitches(
      MakeTestTopology({{"agg-0-0", "spine-0-0", "tor-0-1", "agg-1-0"}}), 30, &ScriptedRun::Stall);
  // Data in one direction bounds the offset only on one side.
  result.evidence.hosts.min_delays = {{0, 1, kPeriod}};
  result.Evaluate();
  EXPECT_THAT(result.verdicts[Promise::kFailover], IsNotExercised());
  result.evidence.hosts.min_delays.push_back({1, 0, kPeriod});
  result.Evaluate();
  EXPECT_THAT(result.verdicts[Promise::kFailover], FailsWith("tor-0-0:agg-0-0"));
}

TEST(HiddenViolationTest, WipeHidesNoLossOnTheHostLinkOfAnotherRack) {
  ScriptedRun run;
  run.Start();
  run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kIngressCrash);
  run.GetCounters("tor-1-0").delivered.Add();
  run.Inject("wipe", "tor-0-0");
  EXPECT_THAT(run.Finish().verdicts[Promise::kAccounting], FailsWith("deliveries of tor-1-0"));
}

TEST(HiddenViolationTest, DeliveriesMayBeShortOnlyAtATorThatStaysDead) {
  for (const std::string_view action : {"wipe", "kill"}) {
    for (const int excess_count : {-1, 0, 1}) {
      SCOPED_TRACE(testing::Message() << action << " " << excess_count);
      ScriptedRun run;
      run.Start();
      run.AddCompletedFlow(kInterPodFlow);
      run.GetCounters("tor-1-0").delivered.Add(excess_count);
      run.Inject(action, "tor-1-0");
      const Verdict verdict = run.Finish().verdicts[Promise::kAccounting];
      if (excess_count == 0 || (excess_count < 0 && action == "kill")) {
        EXPECT_THAT(verdict, Passes());
      } else {
        EXPECT_THAT(verdict, FailsWith("deliveries of tor-1-0"));
      }
    }
  }
}

TEST(HiddenViolationTest, WipeHidesNoConfirmationThatAPollSawWithoutItsDelivery) {
  for (const bool is_confirmed : {false, true}) {
    ScriptedRun run;
    run.Start();
    SwitchCounters& counters = run.GetCounters("tor-0-0");
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kIngressCrash);
    counters.confirmed.Add(is_confirmed ? 1 : 0);
    run.Advance(1);
    // Both runs end with the same totals, since one of this flow then arrives unconfirmed.
    run.AddCompletedFlow(kInterPodFlow);
    counters.confirmed.Add(is_confirmed ? -1 : 0);
    run.Inject("wipe", "tor-0-0");
    EXPECT_EQ(run.Finish().HasBrokenPromise(), is_confirmed);
  }
}

// A packet of the first flow never reaches its host, and one of flow `other_flow` arrives, but the
// wipe comes before its confirmation. No poll falls between the two.
bool HasBrokenPromiseAfterWipe(bool is_lost_packet_confirmed, FlowIndex other_flow) {
  ScriptedRun run;
  run.Start();
  while (run.flows.size() <= other_flow) run.AddCompletedFlow(kInterPodFlow);
  --run.records.receivers[0].received_packets;
  --run.records.hosts[kInterPodFlow.destination].received_packets;
  run.AddDeliveries(0, -1);
  for (const FlowIndex flow : {other_flow, FlowIndex{0}}) {
    if (flow == 0 && is_lost_packet_confirmed) continue;
    run.AddConfirmations(flow, -1);
    run.GetCounters("tor-0-0").unconfirmed[LossReason::kIngressCrash].Add();
  }
  run.Inject("wipe", "tor-0-0");
  return run.Finish().HasBrokenPromise();
}

TEST(HiddenViolationTest, WipeHidesNoLossOfAConfirmedPacket) {
  EXPECT_TRUE(HasBrokenPromiseAfterWipe(true, 1));
  EXPECT_FALSE(HasBrokenPromiseAfterWipe(false, 1));
}

// The wipe of tor-0-0 loses a packet of flow 0, `lead_periods` after flow `other_flow` has arrived
// from another machine. The ToR confirms `excess_count` packets too many in the bucket of flow 0;
// if that is negative, so many arrived unconfirmed.
Verdict JudgeWipeBesideAnotherFlow(FlowIndex other_flow, int lead_periods, int excess_count = 0) {
  const auto script = [&](ScriptedRun& run) {
    while (run.flows.size() < other_flow) run.AddCompletedFlow(kInterPodFlow);
    run.AddCompletedFlow({.size_bytes = 14'000, .source = 4, .destination = 0});
    run.Advance(lead_periods);
    run.LosePacket(0, LossReason::kIngressCrash);
    if (excess_count < 0) {
      run.GetCounters("tor-0-0").confirmed.Add(excess_count);
      run.GetCounters("tor-0-0").unconfirmed[LossReason::kIngressCrash].Add(-excess_count);
    }
    run.GetCounters("tor-0-0").bucket_confirmations[0].Add(excess_count);
    run.Inject("wipe", "tor-0-0");
  };
  const Topology topology = MakeTestTopology({{"tor-1-0", "tor-1-1"}});
  return MergeRunResults(RunOnMachines(topology, script)).verdicts[Promise::kAccounting];
}

TEST(HiddenViolationTest, WipeOfTwoFlowsInOneBucketDoesNotPass) {
  EXPECT_THAT(JudgeWipeBesideAnotherFlow(kCounterBucketCount, 0, -1), IsNotExercised());
  // The digests show that exactly the confirmed packets arrived.
  EXPECT_THAT(JudgeWipeBesideAnotherFlow(kCounterBucketCount, 0), Passes());
  EXPECT_THAT(JudgeWipeBesideAnotherFlow(kCounterBucketCount, 0, 1), FailsWith("never arrived"));
  EXPECT_THAT(JudgeWipeBesideAnotherFlow(kCounterBucketCount, 100), Passes());
  EXPECT_THAT(JudgeWipeBesideAnotherFlow(kCounterBucketCount - 1, 0), Passes());
}

TEST(HiddenViolationTest, WipeHidesNoLossOfAConfirmedPacketInASharedBucket) {
  EXPECT_TRUE(HasBrokenPromiseAfterWipe(true, kCounterBucketCount));
  EXPECT_FALSE(HasBrokenPromiseAfterWipe(false, kCounterBucketCount));
}

// Packet 9 of a flow never arrives, and the `unconfirmed_count` before it arrive unconfirmed.
Verdict JudgeWipeWithinOneFlow(bool is_lost_packet_confirmed, int unconfirmed_count) {
  ScriptedRun run;
  run.Start();
  run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kIngressCrash);
  run.records.interrupted_flows = {{.first_missing_sequence = 9}};
  Counter& unconfirmed = run.GetCounters("tor-0-0").unconfirmed[LossReason::kIngressCrash];
  for (int index = 0; index < unconfirmed_count; ++index) run.AddConfirmations(0, -1, 8 - index);
  unconfirmed.Add(unconfirmed_count);
  if (is_lost_packet_confirmed) {
    run.AddConfirmations(0, 1, 9);
    unconfirmed.Add(-1);
  }
  run.Inject("wipe", "tor-0-0");
  return run.Finish().verdicts[Promise::kAccounting];
}

TEST(HiddenViolationTest, WipeHidesNoLossOfAConfirmedPacketWithinOneFlow) {
  EXPECT_THAT(JudgeWipeWithinOneFlow(false, 1), Passes());
  EXPECT_THAT(JudgeWipeWithinOneFlow(false, 3), Passes());
  EXPECT_THAT(JudgeWipeWithinOneFlow(true, 1), FailsWith("never arrived"));
  EXPECT_THAT(JudgeWipeWithinOneFlow(true, 3), IsNotExercised());
}

// tor-0-0 confirms a notice that never arrives, and `unconfirmed_count` others arrive unconfirmed.
// The bucket of a completed flow stands for that of the notices.
Verdict JudgeWipeAmongNotices(int unconfirmed_count) {
  ScriptedRun run;
  run.Start();
  const FlowIndex flow = run.AddCompletedFlow(kInterPodFlow);
  run.records.hosts[kInterPodFlow.source].sent_packets += 1 + unconfirmed_count;
  run.records.hosts[kInterPodFlow.source].sent_notices += 1 + unconfirmed_count;
  run.records.hosts[kInterPodFlow.destination].received_packets += unconfirmed_count;
  run.records.hosts[kInterPodFlow.destination].received_notices += unconfirmed_count;
  SwitchCounters& counters = run.GetCounters("tor-0-0");
  counters.accepted.Add(1 + unconfirmed_count);
  counters.host_ports[0].accepted.Add(1 + unconfirmed_count);
  counters.unconfirmed[LossReason::kIngressCrash].Add(unconfirmed_count);
  counters.host_ports[0].given_up.Add(unconfirmed_count);
  run.AddConfirmations(flow, 1, 100);
  run.AddDeliveries(flow, unconfirmed_count, 101);
  run.Inject("wipe", "tor-0-0");
  return run.Finish().verdicts[Promise::kAccounting];
}

TEST(KnownIssueTest, WipeHidesNoLossOfAConfirmedNoticeAmongUnconfirmedOnes) {
  EXPECT_THAT(JudgeWipeAmongNotices(1), FailsWith("never arrived"));
  const Verdict verdict = JudgeWipeAmongNotices(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(verdict, testing::Not(Passes())), "verdict");
}

TEST(HiddenViolationTest, OnlyATorThatWasStoppedAtTheStartCanAcceptEarlierFrames) {
  for (const std::string_view name : {"tor-0-0", "tor-0-1"}) {
    ScriptedRun run;
    run.Start({.initial_faults = {{.action = FaultAction::kKill, .target = run.GetId(name)}}});
    run.Inject("restart", name);
    run.AddCompletedFlow(kInterPodFlow);
    for (const auto count : {&SwitchCounters::accepted, &SwitchCounters::confirmed}) {
      (run.GetCounters("tor-0-0").*count).Add(3);
    }
    run.GetCounters("tor-1-0").delivered.Add(3);
    run.records.hosts[kInterPodFlow.destination].foreign_packets = 3;
    EXPECT_EQ(run.Finish().verdicts[Promise::kAccounting].outcome,
              name == "tor-0-0" ? Outcome::kPass : Outcome::kFail);
  }
}

// Three packets of the run stay unread, while the ToR accepts `earlier_count` from before the run.
// It confirms another `hidden_loss_count` of the run, which never arrive. It starts with
// `held_count` packets, of which half have already been delivered.
Verdicts JudgeEarlierFramesBesideUnreadOnes(int earlier_count, int excess_delivery_count = 0,
                                            int hidden_loss_count = 0, int held_count = 0) {
  ScriptedRun run;
  SwitchCounters& counters = run.GetCounters("tor-0-0");
  counters.accepted.Add(held_count);
  run.GetCounters("tor-1-0").delivered.Add(held_count / 2);
  run.Start({.initial_faults = {{.action = FaultAction::kKill, .target = run.GetId("tor-0-0")}}});
  run.Inject("restart", "tor-0-0");
  run.AddCompletedFlow(kInterPodFlow);
  for (int index = 0; index < 3 + hidden_loss_count; ++index)
    run.LosePacket(0, LossReason::kIngressCrash);
  counters.unconfirmed[LossReason::kIngressCrash].Add(-3 - hidden_loss_count);
  run.AddConfirmations(0, hidden_loss_count);
  counters.accepted.Add(earlier_count - 3);
  counters.confirmed.Add(earlier_count + held_count);
  run.GetCounters("tor-1-0").delivered.Add(earlier_count + held_count / 2 + excess_delivery_count);
  run.records.hosts[kInterPodFlow.destination].foreign_packets = earlier_count + held_count / 2;
  run.Inject("kill", "tor-0-0");
  return run.Finish().verdicts;
}

TEST(HiddenViolationTest, EarlierFramesBesideUnreadOnesHideNoLoss) {
  for (const auto& [earlier_count, held_count] :
       {std::pair(0, 0), {2, 0}, {5, 0}, {0, 8}, {2, 8}}) {
    SCOPED_TRACE(testing::Message() << earlier_count << " " << held_count);
    const Verdicts verdicts = JudgeEarlierFramesBesideUnreadOnes(earlier_count, 0, 0, held_count);
    EXPECT_THAT(verdicts[Promise::kOrder], Passes());
    EXPECT_THAT(verdicts[Promise::kAccounting], Passes());
    const Verdicts with_loss = JudgeEarlierFramesBesideUnreadOnes(earlier_count, 0, 1, held_count);
    EXPECT_THAT(with_loss[Promise::kOrder], FailsWith("lost 4 packets"));
    if (held_count == 0) {
      EXPECT_THAT(with_loss[Promise::kAccounting], FailsWith("confirmed"));
    }
  }
  EXPECT_THAT(JudgeEarlierFramesBesideUnreadOnes(2, 1)[Promise::kAccounting],
              FailsWith("deliveries"));
}

// Three packets of the run stay unread, while tor-0-0 gives up two earlier ones for tor-1-1.
Verdicts JudgeGivenUpEarlierFrames(bool is_destination_dead) {
  Topology topology = MakeTestTopology();
  topology.settings.hold_timeout = 100 * kPeriod;
  ScriptedRun run(topology);
  run.Start({.initial_faults = {{.action = FaultAction::kKill, .target = run.GetId("tor-0-0")}}});
  run.Inject("restart", "tor-0-0");
  if (is_destination_dead) run.Inject("kill", "tor-1-1");
  run.Advance(150);
  run.AddCompletedFlow(kInterPodFlow);
  for (int index = 0; index < 3; ++index) run.LosePacket(0, LossReason::kHoldTimeout);
  SwitchCounters& counters = run.GetCounters("tor-0-0");
  counters.unconfirmed[LossReason::kHoldTimeout].Add(-1);
  counters.accepted.Add(-1);
  run.Advance(1);
  run.Inject("kill", "tor-0-0");
  return run.Finish().verdicts;
}

TEST(HiddenViolationTest, EarlierFramesMayBeGivenUpOnlyInALoggedOutage) {
  EXPECT_FALSE(JudgeGivenUpEarlierFrames(true).HasBrokenPromise());
  EXPECT_THAT(JudgeGivenUpEarlierFrames(false)[Promise::kAccounting], FailsWith("no fault"));
}

TEST(HiddenViolationTest, PacketsHeldAtTheStartHideOnlyAsManyDeliveries) {
  for (const int excess_count : {2, 3}) {
    ScriptedRun run;
    run.GetCounters("tor-0-1").accepted.Add(2);
    run.Start();
    run.GetCounters("tor-0-1").confirmed.Add(2);
    run.AddCompletedFlow(kInterPodFlow);
    run.GetCounters("tor-1-0").delivered.Add(excess_count);
    EXPECT_EQ(run.Finish().HasBrokenPromise(), excess_count == 3);
  }
}

}  // namespace
}  // namespace suvi
