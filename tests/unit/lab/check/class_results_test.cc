#include <netinet/in.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/check/evidence_json.h"
#include "lab/check/scripted_run.h"
#include "lab/check/summary.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

using testing::HasSubstr;

class ClassResultsTest : public testing::Test {
 protected:
  ClassResultsTest() {
    run.Start({.attached_hosts = std::vector<HostIndex>(), .samples_flows = true});
  }

  // For 100 periods the link to host 4 is full, and `waiting_class` has a backlog at it.
  RunResult ShareHostLink(double training_share, TrafficClass waiting_class) {
    const double period_bytes = kLinkRate.GetBytesIn(kPeriod);
    auto& counters = run.GetCounters("tor-1-0").host_classes[0];
    run.Advance(100, [&] {
      counters[kTrainingClass].received.bytes.Add(std::lround(training_share * period_bytes));
      counters[kBulkClass].received.bytes.Add(std::lround((1 - training_share) * period_bytes));
      run.GetState("tor-1-0").waits().Append({.begin = run.now() - 5 * kPeriod,
                                              .end = run.now(),
                                              .destination_rack = run.GetId("tor-1-0"),
                                              .kind = WaitKind::kDestinationLink,
                                              .traffic_class = waiting_class});
    });
    return run.Finish();
  }

  void SendFlow(const std::vector<std::string_view>& path, std::string_view next_hop,
                uint16_t port) {
    run.Send(path, next_hop, "tor-1-0", 1, [&](HeaderSample& sample) {
      sample.traffic_class = kBulkClass;
      if (sample.visited_count == 1)
        sample.SetFlow({0x0a000001, 0x0a000002, port, 80, IPPROTO_TCP});
      sample.byte_count = 1000;
    });
  }

  ScriptedRun run;
};

TEST_F(ClassResultsTest, AHigherClassThatWaitsBehindALowerOneIsAFindingAndBreaksNoPromise) {
  const RunResult result = ShareHostLink(0.5, kTrainingClass);
  EXPECT_THAT(FormatRunResult(result), HasSubstr("Priority inversion: training packets waited"));
  EXPECT_FALSE(result.HasBrokenPromise());
  const auto summary = BuildSummary(ParseEvidenceJson(FormatEvidenceJson(result)));
  EXPECT_EQ(summary["priority_inversions"]["links"][0]["link"], "to host 4");
  EXPECT_EQ(summary["classes"]["bulk"]["delivered_bytes"], 500'000);
}

TEST_F(ClassResultsTest, AClassThatWaitsBehindItselfIsNoFinding) {
  EXPECT_TRUE(ShareHostLink(0.98, kTrainingClass).evidence.fabric.inversions.empty());
}

TEST_F(ClassResultsTest, ALowerClassThatWaitsIsNoFinding) {
  EXPECT_TRUE(ShareHostLink(0.98, kBulkClass).evidence.fabric.inversions.empty());
}

TEST_F(ClassResultsTest, AWaitAtAFaultIsNoFinding) {
  run.Inject("pause", "tor-1-0");
  run.Inject("resume", "tor-1-0");
  EXPECT_TRUE(ShareHostLink(0.5, kTrainingClass).evidence.fabric.inversions.empty());
}

TEST_F(ClassResultsTest, AFlowCountsOnceAndOutlastsManySmallOnes) {
  uint16_t port = 1;
  run.Advance(70, [&] {
    SendFlow({"tor-0-0"}, "agg-0-0", 0);
    SendFlow({"tor-0-0", "agg-0-0"}, "spine-0-0", 0);
    for (int index = 0; index < 1000; ++index) {
      if (++port == 0) ++port;
      SendFlow({"tor-0-0"}, "agg-0-0", port);
    }
  });
  const auto flows =
      BuildSummary(ParseEvidenceJson(FormatEvidenceJson(run.Finish())))["largest_flows"];
  EXPECT_EQ(flows.size(), 100);
  EXPECT_EQ(flows[0]["destination"], "10.0.0.2:80");
  EXPECT_EQ(flows[0]["class"], "bulk");
  EXPECT_EQ(flows[0]["estimated_bytes"], 70 * 1000 * 64);
}

// The first `hot_period_count` periods of 500 have one full plane beside an idle one.
Verdict JudgeOtherProgramsLoad(int hot_period_count) {
  ScriptedRun run;
  run.Start({.attached_hosts = std::vector<HostIndex>()});
  run.GetCounters("tor-0-0").accepted.Add();
  run.GetCounters("tor-0-0").host_ports[0].accepted.Add();
  run.Advance(hot_period_count, [&] {
    run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0", std::lround(kLinkRate.GetBytesIn(kPeriod)));
  });
  run.Advance(500 - hot_period_count);
  return run.Finish().verdicts[Promise::kBalance];
}

TEST(OtherProgramsBalanceTest, FailsOnlyIfNoStepInTheUnknownLoadCanExemptIt) {
  EXPECT_THAT(JudgeOtherProgramsLoad(120), IsNotExercised());
  EXPECT_THAT(JudgeOtherProgramsLoad(300), FailsWith("200 periods in a row"));
}

}  // namespace
}  // namespace suvi
