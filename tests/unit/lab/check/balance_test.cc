#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "lab/check/evidence_json.h"
#include "lab/check/fabric_state.h"
#include "lab/check/scripted_run.h"
#include "lab/check/usable_paths.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

uint64_t GetPeriodBytes(double link_share) {
  return static_cast<uint64_t>(link_share * kLinkRate.GetBytesIn(kPeriod));
}

// Sends from tor-0-0 to tor-1-0 over the two planes, at the given shares of the link rate.
void LoadPlanes(ScriptedRun& run, int period_count, double first_share, double second_share,
                std::optional<FallbackReason> fallback = std::nullopt) {
  run.Advance(period_count, [&] {
    run.Offer("tor-0-0", "tor-1-0", GetPeriodBytes(first_share + second_share));
    run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0", GetPeriodBytes(first_share),
             [&](HeaderSample& sample) { sample.fallback = fallback; });
    run.Send({"tor-0-0", "agg-0-0", "spine-0-0"}, "agg-1-0", "tor-1-0",
             GetPeriodBytes(first_share));
    run.Send({"tor-0-0", "agg-0-1"}, "spine-1-0", "tor-1-0", GetPeriodBytes(second_share));
  });
}

class BalanceTest : public testing::Test {
 protected:
  BalanceTest() { run.Start(); }

  Verdict Judge() { return run.Finish().verdicts[Promise::kBalance]; }

  ScriptedRun run;
};

TEST_F(BalanceTest, FailsOnHotLinkBesideColdPath) {
  LoadPlanes(run, 160, 0.91, 0.49);
  const Verdict verdict = Judge();
  EXPECT_THAT(verdict, FailsWith("tor-0-0:agg-0-0 averaged 91%"));
  // The spine has no choice itself, but its traffic had one.
  EXPECT_THAT(verdict, FailsWith("spine-0-0:agg-1-0"));
}

// Judges a run without a flow file, whose second plane is idle for `imbalance_periods`.
Verdict JudgeOtherProgramsLoad(int imbalance_periods) {
  ScriptedRun run;
  run.Start();
  LoadPlanes(run, 400, 1, 0.6);
  LoadPlanes(run, imbalance_periods, 1, 0);
  LoadPlanes(run, 400, 1, 0.6);
  Evidence evidence = run.Finish().evidence;
  evidence.hosts.pair_loads.clear();
  evidence.fabric.other_traffic.push_back({.accepted = 1});
  return JudgePromises(evidence)[Promise::kBalance];
}

TEST(UnknownLoadTest, WindowThatBreaksTheRuleGivesNoPass) {
  EXPECT_THAT(JudgeOtherProgramsLoad(0), Passes());
  EXPECT_THAT(JudgeOtherProgramsLoad(20), IsNotExercised());
  EXPECT_THAT(JudgeOtherProgramsLoad(200), FailsWith("200 periods in a row"));
}

TEST_F(BalanceTest, PassesBelowNinetyPercent) {
  LoadPlanes(run, 300, 0.89, 0.1);
  EXPECT_THAT(Judge(), Passes());
}

TEST_F(BalanceTest, PassesIfOneLinkOfTheOtherPathIsWarm) {
  LoadPlanes(run, 300, 1, 0.51);
  EXPECT_THAT(Judge(), Passes());
}

TEST_F(BalanceTest, ShortRunIsNotExercised) {
  LoadPlanes(run, 149, 1, 0);
  EXPECT_THAT(Judge(), IsNotExercised());
}

TEST_F(BalanceTest, LightLoadIsNotExercised) {
  LoadPlanes(run, 300, 0.4, 0.4);
  EXPECT_THAT(Judge(), IsNotExercised());
}

