// Merges the results of machines and compares runs.
#pragma once

#include <filesystem>
#include <span>

#include "lab/check/run_result.h"

namespace suvi {

struct LabeledRun {
  std::string label;
  RunResult result;
};

// Returns each result directory once. A directory without a result stands for its subdirectories,
// so the output of `suvi compare` can be named.
std::vector<std::filesystem::path> ListResultDirectories(
    std::span<const std::filesystem::path> arguments);

// Reads what ListResultDirectories finds, and merges the machines' parts of one run.
// Runs are labeled by their policies if those differ, and otherwise by their directories.
std::vector<LabeledRun> ReadRuns(std::span<const std::filesystem::path> directories);

// Returns a line for each run that differs from the first in more than its settings, or that ran
// without ordering.
std::vector<std::string> ListSetupWarnings(std::span<const LabeledRun> runs);

// Returns a table with one column for each run, followed by the runs' violations and warnings.
std::string FormatComparison(std::span<const LabeledRun> runs);

// Writes one self-contained page. `result_directories` hold the runs; see FormatPageMarker. Throws
// OperationError if the write fails.
void WriteHtmlReport(std::span<const LabeledRun> runs, const std::filesystem::path& path,
                     std::span<const std::filesystem::path> result_directories = {});

}  // namespace suvi
