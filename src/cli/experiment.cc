#include "cli/experiment.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/errors.h"
#include "cli/progress.h"

namespace suvi {
namespace {

Fabric StartWithProgress(Topology topology, const std::filesystem::path& run_directory,
                         StopSignals& signals) {
  // The kernel then reaps switches that die while this process is their parent.
  static_cast<void>(signal(SIGCHLD, SIG_IGN));
  ProgressReporter progress(std::string(GetName(topology.settings.policy)));
  const auto on_progress = [&](std::string_view phase, size_t done_count, size_t total_count) {
    signals.ThrowIfStopRequested();
    progress.Update(fmt::format("{} {}/{}", phase, done_count, total_count));
  };
  return StartFabric(std::move(topology),
                     {.run_directory = run_directory, .on_progress = on_progress});
}

}  // namespace

void PrepareOutputDirectory(const std::filesystem::path& output_directory,
                            const std::filesystem::path& flow_path) {
  std::filesystem::create_directories(output_directory);
  CheckSystemCall(access(output_directory.c_str(), W_OK), output_directory.c_str());
  std::error_code missing_file;
  if (std::filesystem::equivalent(flow_path, output_directory / "flows.csv", missing_file)) {
    throw InputError(
        fmt::format("the result file flows.csv would replace the flow file {}; choose another "
                    "--output-dir",
                    flow_path.string()));
  }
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

ScopedFabric::ScopedFabric(Topology topology, std::filesystem::path run_directory,
                           StopSignals& signals)
    : run_directory_(std::move(run_directory)),
      fabric_(StartWithProgress(std::move(topology), run_directory_, signals)) {}

ScopedFabric::~ScopedFabric() {
  try {
    StopFabric(run_directory_);
  } catch (const std::exception& error) {
    fmt::print(stderr, "cannot stop the fabric in {}: {}\n", run_directory_.string(), error.what());
  }
}

}  // namespace suvi
