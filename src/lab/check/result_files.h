// The files of an output directory. docs/results.md describes them.
#pragma once

#include <filesystem>

#include "lab/check/run_result.h"

namespace suvi {

inline constexpr std::string_view kEvidenceFileName = "evidence.json";

// Writes flows.csv, summary.json and evidence.json, and creates `output_directory` if needed.
// Throws OperationError if a write fails.
void WriteRunResult(const RunResult& result, const FlowTable& flows, const HostRecords& records,
                    const std::filesystem::path& output_directory);

// Writes summary.json alone.
void WriteSummary(const RunResult& result, const std::filesystem::path& path);

// Reads what WriteRunResult wrote. Throws InputError if a file is missing, malformed, or of a later
// format version.
RunResult ReadRunResult(const std::filesystem::path& directory);

}  // namespace suvi
