#include "lab/check/summary.h"

#include <nlohmann/json.hpp>
#include <numeric>

#include "base/errors.h"
#include "lab/check/evidence_json.h"
#include "lab/check/ideal_time.h"
#include "lab/check/scripted_run.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

// Its Ethernet frames take one second at kLinkRate.
Flow MakeOneSecondFlow(HostIndex source, HostIndex destination, JobIndex job = 0) {
  return {.size_bytes = 958'000,
          .source = source,
          .destination = destination,
          .job = job,
          .packet_bytes = 958};
}

class SummaryTest : public testing::Test {
 protected:
  SummaryTest() {
    run.Start();
    run.flows.AddJob("step");
  }

  double ComputeBound() { return ToSeconds(run.Finish().jobs[0].lower_bound); }

  ScriptedRun run;
};

TEST_F(SummaryTest, BoundOfIncastIsItsHostLink) {
  for (const HostIndex source : {1, 2, 4}) run.AddCompletedFlow(MakeOneSecondFlow(source, 0));
  EXPECT_NEAR(ComputeBound(), 3, 1e-6);
}

TEST_F(SummaryTest, BoundOfOversubscribedPodIsItsSpineLinks) {
  for (const HostIndex host : {0, 1, 2, 3}) run.AddCompletedFlow(MakeOneSecondFlow(host, host + 4));
  EXPECT_NEAR(ComputeBound(), 2, 1e-6);
}

TEST_F(SummaryTest, BoundFollowsFaultsDuringJob) {
  for (const HostIndex host : {0, 1, 2, 3}) run.AddCompletedFlow(MakeOneSecondFlow(host, host + 4));
  run.Advance(100);
  run.Inject("kill", "spine-0-0");
  run.Advance(100);
  run.Inject("set-rate", "agg-1-1:spine-1-0", "2Mbit");
  // Of 4 link-seconds, 2 pass in the first second, 1 in the next, and 1 at a quarter of the rate.
  EXPECT_NEAR(ComputeBound(), 6, 1e-6);
}

TEST(BoundTest, HostThatWasAddedToARackHasThatRacksLink) {
  Topology topology = ParseTopology(R"(
defaults: {link_rate: 80Mbit, host_link_rate: 8Mbit}
switches: [{name: a, hosts: 2, host_indexes: {1: 2}}, {name: b, hosts: 1, host_link_rate: 1Mbit}]
links: ["a:b"])",
                                    "graph.yaml");
  topology.settings = MakeTestTopology().settings;
  ScriptedRun run(topology);
  run.Start();
  run.flows.AddJob("step");
  run.AddCompletedFlow(MakeOneSecondFlow(0, 2));
  EXPECT_NEAR(ToSeconds(run.Finish().jobs[0].lower_bound), 1, 1e-6);
}

TEST(BoundTest, IdealTimeTakesALongerPathWithLessDelayWithoutAFault) {
  const Evidence evidence{.topology = ParseTopology(R"(
defaults: {link_rate: 1Gbit, host_link_rate: 1Gbit, link_delay: 1ms}
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: m}]
links: [{link: "a:b", delay: 40ms}, "a:m", "m:b"])",
                                                    "graph.yaml")};
  const Flow flow{.size_bytes = 1, .source = 0, .destination = 1};
  EXPECT_NEAR(ToSeconds(IdealTimeModel(evidence).GetCompletionTime(flow)), 4e-3, 1e-5);
}

TEST_F(SummaryTest, BoundIncludesDependenciesWithinJob) {
  const Dependency after_later_flow{.index = 1};
  run.AddCompletedFlow(MakeOneSecondFlow(0, 1), {&after_later_flow, 1});
  run.AddCompletedFlow(MakeOneSecondFlow(2, 3));
  EXPECT_NEAR(ComputeBound(), 2, 1e-6);
}

TEST_F(SummaryTest, IncompleteFlowLeavesNoTimeForItselfOrItsJob) {
  run.AddCompletedFlow(MakeOneSecondFlow(0, 1));
  run.LosePacket(run.AddCompletedFlow(MakeOneSecondFlow(2, 3)), LossReason::kHoldTimeout);
  const nlohmann::ordered_json summary = BuildSummary(run.Finish());
  EXPECT_EQ(summary["flows"]["completed"], 1);
  EXPECT_EQ(summary["packets"]["missing"], 1);
  EXPECT_EQ(summary["fct_s"]["mean"], ToSeconds(kPeriod));
  EXPECT_TRUE(summary["jobs"][0]["duration_s"].is_null());
}

TEST_F(SummaryTest, PeakConcurrencyCountsOverlappingFlows) {
  for (const int flow_count : {2, 5, 3}) {
    for (int flow = 0; flow < flow_count; ++flow) run.AddCompletedFlow(kInterPodFlow);
    run.Advance(1);
  }
  EXPECT_EQ(BuildSummary(run.Finish())["flows"]["peak_concurrent"], 5);
}

TEST_F(SummaryTest, OccasionalLatenessIsNotCpuLimited) {
  run.Advance(100, [&] { run.GetCounters("tor-0-0").lateness.Record(kPeriod / 100); });
  run.GetCounters("tor-0-0").events.Append({run.now(), 3 * kPeriod, 0, EventKind::kStall});
  EXPECT_EQ(BuildSummary(run.Finish())["cpu_limited"], false);
}

TEST_F(SummaryTest, OneSwitchThatIsAlwaysLateIsCpuLimited) {
  run.Advance(100, [&] { run.GetCounters("tor-0-0").lateness.Record(kPeriod * 3 / 4); });
  EXPECT_EQ(BuildSummary(run.Finish())["cpu_limited"], true);
}

