// Other programs' frames fail no run, and hide only the differences that they can have made.
#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"
#include "lab/check/verdicts.h"

namespace suvi {
namespace {

// The run uses port 0 of tor-0-0 and of tor-1-0. Another program sends 5 frames on port 1 of
// tor-0-0, and `count_packets` counts them.
Verdict JudgeWithOtherTraffic(const std::function<void(ScriptedRun&)>& count_packets,
                              Promise promise = Promise::kAccounting) {
  ScriptedRun run;
  run.Start({.attached_hosts = {{kInterPodFlow.source, kInterPodFlow.destination}}});
  run.AddCompletedFlow(kInterPodFlow);
  run.GetCounters("tor-0-0").host_ports[0].rx_frames.Add(100);
  run.GetCounters("tor-0-0").host_ports[1].rx_frames.Add(5);
  count_packets(run);
  run.Advance(10);
  return run.Finish().verdicts[promise];
}

SwitchCounters& AcceptOtherPackets(ScriptedRun& run) {
  SwitchCounters& counters = run.GetCounters("tor-0-0");
  counters.accepted.Add(5);
  counters.host_ports[1].accepted.Add(5);
  return counters;
}

// They go to port 0 of `tor`.
void DeliverOtherPacketsTo(ScriptedRun& run, std::string_view tor) {
  SwitchCounters& counters = AcceptOtherPackets(run);
  counters.confirmed.Add(5);
  counters.host_ports[1].confirmed.Add(5);
  run.GetCounters(tor).delivered.Add(5);
  run.GetCounters(tor).host_ports[0].delivered.Add(5);
}

void DeliverOtherPackets(ScriptedRun& run) { DeliverOtherPacketsTo(run, "tor-0-1"); }

void DropOtherPackets(ScriptedRun& run) {
  SwitchCounters& counters = AcceptOtherPackets(run);
  counters.dropped[LossReason::kNoSuchHost].Add(5);
  counters.host_ports[1].given_up.Add(5);
}

void RefuseOtherFrames(ScriptedRun& run) {
  run.GetCounters("tor-0-0").refused[RefusalReason::kUnsupportedType].Add(5);
  run.GetCounters("tor-0-0").host_ports[1].refused.Add(5);
}

TEST(OtherTrafficTest, FramesThatChangeNoTotalPass) {
  EXPECT_THAT(JudgeWithOtherTraffic([](ScriptedRun&) {}), Passes());
}

TEST(OtherTrafficTest, AccountingPassesBesideOtherTraffic) {
  for (const auto add_traffic : {DeliverOtherPackets, DropOtherPackets, RefuseOtherFrames}) {
    EXPECT_THAT(JudgeWithOtherTraffic(add_traffic), Passes());
  }
  EXPECT_THAT(JudgeWithOtherTraffic(AcceptOtherPackets), Passes());
}

TEST(OtherTrafficTest, OtherTrafficHidesNoSingleWrongCount) {
  using AddCount = void (*)(SwitchCounters&);
  for (const auto add_traffic : {DeliverOtherPackets, DropOtherPackets, RefuseOtherFrames}) {
    for (const char* tor : {"tor-0-0", "tor-0-1", "tor-1-0"}) {
      for (const AddCount add_count : std::initializer_list<AddCount>{
               [](SwitchCounters& counters) { counters.accepted.Add(); },
               [](SwitchCounters& counters) { counters.confirmed.Add(); },
               [](SwitchCounters& counters) { counters.delivered.Add(); },
               [](SwitchCounters& counters) {
                 counters.refused[RefusalReason::kUnsupportedType].Add();
               },
               [](SwitchCounters& counters) {
                 counters.confirmed.Add(-1);
                 counters.unconfirmed[LossReason::kHoldTimeout].Add();
               }}) {
        const Verdict verdict = JudgeWithOtherTraffic([&](ScriptedRun& run) {
          add_traffic(run);
          add_count(run.GetCounters(tor));
        });
        EXPECT_EQ(verdict.outcome, Outcome::kFail) << tor << ": " << verdict.detail;
      }
    }
  }
}

TEST(OtherTrafficTest, PacketsForARunsHostLeaveOnlyAsManyDeliveriesOfItsRackUndecided) {
  const auto judge_deliveries = [](std::string_view tor, int excess_count) {
    return JudgeWithOtherTraffic([&](ScriptedRun& run) {
      DeliverOtherPacketsTo(run, "tor-1-0");
      run.records.hosts[kInterPodFlow.destination].foreign_packets = 5;
      run.GetCounters(tor).delivered.Add(excess_count);
    });
  };
  EXPECT_THAT(judge_deliveries("tor-1-0", 0), Passes());
  EXPECT_THAT(judge_deliveries("tor-1-0", -5), IsNotExercised());
  EXPECT_THAT(judge_deliveries("tor-1-0", -6), FailsWith("the ToRs delivered"));
  EXPECT_THAT(judge_deliveries("tor-1-0", 6), FailsWith("the ToRs delivered"));
  EXPECT_THAT(judge_deliveries("tor-0-0", 1), FailsWith("the ToRs delivered"));
}

TEST(OtherTrafficTest, OtherPacketsThatAWipeLostExemptNoLossOfTheRun) {
  for (const bool is_counted : {false, true}) {
    const auto lose_packets = [&](ScriptedRun& run) {
      SwitchCounters& counters = AcceptOtherPackets(run);
      counters.unconfirmed[LossReason::kIngressCrash].Add(5);
      counters.host_ports[1].given_up.Add(5);
      run.LosePacket(0, LossReason::kIngressCrash);
      if (!is_counted) {
        counters.unconfirmed[LossReason::kIngressCrash].Add(-1);
        counters.host_ports[0].given_up.Add(-1);
        run.AddConfirmations(0, 1);
      }
      run.Inject("wipe", "tor-0-0");
    };
    EXPECT_EQ(JudgeWithOtherTraffic(lose_packets, Promise::kOrder).outcome,
              is_counted ? Outcome::kPass : Outcome::kFail);
  }
}

TEST(OtherTrafficTest, LossOfARackWithoutOtherInputFails) {
  EXPECT_THAT(JudgeWithOtherTraffic([](ScriptedRun& run) {
                DeliverOtherPackets(run);
                run.LosePacket(run.AddCompletedFlow({.size_bytes = 1, .source = 4}),
                               LossReason::kHoldTimeout);
              }),
              FailsWith("tor-1-0 gave up"));
}

TEST(OtherTrafficTest, LossesAreUndecidedOnlyUpToThePacketsHeldAtTheStart) {
  for (const int loss_count : {5, 6}) {
    ScriptedRun run;
    SwitchCounters& counters = run.GetCounters("tor-0-0");
    counters.accepted.Add(5);
    run.Start({.attached_hosts = {{kInterPodFlow.source, kInterPodFlow.destination}}});
    const FlowIndex flow = run.AddCompletedFlow(kInterPodFlow);
    counters.dropped[LossReason::kHostDisconnected].Add(5);
    if (loss_count == 6) run.LosePacket(flow, LossReason::kHostDisconnected);
    run.Advance(10);
    EXPECT_EQ(run.Finish().verdicts[Promise::kAccounting].outcome,
              loss_count == 5 ? Outcome::kNotExercised : Outcome::kFail);
  }
}

TEST(OtherTrafficTest, PacketsHeldAtTheStartExplainNoLossOfAnotherRack) {
  ScriptedRun run;
  run.GetCounters("tor-1-0").accepted.Add(5);
  run.Start({.attached_hosts = {{kInterPodFlow.source, kInterPodFlow.destination}}});
  run.GetCounters("tor-1-0").confirmed.Add(5);
  run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kHoldTimeout);
  EXPECT_THAT(run.Finish().verdicts[Promise::kAccounting], FailsWith("tor-0-0 gave up"));
}

// The run loses 20 packets to a wipe of its peer's ToR. Another program on its own ToR loses 5 for
// the same reason, at a time that no fault of the run's peers explains. So does the run, with
// `unexplained_count` more.
Verdict JudgeSharedReason(int unexplained_count, int period_count_before_wipe) {
  return JudgeWithOtherTraffic([&](ScriptedRun& run) {
    const auto lose_packets = [&](int count) {
      for (int index = 0; index < count; ++index) {
        run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kEgressRestart);
      }
    };
    SwitchCounters& counters = AcceptOtherPackets(run);
    counters.unconfirmed[LossReason::kEgressRestart].Add(5);
    counters.host_ports[1].given_up.Add(5);
    lose_packets(unexplained_count);
    run.Advance(period_count_before_wipe);
    run.Inject("wipe", "tor-1-0");
    lose_packets(20);
  });
}