TEST_F(BalanceTest, DeadAndLossyPathsAreNoAlternative) {
  run.Inject("set-loss", "agg-1-1:tor-1-0", "0.3");
  LoadPlanes(run, 300, 1, 0);
  run.Inject("set-loss", "agg-1-1:tor-1-0", "0");
  run.Inject("kill", "agg-1-1");
  LoadPlanes(run, 300, 1, 0);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kBalance], Passes());
  EXPECT_EQ(verdicts.balance.violation_count_without_exemptions, 0);
}

TEST_F(BalanceTest, DrainedLinkIsNoAlternative) {
  run.SetDrain(true, "agg-1-1", "tor-1-0");
  LoadPlanes(run, 300, 1, 0);
  EXPECT_THAT(Judge(), Passes());
}

TEST_F(BalanceTest, DrainedOrLossyLinkOfAnotherRackExemptsNothing) {
  run.SetDrain(true, "agg-1-1", "tor-1-1");
  run.Inject("set-loss", "agg-0-1:tor-0-1", "0.3");
  LoadPlanes(run, 160, 1, 0);
  EXPECT_THAT(Judge(), FailsWith("tor-0-0:agg-0-0 averaged 100%"));
}

TEST_F(BalanceTest, LossyPathThatStaysUpIsAnAlternative) {
  run.Inject("set-loss", "agg-1-1:tor-1-0", "0.25");
  LoadPlanes(run, 200, 1, 0);
  EXPECT_THAT(Judge(), FailsWith("tor-0-0:agg-0-0 averaged 100%"));
}

TEST_F(BalanceTest, UtilizationFollowsRateChange) {
  run.Inject("set-rate", "tor-0-0:agg-0-0", "4Mbit");
  LoadPlanes(run, 160, 0.48, 0.45);
  EXPECT_THAT(Judge(), FailsWith("averaged 96%"));
}

TEST_F(BalanceTest, FaultOnThePathsSuspendsCheckForFiftyPeriods) {
  LoadPlanes(run, 100, 1, 0.55);
  run.Inject("restart", "spine-1-0");
  LoadPlanes(run, 160, 1, 0.48);
  const Verdicts verdicts = run.Finish().verdicts;
  // Two wires break the rule from 80 periods on. The end of the load exempts the last window.
  EXPECT_EQ(verdicts[Promise::kBalance].violations.count, 2);
  EXPECT_THAT(verdicts[Promise::kBalance], FailsWith("from 1.500 s"));
  EXPECT_EQ(verdicts.balance.violation_count_without_exemptions, 2 * 9);
}

TEST_F(BalanceTest, FaultsOffThePathsExemptNothing) {
  LoadPlanes(run, 100, 1, 0);
  run.Inject("restart", "tor-1-1");
  run.Inject("cut", "tor-0-1:agg-0-0");
  LoadPlanes(run, 60, 1, 0);
  EXPECT_THAT(Judge(), FailsWith("from 0.500 s"));
}

TEST_F(BalanceTest, UnplannedPauseExemptsOnlyThePathsThroughItsSwitch) {
  LoadPlanes(run, 160, 1, 0);
  Evidence evidence = run.Finish().evidence;
  evidence.fabric.unplanned_pauses = {{run.GetId("tor-0-1"), 100 * kPeriod, 110 * kPeriod}};
  EXPECT_THAT(JudgePromises(evidence)[Promise::kBalance], FailsWith("from 0.500 s"));
  evidence.fabric.unplanned_pauses[0].switch_id = run.GetId("agg-0-1");
  EXPECT_THAT(JudgePromises(evidence)[Promise::kBalance], IsNotExercised());
}

TEST_F(BalanceTest, LoadStepSuspendsCheckForFiftyPeriods) {
  LoadPlanes(run, 100, 0.2, 0);
  LoadPlanes(run, 170, 1, 0);
  EXPECT_THAT(
      Judge().violations.examples,
      testing::AllOf(testing::SizeIs(2), testing::Each(testing::HasSubstr("from 1.600 s"))));
}

