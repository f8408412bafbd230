// What `run`, `compare` and `demo` share.
#pragma once

#include "cli/stop_signals.h"
#include "launch/lifecycle.h"
#include "run/run.h"

namespace suvi {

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