TEST(OtherTrafficTest, ExplainedLossesOfTheRunDoNotCountAgainstOtherLossesOfTheSameReason) {
  for (const int period_count : {5, 1000}) {
    EXPECT_THAT(JudgeSharedReason(0, period_count), IsNotExercised());
    EXPECT_THAT(JudgeSharedReason(1, period_count), FailsWith("tor-0-0 gave up"));
  }
}

TEST(OtherTrafficTest, PollWithinACommitGivesTheRunNoLossOfAnotherProgram) {
  const Verdict verdict = JudgeWithOtherTraffic([](ScriptedRun& run) {
    SwitchCounters& counters = AcceptOtherPackets(run);
    run.Inject("wipe", "tor-1-0");
    run.LosePacket(run.AddCompletedFlow(kInterPodFlow), LossReason::kEgressRestart);
    // The ToR has stored the reason, but not yet the port's count.
    counters.host_ports[0].given_up.Set(0);
    run.Advance(kBinPeriods);
    counters.host_ports[0].given_up.Set(1);
    counters.dropped[LossReason::kNoSuchHost].Add(5);
    counters.host_ports[1].given_up.Add(5);
    run.Advance(kBinPeriods);
  });
  EXPECT_THAT(verdict, IsNotExercised());
}

TEST(OtherTrafficTest, LossesOfTapPortsPassAndHideNoRefusalOfTheRun) {
  for (const bool has_overflow : {false, true}) {
    const auto judge_refusals = [&](int run_count) {
      return JudgeWithOtherTraffic([&](ScriptedRun& run) {
        SwitchCounters& counters = run.GetCounters("tor-0-0");
        counters.refused[RefusalReason::kTapKernelDrop].Add(5);
        counters.refused[RefusalReason::kTapOverflow].Add(has_overflow ? 5 : 0);
        counters.host_ports[1].port_refused_frames.Add(has_overflow ? 5 : 0);
        counters.refused[RefusalReason::kMalformed].Add(run_count);
        counters.host_ports[0].refused.Add(run_count);
      });
    };
    EXPECT_THAT(judge_refusals(0), Passes());
    EXPECT_THAT(judge_refusals(1), FailsWith("the ToRs refused 1 frames"));
  }
}