TEST_F(BalanceTest, PassWithAnExemptionNeedsHalfOfTheLoadedLinkWindowsJudged) {
  // The start exempts the first 5 windows, and the first breaks the rule. The load outlasts the
  // run, so its end is no step.
  run.Advance(200, [&, period = 0]() mutable {
    run.Offer("tor-0-0", "tor-1-0", GetPeriodBytes(1.2));
    run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0", GetPeriodBytes(period++ < 80 ? 1 : 0.6));
  });
  Evidence evidence = run.Finish().evidence;
  evidence.hosts.pair_loads[0].offered_bytes.resize(100, GetPeriodBytes(1.2) * kBinPeriods);
  evidence.fabric.duration = 190 * kPeriod;
  Verdicts verdicts = JudgePromises(evidence);
  EXPECT_THAT(verdicts[Promise::kBalance], Passes());
  EXPECT_EQ(verdicts.balance.GetJudgedShare(), 0.5);
  evidence.fabric.duration = 180 * kPeriod;
  EXPECT_THAT(JudgePromises(evidence)[Promise::kBalance], IsNotExercised());
}

TEST_F(BalanceTest, LoadedRunThatNeedsNoExemptionPasses) {
  LoadPlanes(run, 140, 0.6, 0.6);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_EQ(verdicts.balance.judged_count, 0);
  EXPECT_THAT(verdicts[Promise::kBalance], Passes());
}

TEST_F(BalanceTest, TimeAfterAChangeOfTopologyIsNotJudged) {
  LoadPlanes(run, 170, 0.5, 0.5);
  run.StopWatchingWires();
  LoadPlanes(run, 500, 1, 0);
  EXPECT_THAT(Judge(), IsNotExercised());
}

TEST_F(BalanceTest, HotLinkWithoutSamplesIsNotJudged) {
  LoadPlanes(run, 500, 1, 0);
  Evidence evidence = run.Finish().evidence;
  evidence.fabric.hot_windows.clear();
  EXPECT_THAT(JudgePromises(evidence)[Promise::kBalance], IsNotExercised());
}

// Fills the first plane while `impair_underlay`, called in each bin, acts on a link of agg-1-1.
Verdict JudgeWithUnderlay(const std::function<void(ScriptedRun&, int bin)>& impair_underlay) {
  const auto parts = RunOnMachines(MakeTestTopology({{"agg-1-1"}}), [&](ScriptedRun& run) {
    for (int bin = 0; bin < 40; ++bin) {
      impair_underlay(run, bin);
      LoadPlanes(run, kBinPeriods, 1, 0);
    }
  });
  return MergeRunResults(parts).verdicts[Promise::kBalance];
}

TEST(UnderlayBalanceTest, OnlyMeasuredLossOfOverAQuarterOnThePathRemovesAnAlternative) {
  for (const std::string_view rack : {"tor-1-0", "tor-1-1"}) {
    for (const int lost_count : {2, 3}) {
      const Verdict verdict = JudgeWithUnderlay([&](ScriptedRun& run, int) {
        run.GetLinkCounters("agg-1-1", rack).lost_datagrams.Add(lost_count);
      });
      EXPECT_EQ(verdict.outcome,
                rack == "tor-1-0" && lost_count == 3 ? Outcome::kPass : Outcome::kFail);
    }
  }
}

TEST(UnderlayBalanceTest, ReportedLossThatTheArrivalsRefuteRemovesNoAlternative) {
  for (const int arrival_count : {7, 10}) {
    const Verdict verdict = JudgeWithUnderlay([&](ScriptedRun& run, int) {
      run.GetLinkCounters("agg-1-1", "tor-1-0").lost_datagrams.Add(3);
      run.GetWireCounters("tor-1-0", "agg-1-1").rx_datagrams.Add(arrival_count);
    });
    EXPECT_EQ(verdict.outcome, arrival_count == 7 ? Outcome::kPass : Outcome::kFail);
  }
}

