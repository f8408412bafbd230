// The files of an output directory. docs/results.md describes them.
#pragma once

#include <filesystem>

#include "lab/check/run_result.h"

namespace suvi {

inline constexpr std::string_view kEvidenceFileName = "evidence.json";
inline constexpr std::string_view kFlowsFileName = "flows.csv";
inline constexpr std::string_view kSummaryFileName = "summary.json";

inline std::array<std::filesystem::path, 3> ListResultFiles(
    const std::filesystem::path& directory) {
  return {directory / kFlowsFileName, directory / kSummaryFileName, directory / kEvidenceFileName};
}

// Writes flows.csv, summary.json and evidence.json, and creates `output_directory` if needed.
// Throws OperationError if a write fails.
void WriteRunResult(const RunResult& result, const FlowTable& flows,
                    const std::filesystem::path& output_directory);

// Writes summary.json alone.
void WriteSummary(const RunResult& result, const std::filesystem::path& path);

// Reads what WriteRunResult wrote. Throws InputError if a file is missing, malformed, of a later
// format version, or of another run.
RunResult ReadRunResult(const std::filesystem::path& directory);

}  // namespace suvi
