// Each switch is judged by its own machine's settings, and on this run alone.
#include <nlohmann/json.hpp>

#include "lab/check/scripted_run.h"
#include "lab/check/summary.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

TEST(RunSettingsTest, FlowletPeakOfAnEarlierRunNeitherFailsNorHidesThisOne) {
  for (const uint64_t entry_count : {16, 17}) {
    ScriptedRun run;
    run.topology.settings.flowlet_table_size = 16;
    SwitchCounters& counters = run.GetCounters("tor-0-0");
    counters.peak_flowlet_entries.Set(100);
    counters.flowlet_entries.Set(100);
    run.Start();
    run.Advance(5);
    counters.flowlet_entries.Set(entry_count);
    counters.flowlet_sample_time.Set(run.now());
    const RunResult result = run.Finish();
    EXPECT_EQ(result.evidence.fabric.totals.peak_flowlet_entries, entry_count);
    EXPECT_EQ(result.HasBrokenPromise(), entry_count > 16);
  }
}

TEST(RunSettingsTest, MergeJudgesEachTableByItsOwnSize) {
  for (const uint32_t table_size : {50, 200}) {
    auto parts = RunOnMachines(MakeTestTopology({{"tor-1-0"}}), [](ScriptedRun& run) {
      run.GetCounters("tor-1-0").peak_flowlet_entries.Set(100);
    });
    parts[0].evidence.topology.settings.flowlet_table_size = 250 - table_size;
    parts[1].evidence.topology.settings.flowlet_table_size = table_size;
    parts[1].evidence.topology.settings.policy = PolicyKind::kEcmp;
    const RunResult merged = MergeRunResults(parts);
    EXPECT_EQ(merged.HasBrokenPromise(), table_size < 100);
    const nlohmann::ordered_json summary = BuildSummary(merged);
    EXPECT_EQ(summary["switches"]["peak_table_occupancy"], 100.0 / table_size);
    EXPECT_EQ(summary["policy"], "suvi / ecmp");
    EXPECT_THAT(FormatSummaryNotes(summary), testing::Contains(testing::HasSubstr("differ in")));
  }
}

TEST(RunSettingsTest, MergeUsesTheHoldTimeoutOfTheSource) {
  for (const int timeout_periods : {100, 500}) {
    auto parts = RunOnMachines(MakeTestTopology({{"tor-1-0"}}), [](ScriptedRun& run) {
      run.Inject("pause", "tor-0-0");
      run.LosePacket(run.AddCompletedFlow({.size_bytes = 14'000, .source = 4, .destination = 0}),
                     LossReason::kHoldTimeout);
      run.Advance(200);
      run.Inject("resume", "tor-0-0");
    });
    parts[0].evidence.topology.settings.hold_timeout = (600 - timeout_periods) * kPeriod;
    parts[1].evidence.topology.settings.hold_timeout = timeout_periods * kPeriod;
    EXPECT_EQ(MergeRunResults(parts).HasBrokenPromise(), timeout_periods > 200);
  }
}

}  // namespace
}  // namespace suvi
