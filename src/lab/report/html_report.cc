#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "lab/check/summary.h"
#include "lab/report/heat_map.h"
#include "lab/report/report.h"

namespace suvi {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kDataMarker = "REPORT_DATA";
constexpr char kPageTemplate[] =
#include "page_template.inc"
    ;

constexpr size_t kMaxFaultCount = 1000;
constexpr size_t kMaxLoadPointCount = 300;

struct SizeClass {
  std::string_view name;
  uint64_t end_bytes;
};
constexpr auto kSizeClasses = std::to_array<SizeClass>(
    {{"Flows under 32 KB", 32'000}, {"32 KB to 1 MB", 1'000'000}, {"1 MB and more", UINT64_MAX}});

// Returns [seconds, percent] points: every percentile, and finer ones in the tail. Flows that did
// not complete keep the curve below 100%.
Json BuildDistribution(std::vector<double> times, size_t flow_count) {
  std::ranges::sort(times);
  Json points = Json::array();
  for (size_t rank = 0; rank < times.size();) {
    points.push_back({times[rank], 100.0 * static_cast<double>(rank + 1) / flow_count});
    rank += std::max<size_t>(std::min(times.size() / 100, (times.size() - rank) / 4), 1);
  }
  return {{"flow_count", flow_count}, {"points", std::move(points)}};
}

Json BuildDistributions(const std::vector<FlowResult>& flows) {
  Json distributions = Json::object();
  uint64_t begin_bytes = 0;
  for (const SizeClass& size_class : kSizeClasses) {
    std::vector<double> times;
    size_t flow_count = 0;
    for (const FlowResult& flow : flows) {
      if (flow.size_bytes < begin_bytes || flow.size_bytes >= size_class.end_bytes) continue;
      ++flow_count;
      if (flow.is_completed()) times.push_back(ToSeconds(flow.GetCompletionTime()));
    }
    distributions[std::string(size_class.name)] = BuildDistribution(std::move(times), flow_count);
    begin_bytes = size_class.end_bytes;
  }
  return distributions;
}

// Returns [seconds, Mbit/s] points for the sum of `series`, whose bins are kBinPeriods wide.
Json BuildLoadCurve(const Evidence& evidence, std::span<const std::vector<uint64_t>> series) {
  const Duration bin_width = kBinPeriods * evidence.probe_period();
  const size_t bin_count = evidence.fabric.active_duration / bin_width;
  const size_t step = bin_count / kMaxLoadPointCount + 1;
  const double step_s = ToSeconds(step * bin_width);
  std::vector<double> bytes(bin_count / step);
  for (const std::vector<uint64_t>& part : series) {
    for (size_t bin = 0; bin < std::min(part.size(), bytes.size() * step); ++bin) {
      bytes[bin / step] += static_cast<double>(part[bin]);
    }
  }
  Json points = Json::array();
  for (size_t index = 0; index < bytes.size(); ++index) {
    points.push_back({(static_cast<double>(index) + 0.5) * step_s,
                      std::round(8e-4 * bytes[index] / step_s) / 100});
  }
  return points;
}

Json EncodeHeatMap(const HeatMap& map) {
  Json rows = Json::array();
  for (const HeatMapRow& row : map.rows) {
    const std::string cells(row.percentages.begin(), row.percentages.end());
    rows.push_back(
        {{"label", row.label}, {"tier", row.tier}, {"cells", absl::Base64Escape(cells)}});
  }
  return {{"column_s", ToSeconds(map.column_width)}, {"rows", std::move(rows)}};
}

Json BuildRunData(const LabeledRun& run) {
  const Evidence& evidence = run.result.evidence;
  Json summary = BuildSummary(run.result);
  Json data = {{"label", run.label}, {"notes", FormatSummaryNotes(summary)}};
  for (const SummaryRow& row : FormatSummaryRows(summary)) data["figures"][row.label] = row.value;
  for (const Promise promise : kPromises) {
    const Verdict& verdict = run.result.verdicts[promise];
    data["promises"][std::string(GetName(promise))] = {{"outcome", GetName(verdict.outcome)},
                                                       {"detail", verdict.detail}};
  }
  Json& faults = summary["faults"];
  data["fault_count"] = faults.size();
  if (faults.size() > kMaxFaultCount) faults.erase(faults.begin() + kMaxFaultCount, faults.end());
  for (const char* key : {"simulated", "probe_period_s", "faults"}) {
    data[key] = summary[key];
  }
  data["duration_s"] = ToSeconds(evidence.fabric.active_duration);
  data["switch_count"] = evidence.topology.switches.size();
  data["host_count"] = evidence.topology.addresses.host_count();
  data["distributions"] = BuildDistributions(run.result.flows);
  data["offered"] = BuildLoadCurve(evidence, evidence.hosts.offered_bytes);
  data["received"] = BuildLoadCurve(evidence, {&evidence.hosts.received_bytes, 1});
  data["heat_map"] = EncodeHeatMap(BuildHeatMap(evidence));
  return data;
}

}  // namespace

void WriteHtmlReport(std::span<const LabeledRun> runs, const std::filesystem::path& path) {
  Json data = Json::array();
  for (const LabeledRun& run : runs) data.push_back(BuildRunData(run));
  // Without '<', no text can end the script element or open a comment in it.
  const std::string text = absl::StrReplaceAll(
      data.dump(-1, ' ', false, Json::error_handler_t::replace), {{"<", "\\u003c"}});
  std::string page = kPageTemplate;
  page.replace(page.find(kDataMarker), kDataMarker.size(), text);
  WriteTextFile(path, page);
}

}  // namespace suvi
