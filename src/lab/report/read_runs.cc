#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <set>

#include "base/errors.h"
#include "lab/check/result_files.h"
#include "lab/check/summary.h"
#include "lab/report/report.h"
#include "management/topology/core_count.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> FindResultDirectories(const fs::path& directory) {
  if (!fs::is_directory(directory)) {
    throw InputError(fmt::format("{} is not a directory", directory.string()));
  }
  if (fs::exists(directory / kEvidenceFileName)) return {directory};
  std::vector<fs::path> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.is_directory() && entry.path().filename() != kStagingDirectoryName &&
        fs::exists(entry.path() / kEvidenceFileName)) {
      found.push_back(entry.path());
    }
  }
  if (found.empty()) {
    throw InputError(fmt::format("neither {} nor a subdirectory of it holds a result ({})",
                                 directory.string(), kEvidenceFileName));
  }
  std::ranges::sort(found);
  return found;
}

bool AreOfOneRun(const Evidence& first, const Evidence& second) {
  return !first.is_complete() && !second.is_complete() && first.info.run_id == second.info.run_id;
}

// Relabels the runs if `get_label` tells them all apart.
template <typename Getter>
bool TryRelabel(std::vector<LabeledRun>& runs, Getter get_label) {
  std::set<std::string> labels;
  for (const LabeledRun& run : runs) labels.insert(get_label(run));
  if (labels.size() < runs.size()) return false;
  for (LabeledRun& run : runs) run.label = get_label(run);
  return true;
}

}  // namespace

std::vector<fs::path> ListResultDirectories(std::span<const fs::path> arguments) {
  std::vector<fs::path> directories;
  std::set<fs::path> visited;
  for (const fs::path& argument : arguments) {
    for (const fs::path& directory : FindResultDirectories(argument)) {
      if (visited.insert(fs::canonical(directory)).second) directories.push_back(directory);
    }
  }
  return directories;
}

std::vector<LabeledRun> ReadRuns(std::span<const fs::path> directories) {
  const std::vector<fs::path> paths = ListResultDirectories(directories);
  // Parsing dominates, so it runs ahead of the merge on every core.
  const size_t thread_count = GetWorkerCount();
  std::vector<std::future<RunResult>> results;
  std::vector<LabeledRun> runs;
  std::vector<std::vector<RunResult>> parts;  // Indexed like `runs`.
  for (size_t index = 0; index < paths.size(); ++index) {
    while (results.size() < std::min(index + thread_count, paths.size())) {
      results.push_back(std::async(std::launch::async, ReadRunResult, paths[results.size()]));
    }
    RunResult result = results[index].get();
    auto run = std::ranges::find_if(parts, [&](const std::vector<RunResult>& others) {
      return AreOfOneRun(others.front().evidence, result.evidence);
    });
    if (run == parts.end()) {
      runs.push_back({paths[index].string()});
      run = parts.emplace(run);
    }
    run->push_back(std::move(result));
  }
  for (size_t run = 0; run < runs.size(); ++run) {
    runs[run].result = MergeRunResults(std::move(parts[run]));
  }

  const auto get_policy = [](const LabeledRun& run) { return FormatPolicy(run.result.evidence); };
  if (TryRelabel(runs, get_policy)) return runs;
  TryRelabel(runs,
             [](const LabeledRun& run) { return fs::canonical(run.label).filename().string(); });
  // A merged run's notes must not seem to be about the machine of its first directory.
  for (LabeledRun& run : runs) {
    if (run.result.evidence.is_merged) run.label += " and others";
  }
  return runs;
}

}  // namespace suvi