TEST(UnderlayBalanceTest, ArrivalsRefuteAReportOfOneSecond) {
  for (const int arrival_count : {7, 10}) {
    const auto parts = RunOnMachines(MakeTestTopology({{"agg-1-1"}}), [&](ScriptedRun& run) {
      for (int bin = 0; bin < 40; ++bin) {
        const bool is_reported = bin >= 15 && bin < 25;
        if (is_reported) run.GetLinkCounters("agg-1-1", "tor-1-0").lost_datagrams.Add(3);
        run.GetWireCounters("tor-1-0", "agg-1-1")
            .rx_datagrams.Add(is_reported ? arrival_count : 10);
        run.Advance(kBinPeriods);
      }
    });
    const Evidence evidence = MergeRunResults(parts).evidence;
    ASSERT_EQ(evidence.fabric.lossy_intervals.size(), 1);
    EXPECT_EQ(ListUnusableIntervals(evidence).size(), arrival_count == 7 ? 1 : 0);
  }
}

// The idle plane's link reports loss for one second, and its datagrams were rare before that.
TEST(UnderlayBalanceTest, ReportThatOnlyAClockOffsetExplainsDoesNotPass) {
  for (const bool is_report_true : {false, true}) {
    const auto parts = RunOnMachines(MakeTestTopology({{"agg-1-1"}}), [&](ScriptedRun& run) {
      for (int bin = 0; bin < 60; ++bin) {
        const int sent_count = bin >= 20 && bin < 26 ? 1000 : 0;
        const int lost_count = sent_count * 2 / 5;
        run.GetWireCounters("agg-1-1", "tor-1-0").tx_datagrams.Add(sent_count);
        run.GetLinkCounters("agg-1-1", "tor-1-0").lost_datagrams.Add(lost_count);
        run.GetWireCounters("tor-1-0", "agg-1-1")
            .rx_datagrams.Add(10 + sent_count - (is_report_true ? lost_count : 0));
        const bool is_imbalanced = bin >= 16 && bin < 26;
        LoadPlanes(run, kBinPeriods, is_imbalanced ? 1 : 0.6, is_imbalanced ? 0.2 : 0.6);
      }
    });
    Evidence evidence = MergeRunResults(parts).evidence;
    ASSERT_EQ(evidence.fabric.lossy_intervals.size(), 1);
    // The report ends with the burst, so a shift moves arrivals out of it.
    evidence.fabric.lossy_intervals[0].end = 260 * kPeriod;
    EXPECT_EQ(JudgePromises(evidence)[Promise::kBalance].outcome,
              is_report_true ? Outcome::kPass : Outcome::kNotExercised);
  }
}

// The only path of two links from tor-0-0 to tor-0-1 is through agg-0-0, and its second link counts
// as lossy. The other paths have four links or more.
Verdict JudgeBesideALossyShortestPath(const std::function<void(ScriptedRun&)>& send_packets) {
  ScriptedRun run(MakeTestTopology());
  run.Start();
  run.Inject("set-loss", "agg-0-0:tor-0-1", "0.3");
  run.Inject("cut", "agg-0-1:tor-0-0");
  run.Inject("set-rate", "agg-0-0:tor-0-1", "1Mbit");
  run.Advance(300, [&] {
    run.Offer("tor-0-0", "tor-0-1", GetPeriodBytes(1));
    send_packets(run);
  });
  return run.Finish().verdicts[Promise::kBalance];
}

TEST(LongerPathTest, HotLinkOnAShorterPathIsNotComparedWithALongerOne) {
  const Verdict verdict = JudgeBesideALossyShortestPath([](ScriptedRun& run) {
    run.Send({"tor-0-0"}, "agg-0-0", "tor-0-1", GetPeriodBytes(0.125));
    run.Send({"tor-0-0", "agg-0-0"}, "tor-0-1", "tor-0-1", GetPeriodBytes(0.125));
  });
  EXPECT_EQ(verdict.violations.count, 0);
}

