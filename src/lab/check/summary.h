// The figures of one run: the content of summary.json, and its text form.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/check/run_result.h"

namespace suvi {

// The format version of summary.json and evidence.json. Adding a field does not change it.
inline constexpr int kResultFormatVersion = 1;

nlohmann::ordered_json BuildSummary(const RunResult& result);

struct SummaryRow {
  std::string label;
  std::string value;
};

// Returns the same rows for every summary; a figure that the run lacks is "-".
std::vector<SummaryRow> FormatSummaryRows(const nlohmann::ordered_json& summary);
// Returns the violations and the warnings about the run.
std::vector<std::string> FormatSummaryNotes(const nlohmann::ordered_json& summary);

}  // namespace suvi
