// A result's flows.csv.
#pragma once

#include <filesystem>
#include <ostream>

#include "lab/check/run_result.h"

namespace suvi {

void WriteFlowResults(const RunResult& result, const FlowTable& flows, std::ostream& file);

// Adds the rows to `result`, which must have its evidence and jobs. Returns whether fct_s and
// status agree with the columns that they are derived from.
bool ReadFlowResults(const std::filesystem::path& path, RunResult& result);

}  // namespace suvi