// One of two spines is full. Its traffic came over a lossy uplink, or around that through tor-0-1.
TEST(LongerPathTest, HotLinkOnPathsOfBothLengthsFailsUnlessTheShorterIsUsed) {
  for (const bool is_lossy_link_used : {false, true}) {
    Topology topology = BuildClos({.pods = 2,
                                   .tors_per_pod = 2,
                                   .aggs_per_pod = 2,
                                   .spines_per_plane = 2,
                                   .hosts_per_rack = 2,
                                   .link_rate = kLinkRate,
                                   .spine_link_rate = kLinkRate});
    topology.settings = MakeTestTopology().settings;
    ScriptedRun run(std::move(topology));
    run.Start();
    run.Inject("set-loss", "tor-0-0:agg-0-0", "0.3");
    run.Inject("kill", "agg-1-1");
    run.Advance(300, [&] {
      run.Offer("tor-0-0", "tor-1-0", GetPeriodBytes(1));
      if (is_lossy_link_used) run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0", GetPeriodBytes(0.6));
      run.Send({"tor-0-0", "agg-0-0"}, "spine-0-0", "tor-1-0", GetPeriodBytes(1));
    });
    const Verdict verdict = run.Finish().verdicts[Promise::kBalance];
    EXPECT_EQ(verdict.outcome, is_lossy_link_used ? Outcome::kNotExercised : Outcome::kFail);
    EXPECT_EQ(verdict.detail.find("undecided") != std::string::npos, is_lossy_link_used);
  }
}

TEST(LongerPathTest, ImbalanceAmongTheLongerPathsFails) {
  EXPECT_THAT(JudgeBesideALossyShortestPath([](ScriptedRun& run) {
                run.Send({"tor-0-0", "agg-0-0"}, "tor-0-1", "tor-0-1", GetPeriodBytes(0.125));
                run.Send({"tor-0-0", "agg-0-0", "spine-0-0", "agg-1-0"}, "tor-1-0", "tor-0-1",
                         GetPeriodBytes(1));
              }),
              FailsWith("agg-1-0:tor-1-0 averaged 100%"));
}

TEST(UnderlayBalanceTest, OnlyALinkThatFailoverForbidsForOverAQuarterIsNoAlternative) {
  for (const std::string_view rack : {"tor-1-0", "tor-1-1"}) {
    for (const int period_count : {35, 40}) {
      const Verdict verdict = JudgeWithUnderlay([&](ScriptedRun& run, int bin) {
        if (bin % kWindowBinCount == 0) run.DropDatagrams("agg-1-1", rack, period_count);
      });
      EXPECT_EQ(verdict.outcome,
                rack == "tor-1-0" && period_count == 40 ? Outcome::kPass : Outcome::kFail);
    }
  }
}

// tor-0-0 fills one plane toward tor-0-1, in its own pod, while the load of other pairs rises.
class LoadStepTest : public BalanceTest {
 protected:
  Verdicts RunStep(int period_count, const std::vector<std::string_view>& sources,
                   std::string_view destination, double link_share) {
    run.Advance(period_count, [&, period = 0]() mutable {
      run.Offer("tor-0-0", "tor-0-1", GetPeriodBytes(1));
      run.Send({"tor-0-0"}, "agg-0-0", "tor-0-1", GetPeriodBytes(1));
      const double share = period++ >= 110 ? link_share : 0;
      for (const std::string_view source : sources) {
        run.Offer(source, destination, GetPeriodBytes(share));
      }
    });
    // The load of tor-0-0 outlasts the run, so its end is no step.
    run.records.pair_loads[0].offered_bytes.resize(100, GetPeriodBytes(1) * kBinPeriods);
    return run.Finish().verdicts;
  }
};

