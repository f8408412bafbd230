// The statistics of one run: the content of summary.json, and its text form.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/check/run_result.h"

namespace suvi {

// The format version of summary.json and evidence.json. Adding a field does not change it.
inline constexpr int kResultFormatVersion = 1;

nlohmann::ordered_json BuildSummary(const RunResult& result);

// Returns the policy's name, or "suvi / hula" for machines that differ.
std::string FormatPolicy(const Evidence& evidence);

struct SummaryRow {
  std::string label;
  std::string value;
};

// Returns the same rows for every summary; a figure that the run lacks is "-".
std::vector<SummaryRow> FormatSummaryRows(const nlohmann::ordered_json& summary);
// Returns the `max_count` longest or incomplete entries of "jobs", in their own order.
nlohmann::ordered_json SelectLongestJobs(const nlohmann::ordered_json& summary, size_t max_count);
// Returns a blank line and a table of the jobs' times and bounds; nothing for a run without jobs.
std::string FormatJobTable(const nlohmann::ordered_json& summary, std::string_view heading);
// Returns the violations and the warnings about the run.
std::vector<std::string> FormatSummaryNotes(const nlohmann::ordered_json& summary);

}  // namespace suvi
