#include "cli/experiment.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/errors.h"
#include "cli/options.h"
#include "cli/output_guard.h"
#include "cli/progress.h"
#include "lab/workload/flow_file.h"
#include "management/topology/fault_file.h"

namespace suvi {
namespace {

Duration ParseUnixTime(std::string_view text) {
  constexpr double kMaxUnixSeconds = 9e9;  // Fits Duration.
  const double seconds = ParseNumber(text);
  if (seconds > kMaxUnixSeconds) {
    throw InputError(fmt::format("expected seconds since 1970, found {}", Quote(text)));
  }
  return FromSeconds(seconds);
}

}  // namespace

void AddRunOptions(CLI::App& app, RunOptions& options) {
  app.add_option("--output-dir", options.output_directory, "Directory for the result files")
      ->required();
  AddParsedOption(app, "--start-at", options.start_unix_time, ParseUnixTime,
                  "Time zero, the same on every machine")
      ->type_name("UNIX_TIME");
}

ExperimentInputs::ExperimentInputs(CLI::App& app, bool has_flows) {
  if (has_flows) app.add_option("--flows", flow_path_, "Flow file")->required();
  app.add_option("--faults", fault_path_, "Fault file");
}

FlowTable ExperimentInputs::ReadFlows(const Topology& topology) const {
  const ActivityReporter activity("reading the flows");
  return ReadFlowFile(flow_path_, &topology);
}

std::vector<Fault> ExperimentInputs::ReadFaults(const Topology& topology) const {
  return fault_path_.empty() ? std::vector<Fault>() : LoadFaults(fault_path_, topology);
}

void ExperimentInputs::PrepareOutputDirectory(const std::filesystem::path& output_directory,
                                              const std::filesystem::path& topology_path) const {
  const std::string operation = "cannot write to --output-dir " + output_directory.string();
  std::error_code error;
  std::filesystem::create_directories(output_directory, error);
  if (error) throw OperationError(fmt::format("{}: {}", operation, error.message()));
  CheckSystemCall(access(output_directory.c_str(), W_OK), operation.c_str());
  CheckResultDirectory(output_directory, ListPaths(topology_path));
}

Fabric StartWithProgress(const std::string& label, Topology topology, StartOptions options,
                         StopSignals& signals) {
  // The kernel then reaps switches that die while this process is their parent.
  static_cast<void>(signal(SIGCHLD, SIG_IGN));
  ProgressReporter progress(label);
  options.on_progress = [&](std::string_view phase, size_t done_count, size_t total_count) {
    signals.ThrowIfStopRequested();
    progress.Update(fmt::format("{} {}/{}", phase, done_count, total_count));
  };
  return StartFabric(std::move(topology), options);
}

RunResult RunWithProgress(const std::string& label, const Fabric& fabric, const FlowTable& flows,
                          RunOptions options, StopSignals& signals) {
  ProgressReporter progress(label);
  options.on_progress = [&](std::string_view status) {
    signals.ThrowIfStopRequested();
    progress.Update(status);
  };
  std::optional<ActivityReporter> evaluation;
  options.on_evaluation = [&] {
    signals.ThrowIfStopRequested();
    progress.Clear();
    evaluation.emplace(label + ": writing the results");
  };
  return RunFlows(fabric, flows, options);
}

ScopedFabric::ScopedFabric(const Topology& topology, std::filesystem::path run_directory,
                           StopSignals& signals)
    : run_directory_(std::move(run_directory)),
      fabric_(StartWithProgress(std::string(GetName(topology.settings.policy)), topology,
                                {.run_directory = run_directory_}, signals)) {}

ScopedFabric::~ScopedFabric() {
  try {
    StopFabric(run_directory_);
  } catch (const std::exception& error) {
    fmt::print(stderr, "cannot stop the fabric in {}: {}\n", run_directory_.string(), error.what());
  }
}

}  // namespace suvi
