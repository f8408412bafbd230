#include "lab/report/report.h"

#include <unistd.h>

#include "base/errors.h"
#include "base/text_file.h"
#include "lab/check/result_files.h"
#include "lab/check/scripted_run.h"
#include "lab/check/verdict_matchers.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;

class ReportTest : public testing::Test {
 protected:
  ~ReportTest() override { fs::remove_all(directory); }

  void WriteResult(ScriptedRun& run, const std::string& name) {
    WriteRunResult(run.Finish(), run.flows, directory / name);
  }

  // Writes one machine's part of a run with one flow, from machine 1 to machine 2.
  void WriteMachineResult(MachineAddress machine) {
    ScriptedRun run;
    for (size_t id = 0; id < run.topology.switches.size(); ++id) {
      run.topology.switches[id].endpoint.address = id == 0 ? 1 : 2;
    }
    run.Start({},
              [&](SwitchId id) { return run.topology.switches[id].endpoint.address == machine; });
    run.AddCompletedFlow(kInterPodFlow);
    run.records.hosts[machine == 1 ? kInterPodFlow.destination : kInterPodFlow.source] = {};
    if (machine == 1) run.records.receivers[0] = {};
    if (machine == 2) run.records.senders[0] = {};
    WriteResult(run, "machine-" + std::to_string(machine));
  }

  std::vector<LabeledRun> ReadAll() { return ReadRuns({&directory, 1}); }

  const fs::path directory = fs::path(testing::TempDir()) / ("report-" + std::to_string(getpid()));
};

TEST_F(ReportTest, DecidesAccountingOnceAllMachinesAreThere) {
  WriteMachineResult(1);
  EXPECT_THAT(ReadAll().at(0).result.verdicts[Promise::kAccounting], IsNotExercised());
  EXPECT_THAT(FormatComparison(ReadAll()), HasSubstr("left out: 0.0.0.2"));

  WriteMachineResult(2);
  const std::vector<LabeledRun> runs = ReadAll();
  ASSERT_EQ(runs.size(), 1);
  EXPECT_THAT(runs[0].result.verdicts[Promise::kAccounting], Passes());
  ASSERT_EQ(runs[0].result.flows.size(), 1);
  EXPECT_EQ(runs[0].result.flows[0].GetCompletionTime(), kPeriod);
}

TEST_F(ReportTest, LabelsRunsByPolicyOrElseByDirectory) {
  const auto write_run = [&](PolicyKind policy, const std::string& name) {
    ScriptedRun run;
    run.topology.settings.policy = policy;
    run.Start();
    WriteResult(run, name);
  };
  write_run(PolicyKind::kEcmp, "a");
  write_run(PolicyKind::kSuvi, "b");
  EXPECT_EQ(ReadAll().at(0).label, "ecmp");
  write_run(PolicyKind::kSuvi, "c");
  EXPECT_EQ(ReadAll().at(0).label, "a");
}

TEST_F(ReportTest, UserTextStaysText) {
  ScriptedRun run;
  run.Start();
  Flow flow = kInterPodFlow;
  flow.job = run.flows.AddJob("=1+1");
  run.records.receivers[run.AddCompletedFlow(flow, {}, "</script><b>,\xff")].reordered_packets = 1;
  WriteResult(run, "run");
  WriteHtmlReport(ReadAll(), directory / "report.html");
  const std::string page = ReadTextFile(directory / "report.html");
  EXPECT_THAT(page, HasSubstr("\\u003c/script>\\u003cb>"));
  EXPECT_THAT(page, Not(HasSubstr("<b>")));
  EXPECT_THAT(ReadTextFile(directory / "run/flows.csv"), Not(HasSubstr(",=1+1")));
}

TEST_F(ReportTest, PageSizeDoesNotGrowWithRun) {
  ScriptedRun run;
  run.Start();
  run.Advance(20'000, [&] { run.AddCompletedFlow(kInterPodFlow); });
  const LabeledRun labeled{"long", run.Finish()};
  fs::create_directories(directory);
  WriteHtmlReport({&labeled, 1}, directory / "report.html");
  EXPECT_LT(fs::file_size(directory / "report.html"), 300'000);
}

TEST_F(ReportTest, TruncatedFlowFileIsBadInput) {
  ScriptedRun run;
  run.Start();
  run.Advance(3, [&] { run.AddCompletedFlow(kInterPodFlow); });
  WriteResult(run, "run");
  const std::string text = ReadTextFile(directory / "run/flows.csv");
  WriteTextFile(directory / "run/flows.csv", text.substr(0, text.rfind('\n', text.size() - 2)));
  EXPECT_THAT([&] { ReadAll(); },
              testing::ThrowsMessage<InputError>(HasSubstr("has 2 rows, but the run had 3 flows")));
}

TEST_F(ReportTest, DirectoryWithoutResultIsBadInput) {
  EXPECT_THROW(ReadAll(), InputError);
  fs::create_directories(directory);
  EXPECT_THROW(ReadAll(), InputError);
}

}  // namespace
}  // namespace suvi
