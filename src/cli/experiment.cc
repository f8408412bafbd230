#include "cli/experiment.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/errors.h"
#include "cli/output_guard.h"
#include "cli/progress.h"
#include "lab/workload/flow_file.h"
#include "management/topology/fault_file.h"

namespace suvi {

ExperimentInputs::ExperimentInputs(CLI::App& app) {
  app.add_option("--flows", flow_path_, "Flow file")->required();
  app.add_option("--faults", fault_path_, "Fault file");
}

FlowTable ExperimentInputs::ReadFlows(const Topology& topology) const {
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
