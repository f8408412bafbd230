#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "lab/check/evidence_json.h"
#include "lab/check/fabric_state.h"
#include "lab/check/scripted_run.h"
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
    run.Offer(0, GetPeriodBytes(first_share + second_share));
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

TEST_F(BalanceTest, PassesBelowNinetyPercent) {
  LoadPlanes(run, 160, 0.89, 0.1);
  EXPECT_THAT(Judge(), Passes());
}

TEST_F(BalanceTest, PassesIfOneLinkOfTheOtherPathIsWarm) {
  LoadPlanes(run, 160, 1, 0.51);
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
  LoadPlanes(run, 200, 1, 0);
  run.Inject("set-loss", "agg-1-1:tor-1-0", "0");
  run.Inject("kill", "agg-1-1");
  LoadPlanes(run, 200, 1, 0);
  EXPECT_THAT(Judge(), Passes());
}

TEST_F(BalanceTest, LossyPathThatStaysUpIsAnAlternative) {
  run.Inject("set-loss", "agg-1-1:tor-1-0", "0.25");
  LoadPlanes(run, 200, 1, 0);
  EXPECT_THAT(Judge(), FailsWith("tor-0-0:agg-0-0 averaged 100%"));
}

TEST_F(BalanceTest, LossOnEveryLinkExcusesNothing) {
  const Topology topology = MakeTestTopology();
  for (size_t link = 0; link < topology.links.size(); ++link) {
    run.Inject("set-loss", FormatWire(topology, 2 * link), "0.3");
  }
  LoadPlanes(run, 200, 1, 0);
  EXPECT_THAT(Judge(), FailsWith("tor-0-0:agg-0-0 averaged 100%"));
}

TEST_F(BalanceTest, UtilizationFollowsRateChange) {
  run.Inject("set-rate", "tor-0-0:agg-0-0", "4Mbit");
  LoadPlanes(run, 160, 0.48, 0.45);
  EXPECT_THAT(Judge(), FailsWith("averaged 96%"));
}

TEST_F(BalanceTest, FaultSuspendsCheckForFiftyPeriods) {
  LoadPlanes(run, 100, 1, 0);
  run.Inject("restart", "tor-1-1");
  LoadPlanes(run, 160, 1, 0);
  EXPECT_THAT(Judge().violations.examples, testing::SizeIs(2));
}

TEST_F(BalanceTest, LoadStepSuspendsCheckForFiftyPeriods) {
  LoadPlanes(run, 100, 0.2, 0);
  LoadPlanes(run, 170, 1, 0);
  EXPECT_THAT(
      Judge().violations.examples,
      testing::AllOf(testing::SizeIs(2), testing::Each(testing::HasSubstr("from 1.600 s"))));
}

TEST_F(BalanceTest, JudgesAPlateauThatFollowsSeveralSteps) {
  LoadPlanes(run, 200, 0.9, 0.9);
  LoadPlanes(run, 40, 0.1, 0.1);
  LoadPlanes(run, 170, 1, 0.2);
  EXPECT_THAT(Judge(), FailsWith("from 3.000 s"));
}

TEST_F(BalanceTest, LinksLoadedByFallbackAreReportedApart) {
  LoadPlanes(run, 160, 1, 0, FallbackReason::kTableFull);
  const Verdicts verdicts = run.Finish().verdicts;
  EXPECT_THAT(verdicts[Promise::kBalance], Passes());
  EXPECT_EQ(verdicts.balance.fallback_window_count, 2);
}

// tor-0-1 fills agg-0-0:tor-0-0 alone if need be, since its other uplink is cut. tor-1-0 has a
// choice.
class BacklogTest : public BalanceTest {
 protected:
  BacklogTest() { run.Inject("cut", "tor-0-1:agg-0-1"); }