TEST_F(LoadStepTest, StepOnTheAlternativeExempts) {
  const Verdicts verdicts = RunStep(190, {"tor-1-0"}, "tor-0-1", 0.2);
  EXPECT_THAT(verdicts[Promise::kBalance], IsNotExercised());
  EXPECT_EQ(verdicts.balance.violation_count_without_exemptions, 10);
}

TEST_F(LoadStepTest, SmallChangesThatAddUpAtOneRackAreAStep) {
  EXPECT_THAT(RunStep(190, {"tor-1-0", "tor-1-1"}, "tor-0-1", 0.07)[Promise::kBalance],
              IsNotExercised());
}

TEST_F(LoadStepTest, ChangeOfUnderTenPercentExemptsNothing) {
  EXPECT_THAT(RunStep(190, {"tor-1-0"}, "tor-0-1", 0.09)[Promise::kBalance],
              FailsWith("from 0.500 s"));
}

TEST_F(LoadStepTest, StepInAnotherPodExemptsNothing) {
  EXPECT_THAT(RunStep(190, {"tor-1-0"}, "tor-1-1", 1)[Promise::kBalance],
              FailsWith("from 0.500 s"));
}

TEST_F(LoadStepTest, StepInTheOppositeDirectionExemptsNothing) {
  EXPECT_THAT(RunStep(190, {"tor-0-1"}, "tor-0-0", 0.5)[Promise::kBalance],
              FailsWith("from 0.500 s"));
}

// The load from tor-1-0 crosses `spine` until spine-1-0 dies, and spine-0-0 from then on.
Verdict JudgeFaultOffThePaths(double link_share, std::string_view spine) {
  ScriptedRun run;
  run.Start();
  const auto load_fabric = [&] {
    run.Offer("tor-0-0", "tor-0-1", GetPeriodBytes(1));
    run.Send({"tor-0-0"}, "agg-0-0", "tor-0-1", GetPeriodBytes(1));
    run.Offer("tor-1-0", "tor-0-1", GetPeriodBytes(link_share));
    run.Send({"tor-1-0", spine == "spine-0-0" ? "agg-1-0" : "agg-1-1"}, spine, "tor-0-1",
             GetPeriodBytes(link_share));
  };
  run.Advance(100, load_fabric);
  run.Inject("kill", "spine-1-0");
  spine = "spine-0-0";
  run.Advance(90, load_fabric);
  return run.Finish().verdicts[Promise::kBalance];
}

TEST_F(BalanceTest, FaultOffThePathsExemptsOnlyIfItMovesLoadOntoThem) {
  EXPECT_THAT(JudgeFaultOffThePaths(0.2, "spine-1-0"), IsNotExercised());
  EXPECT_THAT(JudgeFaultOffThePaths(0.09, "spine-1-0"), FailsWith("tor-0-0:agg-0-0"));
  EXPECT_THAT(JudgeFaultOffThePaths(0.2, "spine-0-0"), FailsWith("tor-0-0:agg-0-0"));
}

TEST_F(BalanceTest, FaultWithoutEffectOnThePathsExemptsNothing) {
  LoadPlanes(run, 100, 1, 0);
  run.Inject("heal", "tor-0-0:agg-0-1");
  run.Inject("set-rate", "tor-0-0:agg-0-1", "8Mbit");
  LoadPlanes(run, 60, 1, 0);
  EXPECT_THAT(Judge(), FailsWith("from 0.500 s"));
}

TEST_F(LoadStepTest, NoStepExemptsTwoHundredPeriodsInARow) {
  const Verdict verdict = RunStep(200, {"tor-1-0"}, "tor-0-1", 0.2)[Promise::kBalance];
  EXPECT_THAT(verdict, FailsWith("200 periods in a row"));
  EXPECT_EQ(verdict.violations.count, 11);
}