// The run's destination receives 5 packets of another program, of which the counters have 3.
// `tor` also counts `excess_count` deliveries too many.
Evidence ReceiveLateForeignPackets(uint64_t initial_count, std::string_view tor = "tor-1-0",
                                   int excess_count = 0) {
  ScriptedRun run;
  run.GetCounters("tor-0-0").accepted.Add(initial_count);
  run.GetCounters("tor-0-0").host_ports[1].accepted.Add(initial_count);
  run.Start({.attached_hosts = {{kInterPodFlow.source, kInterPodFlow.destination}}});
  run.AddCompletedFlow(kInterPodFlow);
  run.GetCounters("tor-1-0").delivered.Add(3);
  run.GetCounters("tor-1-0").host_ports[0].delivered.Add(3);
  run.records.hosts[kInterPodFlow.destination].foreign_packets = 5;
  run.GetCounters(tor).delivered.Add(excess_count);
  run.Advance(10);
  return run.Finish().evidence;
}

TEST(OtherTrafficTest, OtherPacketsFromBeforeTheRunLeaveOnlyTheirDeliveriesUndecided) {
  EXPECT_THAT(JudgeAccounting(ReceiveLateForeignPackets(5)), IsNotExercised());
  for (const Evidence& evidence :
       {ReceiveLateForeignPackets(0), ReceiveLateForeignPackets(5, "tor-1-0", -4),
        ReceiveLateForeignPackets(5, "tor-0-0", 1)}) {
    EXPECT_THAT(JudgeAccounting(evidence), FailsWith("the ToRs delivered"));
  }
}

TEST(OtherTrafficTest, PacketsOfAnAddedRackLeaveOnlyTheirDeliveriesUndecided) {
  const auto judge_deliveries = [](std::string_view tor, int excess_count) {
    Evidence evidence = ReceiveLateForeignPackets(0, tor, excess_count);
    evidence.fabric.added_rack_packets = 5;
    return JudgeAccounting(evidence);
  };
  EXPECT_THAT(judge_deliveries("tor-1-0", 0), IsNotExercised());
  EXPECT_THAT(judge_deliveries("tor-1-0", -4), FailsWith("the ToRs delivered"));
  EXPECT_THAT(judge_deliveries("tor-0-0", 1), FailsWith("the ToRs delivered"));
}

}  // namespace
}  // namespace suvi
