// What the commands that start fabrics and run flows share.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/stop_signals.h"
#include "lab/run/run.h"
#include "management/launch/lifecycle.h"

namespace suvi {

// Adds --output-dir and --start-at.
void AddRunOptions(CLI::App& app, RunOptions& options);

// The options --flows and --faults.
class ExperimentInputs {
 public:
  explicit ExperimentInputs(CLI::App& app, bool has_flows = true);

  [[nodiscard]] FlowTable ReadFlows(const Topology& topology) const;
  // Returns no faults without --faults.
  [[nodiscard]] std::vector<Fault> ReadFaults(const Topology& topology) const;
  // Creates `output_directory`, so that an unusable one fails before a run rather than after it.
  // Throws InputError if a result file would replace an input.
  void PrepareOutputDirectory(const std::filesystem::path& output_directory,
                              const std::filesystem::path& topology_path = {}) const;
  [[nodiscard]] std::array<std::filesystem::path, 3> ListPaths(
      const std::filesystem::path& topology_path) const {
    return {flow_path_, fault_path_, topology_path};
  }

 private:
  std::filesystem::path flow_path_;
  std::filesystem::path fault_path_;
};

// StartFabric, with progress under `label`. A stop signal cancels it with an OperationError.
Fabric StartWithProgress(const std::string& label, Topology topology, StartOptions options,
                         StopSignals& signals);

// RunFlows, with progress under `label`. A stop signal cancels it with an OperationError.
RunResult RunWithProgress(const std::string& label, const Fabric& fabric, const FlowTable& flows,
                          RunOptions options, StopSignals& signals);

// A fabric on this machine that runs as long as this object exists.
class ScopedFabric {
 public:
  ScopedFabric(const Topology& topology, std::filesystem::path run_directory, StopSignals& signals);
  ScopedFabric(const ScopedFabric&) = delete;
  ScopedFabric& operator=(const ScopedFabric&) = delete;
  ~ScopedFabric();

  [[nodiscard]] const Fabric& get() const { return fabric_; }

 private:
  std::filesystem::path run_directory_;
  Fabric fabric_;
};

}  // namespace suvi