TEST_F(SummaryTest, SwitchThatThrottlesIsCpuLimited) {
  run.Advance(100, [&] { run.GetCounters("tor-0-0").lateness.Record(kPeriod / 3); });
  run.GetCounters("tor-0-0").events.Append({run.now(), 90 * kPeriod, 0, EventKind::kOverload});
  EXPECT_EQ(BuildSummary(run.Finish())["cpu_limited"], true);
}

TEST_F(SummaryTest, IdleEndDoesNotDiluteLateness) {
  run.Advance(100, [&] { run.GetCounters("tor-0-0").lateness.Record(kPeriod * 3 / 4); });
  run.RecordActivity();
  run.Advance(1000);
  EXPECT_EQ(BuildSummary(run.Finish())["cpu_limited"], true);
}

TEST_F(SummaryTest, LatenessInIdleEndIsNotCpuLimited) {
  run.Advance(100);
  run.RecordActivity();
  run.Advance(1000, [&] { run.GetCounters("tor-0-0").lateness.Record(kPeriod * 3 / 4); });
  run.GetCounters("tor-0-0").events.Append({run.now(), 500 * kPeriod, 0, EventKind::kStall});
  EXPECT_EQ(BuildSummary(run.Finish())["cpu_limited"], false);
}

TEST_F(SummaryTest, LateHostsAreCpuLimited) {
  run.Advance(100, [&] { run.records.lateness.Record(2 * kPeriod); });
  EXPECT_EQ(BuildSummary(run.Finish())["cpu_limited"], true);
}

TEST_F(SummaryTest, StallBeyondTheHistogramIsNotedAsALowerBound) {
  run.Advance(100);
  run.records.lateness.Record(std::chrono::seconds(20));
  EXPECT_THAT(FormatSummaryNotes(BuildSummary(run.Finish())),
              testing::Contains(testing::HasSubstr("stalled for over 8.39 s")));
}

TEST_F(SummaryTest, OnlyAJobWithoutADurationIsIncomplete) {
  auto summary = BuildSummary(run.Finish());
  const auto has_row = [](const char* name, const char* value) {
    return testing::Contains(testing::FieldsAre(name, value));
  };
  summary["jobs"] = {{{"duration_s", 2.0}, {"lower_bound_s", 1.0}},
                     {{"duration_s", 4.0}, {"lower_bound_s", nullptr}}};
  EXPECT_THAT(FormatSummaryRows(summary), has_row("Longest job", "4.00 s"));
  EXPECT_THAT(FormatSummaryRows(summary), has_row("All jobs: time / bound", "-"));
  summary["jobs"][0]["duration_s"] = nullptr;
  EXPECT_THAT(FormatSummaryRows(summary), has_row("Longest job", "1 incomplete"));
}

TEST(HostLatenessTest, TimelyWakeUpsDoNotHideLongStalls) {
  for (const int stall_count : {1, 5}) {
    ScriptedRun run;
    run.Start();
    run.Advance(200, [&] { run.records.lateness.Record({}); });
    for (int stall = 0; stall < stall_count; ++stall) run.records.lateness.Record(20 * kPeriod);
    run.records.thread_lateness = {run.records.lateness};
    EXPECT_EQ(BuildSummary(run.Finish())["cpu_limited"], stall_count == 5);
  }
}

TEST_F(SummaryTest, EvidenceSurvivesItsFile) {
  run.LosePacket(run.AddCompletedFlow(MakeOneSecondFlow(0, 4)), LossReason::kHoldTimeout);
  run.Inject("cut", "tor-0-0:agg-0-0");
  run.Advance(120, [&] {
    run.Offer("tor-0-0", "tor-1-0", 10'000);
    run.Send({"tor-0-0"}, "agg-0-0", "tor-1-0", 10'000);
  });
  const RunResult written = run.Finish();
  RunResult read = ParseEvidenceJson(FormatEvidenceJson(written));
  read.flows = written.flows;
  read.Evaluate();
  EXPECT_EQ(BuildSummary(read), BuildSummary(written));
}

TEST_F(SummaryTest, DamagedOrNewerEvidenceIsRefused) {
  const auto evidence = nlohmann::json::parse(FormatEvidenceJson(run.Finish()));
  for (const auto& [pointer, value] : std::vector<std::pair<std::string, nlohmann::json>>{
           {"/format_version", kResultFormatVersion + 1},
           {"/fabric/switches/0", 999},
           {"/topology/switches/0/links/0", 65535},
           {"/topology/links/0/switches/1", 999},
           {"/topology/links/0/ports/0", 99},
           {"/topology/addresses/first_hosts/1", 999},
           {"/topology/addresses/host_indexes", {0, 1, 2, 3, 4, 5, 6, 6}},
           {"/fabric/link_load/bin_periods", 0},
           {"/fabric/faults/0/fault/action", "cut"},
           {"/hosts/packets/sent", "many"}}) {
    nlohmann::json damaged = evidence;
    damaged[nlohmann::json::json_pointer(pointer)] = value;
    EXPECT_THROW(ParseEvidenceJson(damaged.dump()), InputError) << pointer;
  }
}

TEST(QuantileTest, UsesNearestRank) {
  std::vector<double> values(100);
  std::iota(values.rbegin(), values.rend(), 1);
  EXPECT_EQ(ComputeQuantile(values, 0.5), 50);
  EXPECT_EQ(ComputeQuantile(values, 0.99), 99);
  EXPECT_EQ(ComputeQuantile(values, 0.999), 100);
}

}  // namespace
}  // namespace suvi
