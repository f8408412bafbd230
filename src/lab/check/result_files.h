// The files of an output directory. docs/results.md describes them.
#pragma once

#include <filesystem>

#include "lab/check/run_result.h"

namespace suvi {

inline constexpr std::string_view kEvidenceFileName = "evidence.json";
inline constexpr std::string_view kFlowsFileName = "flows.csv";
inline constexpr std::string_view kSummaryFileName = "summary.json";
inline constexpr std::string_view kPageFileName = "report.html";
// A new result is written to the first subdirectory. Renaming that to the second commits it, and
// its files then move out one by one.
inline constexpr std::string_view kStagingDirectoryName = ".suvi-staging";
inline constexpr std::string_view kCommittedDirectoryName = ".suvi-committed";

inline std::array<std::filesystem::path, 3> ListResultFiles(
    const std::filesystem::path& directory) {
  return {directory / kFlowsFileName, directory / kSummaryFileName, directory / kEvidenceFileName};
}

// Writes flows.csv, summary.json and evidence.json, and creates `output_directory` if needed.
// Removes the page of an earlier result. Throws OperationError if a write fails, which leaves that
// result as it was.
void WriteRunResult(const RunResult& result, const FlowTable& flows,
                    const std::filesystem::path& output_directory);

// Removes report.html from `directory`, unless another program wrote it.
void RemoveReportPage(const std::filesystem::path& directory);
// Returns the line with which the page of the parent directory says that it shows the result in
// `result_directory`. Replacing that result removes such a page.
std::string FormatPageMarker(const std::filesystem::path& result_directory);

// Writes summary.json alone.
void WriteSummary(const RunResult& result, const std::filesystem::path& path);

// Reads what WriteRunResult wrote. Throws InputError if a file is missing, malformed, of a later
// format version, or of another run.
RunResult ReadRunResult(const std::filesystem::path& directory);

}  // namespace suvi