  // The shares are of the link rate, and of tor-1-0's traffic to tor-0-0.
  void LoadDownlinks(int period_count, double hot_plane_share, double other_plane_share) {
    run.Advance(period_count, [&] {
      run.Offer(run.GetId("tor-1-0"), offered_bytes);
      run.Send({"tor-0-1", "agg-0-0"}, "tor-0-0", "tor-0-0", GetPeriodBytes(1 - hot_plane_share));
      if (hot_plane_share > 0) {
        run.Send({"tor-1-0", "agg-1-0", "spine-0-0", "agg-0-0"}, "tor-0-0", "tor-0-0",
                 GetPeriodBytes(hot_plane_share));
      }
      run.Send({"tor-1-0", "agg-1-1", "spine-1-0", "agg-0-1"}, "tor-0-0", "tor-0-0",
               GetPeriodBytes(other_plane_share));
    });
  }

  // The other plane becomes idle, and tor-1-0 stays on the full one for `period_count` periods.
  void LeaveFullPlaneAfter(int period_count) {
    LoadDownlinks(200, 0.1, 1);
    if (completes_flow) run.AddCompletedFlow({.size_bytes = 1, .source = 4, .destination = 0});
    LoadDownlinks(period_count, 0.1, 0);
    LoadDownlinks(150, 0, 0.1);
  }

  // By tor-1-0 in each period. Without any, its traffic is a backlog.
  uint64_t offered_bytes = 0;
  // A flow's end is why the other plane becomes idle.
  bool completes_flow = true;
};

// The other plane averages under 50% over 50 periods from its 26th idle period on.
TEST_F(BacklogTest, PassesIfItLeavesTheHotLinkBeforeItsAlternativeHasSettled) {
  LeaveFullPlaneAfter(30);
  EXPECT_THAT(Judge(), Passes());
}

TEST_F(BacklogTest, FailsIfItStaysOnTheHotLinkAfterItsAlternativeHasSettled) {
  LeaveFullPlaneAfter(31);
  EXPECT_THAT(Judge(), FailsWith("agg-0-0:tor-0-0 averaged 100%"));
}

TEST_F(BacklogTest, FailsInEveryWindowBesideAPathThatIsAlwaysCold) {
  LoadDownlinks(200, 0.1, 0.49);
  EXPECT_EQ(Judge().violations.count, 6);
}

TEST_F(BacklogTest, RackThatOffersAnyLoadGetsNoSettlingTime) {
  offered_bytes = 1;
  LeaveFullPlaneAfter(1);
  EXPECT_THAT(Judge(), FailsWith("agg-0-0:tor-0-0 averaged 100%"));
}

TEST_F(BacklogTest, GetsNoSettlingTimeUnlessAFlowEnds) {
  completes_flow = false;
  LeaveFullPlaneAfter(1);
  EXPECT_THAT(Judge(), FailsWith("agg-0-0:tor-0-0 averaged 100%"));
}

TEST_F(BacklogTest, EvidenceWithoutBinMasksGetsNoSettlingTime) {
  LeaveFullPlaneAfter(1);
  auto json = nlohmann::json::parse(FormatEvidenceJson(run.Finish()));
  const auto judge_json = [&] {
    return JudgePromises(ParseEvidenceJson(json.dump()).evidence)[Promise::kBalance];
  };
  EXPECT_THAT(judge_json(), Passes());
  for (nlohmann::json& window : json["fabric"]["hot_windows"]) {
    for (nlohmann::json& traffic : window["traffic"]) traffic.erase(3);
  }
  EXPECT_THAT(judge_json(), FailsWith("agg-0-0:tor-0-0 averaged 100%"));
}

TEST(BalanceMergeTest, NeedsAllMachines) {
  std::vector<RunResult> parts;
  for (const int machine : {0, 1}) {
    ScriptedRun run;
    run.Start({}, [&](SwitchId id) { return id % 2 == machine; });
    LoadPlanes(run, 160, 1, 0);
    if (machine == 1) run.records.rack_load.clear();
    parts.push_back(run.Finish());
    EXPECT_THAT(parts.back().verdicts[Promise::kBalance], IsNotExercised());
  }
  parts[0].Merge(parts[1]);
  EXPECT_THAT(JudgePromises(parts[0].evidence)[Promise::kBalance], FailsWith("tor-0-0:agg-0-0"));
  EXPECT_THROW(parts[0].Merge(parts[1]), InputError);
}

}  // namespace
}  // namespace suvi
