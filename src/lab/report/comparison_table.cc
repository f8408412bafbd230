#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "lab/check/summary.h"
#include "lab/report/report.h"

namespace suvi {

std::string FormatComparison(std::span<const LabeledRun> runs) {
  // Each line starts with its label; the first holds the runs' labels.
  std::vector<std::vector<std::string>> lines = {{""}};
  std::vector<size_t> widths;
  std::string job_tables;
  std::string notes;
  for (const LabeledRun& run : runs) {
    const nlohmann::ordered_json summary = BuildSummary(run.result);
    std::vector<SummaryRow> rows = FormatSummaryRows(summary);
    for (const Promise promise : kPromises) {
      rows.push_back({fmt::format("Promise: {}", GetName(promise)),
                      std::string(GetName(run.result.verdicts[promise].outcome))});
    }
    lines[0].push_back(run.label);
    widths.push_back(run.label.size());
    for (size_t index = 0; index < rows.size(); ++index) {
      if (index + 1 == lines.size()) lines.push_back({rows[index].label});
      lines[index + 1].push_back(rows[index].value);
      widths.back() = std::max(widths.back(), rows[index].value.size());
    }
    // The rows above describe a single job.
    if (summary["jobs"].size() > 1) job_tables += FormatJobTable(summary, "Job of " + run.label);
    for (const std::string& note : FormatSummaryNotes(summary)) {
      notes += fmt::format("[{}] {}\n", run.label, note);
    }
  }

  std::string text;
  for (const std::vector<std::string>& line : lines) {
    if (std::ranges::count(line, "-") == std::ssize(runs)) continue;
    text += fmt::format("{:<24}", line[0]);
    for (size_t run = 0; run < runs.size(); ++run) {
      text += fmt::format("{:>{}}", line[run + 1], widths[run] + 3);
    }
    text += '\n';
  }
  text += job_tables;
  return notes.empty() ? text : text + '\n' + notes;
}

}  // namespace suvi
