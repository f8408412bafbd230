// Sends a flow table through a running fabric, applies faults, and has the result judged.
#pragma once

#include <functional>

#include "lab/check/run_result.h"
#include "management/launch/fabric.h"

namespace suvi {

enum class ApplicationState : uint8_t { kRunning, kExited, kInterrupted };

struct RunOptions {
  std::filesystem::path output_directory;
  // In order of time. All are applied, also those after the last flow.
  std::vector<Fault> faults;
  // Time zero, since the Unix epoch. Required, and the same on all machines, if there are several.
  std::optional<Duration> start_unix_time;
  // Called several times a second. It may throw to cancel the run, which then writes no result.
  std::function<void(std::string_view status)> on_progress = [](std::string_view) {};
  // Called once, after the last on_progress. It may throw too.
  std::function<void()> on_evaluation = [] {};
  // Set to record another program, with an empty flow table. It is called from time zero on,
  // several times a second. The run ends with the program and, unless that is interrupted, the last
  // fault.
  std::function<ApplicationState()> poll_application;
};

// Writes the result files and returns the result. Throws OperationError if another run is using the
// fabric or start_unix_time has passed.
RunResult RunFlows(const Fabric& fabric, const FlowTable& flows, const RunOptions& options);

}  // namespace suvi
