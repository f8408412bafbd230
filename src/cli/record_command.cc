#include "cli/child_process.h"
#include "cli/command.h"
#include "cli/experiment.h"
#include "cli/options.h"
#include "cli/output_guard.h"
#include "lab/check/result_files.h"
#include "lab/report/report.h"

namespace suvi {
namespace {

class RecordCommand : public Command {
 public:
  explicit RecordCommand(CLI::App& app) : inputs_(app, /*has_flows=*/false) {
    AddRunOptions(app, options_);
    AddRunDirectoryOption(app, run_directory_);
    app.positionals_at_end();
    app.add_option("COMMAND", arguments_, "The program and its arguments")->required();
  }

  ExitStatus Run() override {
    const Fabric fabric = Fabric::Open(run_directory_);
    options_.faults = inputs_.ReadFaults(fabric.topology());
    inputs_.PrepareOutputDirectory(options_.output_directory);
    const std::filesystem::path page_path = options_.output_directory / kPageFileName;
    RefuseToReplace("--output-dir", page_path, inputs_.ListPaths({}));

    ChildProcess child(arguments_);
    StopSignals signals;
    signals.KeepBlockedUntilExit();
    options_.on_progress = [&](std::string_view /*status*/) {
      if (!child.has_started()) signals.ThrowIfStopRequested();
    };
    options_.poll_application = [&] { return PollApplication(child, signals); };
    const std::array<LabeledRun, 1> runs = {
        LabeledRun{std::filesystem::path(arguments_.front()).filename().string(),
                   RunFlows(fabric, FlowTable(), options_)}};
    WriteHtmlReport(runs, page_path);
    // The standard output is the program's.
    fmt::print(stderr, "{}\nWrote {}\n", FormatRunResult(runs.front().result), page_path.string());

    if (const int status = child.PollExitStatus().value(); status != 0 && !is_interrupted_) {
      throw OperationError(
          fmt::format("{} exited with status {}", Quote(arguments_.front()), status));
    }
    return runs.front().result.HasBrokenPromise() ? ExitStatus::kPromiseBroken
                                                  : ExitStatus::kSuccess;
  }

 private:
  ApplicationState PollApplication(ChildProcess& child, StopSignals& signals) {
    if (!child.has_started()) child.Start();
    // A terminal's signal that has ended the program is pending by now.
    const bool has_exited = child.PollExitStatus().has_value();
    while (const std::optional<siginfo_t> info = signals.TakeSignal()) {
      is_interrupted_ = true;
      // The terminal signals the whole process group.
      if (info->si_code != SI_KERNEL) child.SendSignal(info->si_signo);
    }
    if (!has_exited) return ApplicationState::kRunning;
    return is_interrupted_ ? ApplicationState::kInterrupted : ApplicationState::kExited;
  }

  ExperimentInputs inputs_;
  std::filesystem::path run_directory_;
  RunOptions options_;
  std::vector<std::string> arguments_;
  bool is_interrupted_ = false;
};

const CommandRegistration<RecordCommand> kRegistration(
    CommandGroup::kExperiments, "record",
    "Run a program, record the fabric meanwhile, and write the result and its page");

}  // namespace
}  // namespace suvi
