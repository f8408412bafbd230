// What the commands that run flows share.
#pragma once

#include "cli/stop_signals.h"
#include "launch/lifecycle.h"
#include "run/run.h"

namespace suvi {

// Creates `output_directory`, so that an unusable one fails before a run rather than after it.
// Throws InputError if a result file would replace the flow file at `flow_path`.
void PrepareOutputDirectory(const std::filesystem::path& output_directory,
                            const std::filesystem::path& flow_path);

// RunFlows, with progress under `label`. A stop signal cancels it with an OperationError.
RunResult RunWithProgress(const std::string& label, const Fabric& fabric, const FlowTable& flows,
                          RunOptions options, StopSignals& signals);

// A fabric on this machine that runs as long as this object exists.
class ScopedFabric {
 public:
  ScopedFabric(Topology topology, std::filesystem::path run_directory, StopSignals& signals);
  ScopedFabric(const ScopedFabric&) = delete;
  ScopedFabric& operator=(const ScopedFabric&) = delete;
  ~ScopedFabric();

  [[nodiscard]] const Fabric& get() const { return fabric_; }

 private:
  std::filesystem::path run_directory_;
  Fabric fabric_;
};

}  // namespace suvi