TEST(RepeatedFaultTest, NoFaultExemptsTwoHundredPeriodsInARow) {
  for (const auto& [action, first_value, second_value] :
       {std::tuple("set-rate", "8001kbit", "8Mbit"), {"set-delay", "2us", "1us"}}) {
    ScriptedRun run;
    run.Start();
    for (int index = 0; index < 6; ++index) {
      run.Inject(action, "tor-0-0:agg-0-1", index % 2 == 0 ? first_value : second_value);
      LoadPlanes(run, 100, 1, 0);
    }
    EXPECT_THAT(run.Finish().verdicts[Promise::kBalance], FailsWith("200 periods in a row"));
  }
}

TEST_F(BalanceTest, ShortPeaksOfAFullLinksRateMakeItNoAlternative) {
  for (int index = 0; index < 15; ++index) {
    run.Inject("set-rate", "agg-0-1:spine-1-0", "80Mbit");
    LoadPlanes(run, 2, 1, 0.1);
    run.Inject("set-rate", "agg-0-1:spine-1-0", "800kbit");
    LoadPlanes(run, 38, 1, 0.1);
  }
  EXPECT_THAT(Judge(), IsNotExercised());
}

TEST_F(BalanceTest, JudgesAPlateauThatFollowsSeveralSteps) {
  LoadPlanes(run, 200, 0.9, 0.9);
  LoadPlanes(run, 40, 0.1, 0.1);
  LoadPlanes(run, 170, 1, 0.2);
  EXPECT_THAT(Judge(), FailsWith("from 3.000 s"));
}

TEST_F(BalanceTest, LinksLoadedByFallbackAreReportedApart) {
  LoadPlanes(run, 300, 1, 0, FallbackReason::kTableFull);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kBalance], IsNotExercised());
  EXPECT_EQ(verdicts.balance.judged_count, 0);
  EXPECT_EQ(verdicts.balance.fallback_window_count, 2 * 21);
}

TEST_F(BalanceTest, FallbackOfAnotherFlowExemptsNothing) {
  for (int bin = 0; bin < 16; ++bin) {
    run.Send({"tor-0-1"}, "agg-0-1", "tor-1-1", 100, [](HeaderSample& sample) {
      sample.flow_hash = 1;
      sample.fallback = FallbackReason::kTableFull;
    });
    LoadPlanes(run, kBinPeriods, 1, 0);
  }
  EXPECT_THAT(Judge(), FailsWith("tor-0-0:agg-0-0 averaged 100%"));
}

TEST_F(BalanceTest, EvidenceWithoutPairLoadsTakesItsStepsFromTheRacks) {
  LoadPlanes(run, 100, 0.2, 0);
  LoadPlanes(run, 170, 1, 0);
  auto json = nlohmann::json::parse(FormatEvidenceJson(run.Finish()));
  json["hosts"].erase("pair_loads");
  EXPECT_THAT(
      JudgePromises(ParseEvidenceJson(json.dump()).evidence)[Promise::kBalance].violations.examples,
      testing::AllOf(testing::SizeIs(2), testing::Each(testing::HasSubstr("from 1.600 s"))));
}

TEST(BalanceMergeTest, NeedsAllMachines) {
  std::vector<RunResult> parts;
  for (const int machine : {0, 1}) {
    ScriptedRun run;
    run.Start({}, [&](SwitchId id) { return id % 2 == machine; });
    LoadPlanes(run, 160, 1, 0);
    if (machine == 1) {
      run.records.rack_load.clear();
      run.records.pair_loads.clear();
    }
    parts.push_back(run.Finish());
    EXPECT_THAT(parts.back().verdicts[Promise::kBalance], IsNotExercised());
  }
  EXPECT_THAT(MergeRunResults(parts).verdicts[Promise::kBalance], FailsWith("tor-0-0:agg-0-0"));
  EXPECT_THROW(MergeRunResults({parts[0], parts[1], parts[1]}), InputError);
}

}  // namespace
}  // namespace suvi
