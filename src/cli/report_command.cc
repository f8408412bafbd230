#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "cli/command.h"
#include "cli/output_guard.h"
#include "cli/progress.h"
#include "lab/check/result_files.h"
#include "lab/report/report.h"

namespace suvi {
namespace {

void CheckOutput(std::string_view option, const std::filesystem::path& output,
                 std::span<const std::filesystem::path> result_directories) {
  RefuseToReplaceResult(option, output);
  for (const std::filesystem::path& directory : result_directories) {
    RefuseToReplace(option, output, ListResultFiles(directory));
  }
}

class ReportCommand : public Command {
 public:
  explicit ReportCommand(CLI::App& app) {
    app.add_option("DIR", directories_, "Output directories of run, simulate or compare")
        ->required();
    app.add_option("--output,-o", page_path_,
                   "The HTML page (default: report.html in the first DIR)")
        ->type_name("FILE");
    app.add_option("--summary", summary_path_, "Also write the merged summary.json of one run here")
        ->type_name("FILE");
  }

  ExitStatus Run() override {
    const std::vector<std::filesystem::path> results = ListResultDirectories(directories_);
    if (page_path_.empty()) page_path_ = directories_.front() / kPageFileName;
    CheckOutput("--output", page_path_, results);
    if (!summary_path_.empty()) {
      CheckOutput("--summary", summary_path_, results);
      RefuseToReplace("--summary", summary_path_, {&page_path_, 1});
    }

    std::optional<ActivityReporter> activity(std::in_place, "reading the results");
    const std::vector<LabeledRun> runs = ReadRuns(results);
    activity.reset();
    if (!summary_path_.empty()) {
      if (runs.size() > 1) {
        throw InputError(
            fmt::format("--summary needs one run, but the directories hold {}", runs.size()));
      }
      WriteSummary(runs.front().result, summary_path_);
    }
    fmt::print("{}",
               runs.size() == 1 ? FormatRunResult(runs.front().result) : FormatComparison(runs));
    for (const std::string& warning : ListSetupWarnings(runs)) fmt::print("Warning: {}\n", warning);
    activity.emplace("writing the page");
    WriteHtmlReport(runs, page_path_, results);
    activity.reset();
    fmt::print("\nWrote {}\n", page_path_.string());

    const bool has_broken_promise = std::ranges::any_of(
        runs, [](const LabeledRun& run) { return run.result.HasBrokenPromise(); });
    return has_broken_promise ? ExitStatus::kPromiseBroken : ExitStatus::kSuccess;
  }

 private:
  std::vector<std::filesystem::path> directories_;
  std::filesystem::path page_path_;
  std::filesystem::path summary_path_;
};

const CommandRegistration<ReportCommand> kRegistration(
    CommandGroup::kExperiments, "report",
    "Merge machines' results or compare runs, as a table and an HTML page");

}  // namespace
}  // namespace suvi
