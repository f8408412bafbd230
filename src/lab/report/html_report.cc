#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "base/text_file.h"
#include "core/config/settings_table.h"
#include "lab/check/load_statistics.h"
#include "lab/check/result_files.h"
#include "lab/check/summary.h"
#include "lab/report/flow_lists.h"
#include "lab/report/heat_map.h"
#include "lab/report/report.h"
#include "lab/report/run_setup.h"
#include "lab/workload/parallel_tasks.h"

namespace suvi {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kDataMarker = "REPORT_DATA";
constexpr char kPageTemplate[] =
#include "page_template.inc"
    ;

constexpr int64_t kMaxLoadPointCount = 300;
constexpr size_t kMaxJobCount = 1000;

struct SizeClass {
  std::string_view name;
  uint64_t end_bytes;
};
constexpr auto kSizeClasses = std::to_array<SizeClass>(
    {{"Flows under 32 KB", 32'000}, {"32 KB to 1 MB", 1'000'000}, {"1 MB and more", UINT64_MAX}});

// Returns [seconds, percent] points: every percentile, and finer ones in the tail. Flows that did
// not complete keep the curve below 100%.
template <typename Predicate>
Json BuildDistribution(std::span<const FlowResult> flows, Predicate is_included) {
  std::vector<double> times;
  size_t flow_count = 0;
  for (const FlowResult& flow : flows) {
    if (!is_included(flow)) continue;
    ++flow_count;
    if (flow.is_completed()) times.push_back(ToSeconds(flow.GetCompletionTime()));
  }
  SortInParallel(times);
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
    distributions[std::string(size_class.name)] =
        BuildDistribution(flows, [&](const FlowResult& flow) {
          return flow.size_bytes >= begin_bytes && flow.size_bytes < size_class.end_bytes;
        });
    begin_bytes = size_class.end_bytes;
  }
  const bool has_classes = std::ranges::any_of(
      flows, [](const FlowResult& flow) { return flow.traffic_class != kDefaultClass; });
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    distributions[fmt::format("Class {}", kTrafficClassNames[index])] = BuildDistribution(
        flows, [&](const FlowResult& flow) { return has_classes && flow.traffic_class == index; });
  }
  return distributions;
}

// The fault log also has the pause and resume of a switch that a signal from outside has stopped.
bool IsPartOfUnplannedPause(const Evidence& evidence, const Incident& incident) {
  const FaultAction action = incident.fault.action;
  return (action == FaultAction::kPause || action == FaultAction::kResume) &&
         std::ranges::any_of(evidence.fabric.unplanned_pauses, [&](const UnplannedPause& pause) {
           return pause.switch_id == incident.target &&
                  pause.begin <= incident.begin + evidence.bin_width() &&
                  incident.begin <= pause.end + evidence.bin_width();
         });
}

// Returns the end of the time axis: shortly after the last flow, fault and drain.
Duration FindAxisEnd(const RunResult& result, std::span<const Incident> incidents) {
  const FabricEvidence& fabric = result.evidence.fabric;
  Duration end{};
  for (const Incident& incident : incidents) {
    if (incident.kind != IncidentKind::kUnplannedPause &&
        !IsPartOfUnplannedPause(result.evidence, incident)) {
      end = incident.begin;
    }
  }
  for (const FlowResult& flow : result.flows) {
    end = std::max(end, flow.is_completed() ? flow.finish : fabric.active_duration);
  }
  return end == Duration::zero() || result.flows.empty()
             ? fabric.active_duration
             : std::min(end + end / 25, fabric.duration);
}

// Returns the [seconds, Mbit/s] points at which the steps of the curve begin. The bytes of
// `series` lie before `data_end`, which may be inside a bin.
Json BuildLoadCurve(const ByteSeries& series, Duration data_end, Duration axis_end,
                    Duration min_step) {
  const Duration step =
      (std::max(axis_end / kMaxLoadPointCount, min_step) / series.bin_width + 1) * series.bin_width;
  const Duration end = std::min(data_end, axis_end);
  Json points = Json::array();
  double megabits = 0;
  for (Duration begin{}; begin < end; begin += step) {
    const double width_s = ToSeconds(std::min(step, data_end - begin));
    megabits = std::round(8e-4 * series.SumBytes(begin, begin + step) / width_s) / 100;
    points.push_back({ToSeconds(begin), megabits});
  }
  if (end < axis_end) points.push_back({ToSeconds(end), 0});
  points.push_back({ToSeconds(axis_end), end < axis_end ? 0 : megabits});
  return points;
}

// Returns a curve for each class with any load.
Json BuildClassCurves(const Evidence& evidence, Duration axis_end, Duration min_step) {
  Json curves = Json::object();
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    ByteSeries sum{.bin_width = evidence.probe_period()};
    for (const auto& [traffic_class, series] : evidence.fabric.class_loads) {
      if (traffic_class != index) continue;
      for (int64_t bin = 0; bin < std::ssize(series.bytes); ++bin) {
        sum.SpreadBytes(bin * series.bin_width, (bin + 1) * series.bin_width, series.bytes[bin]);
      }
    }
    if (sum.bytes.empty()) continue;
    curves[std::string(kTrafficClassNames[index])] =
        BuildLoadCurve(sum, evidence.fabric.duration, axis_end, min_step);
  }
  return curves;
}

Json EncodeHeatMap(const std::vector<HeatMapTier>& tiers) {
  Json encoded = Json::array();
  for (const HeatMapTier& tier : tiers) {
    Json rows = Json::array();
    for (const HeatMapRow& row : tier.rows) {
      rows.push_back(Json::array(
          {row.label, absl::Base64Escape(std::string(row.cells.begin(), row.cells.end()))}));
    }
    encoded.push_back({{"name", tier.name},
                       {"column_s", ToSeconds(tier.column_width)},
                       {"rows", std::move(rows)},
                       {"notable_rows", SelectNotableRows(tier)}});
  }
  return encoded;
}

void EncodeCause(const FlowCause& cause, Json& row) {
  row["cause"] = GetName(cause.kind);
  row["detail"] = cause.detail;
  row["parts"] = Json::array();
  for (const TimePart& part : cause.parts) {
    row["parts"].push_back(
        {{"cause", GetName(part.kind)}, {"time_s", ToSeconds(part.time)}, {"detail", part.detail}});
  }
}

// Has the longest jobs, and all that have a cause.
Json EncodeJobs(const Json& summary, const std::map<JobIndex, FlowCause>& causes) {
  std::set<std::string> names;
  for (const Json& job : SelectLongestJobs(summary, kMaxJobCount)) names.insert(job["name"]);
  Json encoded = Json::array();
  for (JobIndex index = 0; index < summary["jobs"].size(); ++index) {
    const Json& job = summary["jobs"][index];
    const auto cause = causes.find(index);
    if (cause == causes.end() && !names.contains(job["name"])) continue;
    encoded.push_back(job);
    if (cause != causes.end()) EncodeCause(cause->second, encoded.back());
  }
  return encoded;
}

Json EncodeFlows(std::span<const ListedFlow> flows) {
  Json encoded = Json::array();
  for (const auto& [id, flow, cause] : flows) {
    encoded.push_back(
        {{"id", id},
         {"source", flow.source},
         {"destination", flow.destination},
         {"size_bytes", flow.size_bytes},
         {"class", kTrafficClassNames[flow.traffic_class]},
         {"start_s", flow.start == kNoTime ? Json() : Json(ToSeconds(flow.start))},
         {"fct_s", flow.is_completed() ? Json(ToSeconds(flow.GetCompletionTime())) : Json()},
         {"ideal_fct_s", ToSeconds(flow.ideal_time)}});
    EncodeCause(cause, encoded.back());
  }
  return encoded;
}

Json EncodeIncidents(std::span<const Incident> incidents) {
  Json encoded = Json::array();
  for (const Incident& incident : incidents) {
    encoded.push_back({{"at_s", ToSeconds(incident.begin)},
                       {"kind", GetName(incident.kind)},
                       {"action", incident.action},
                       {"effect", incident.effect}});
  }
  return encoded;
}

// Returns how much of the run the verdicts covered, and what they would say with no exemption
// applied.
Json DescribeCoverage(const RunResult& result) {
  const BalanceStatistics& balance = result.verdicts.balance;
  const FailoverStatistics& failover = result.verdicts.failover;
  const auto format_share = [](uint64_t part, uint64_t total) {
    return fmt::format("{}% of {}", 100 * part / total, total);
  };
  Json rows = Json::object();
  if (failover.fault_count > 0) {
    rows["Faults judged"] = format_share(failover.judged_fault_count, failover.fault_count);
    rows["Slowest failover, with no exemption"] =
        fmt::format("{:.1f} periods", ToSeconds(failover.longest_without_exemption) /
                                          ToSeconds(result.evidence.probe_period()));
  }
  if (balance.loaded_count > 0) {
    rows["Loaded link-windows judged"] = format_share(balance.judged_count, balance.loaded_count);
    rows["Balance violations, with no exemption"] = balance.violation_count_without_exemptions;
  }
  return rows;
}

// Adds the verdicts, the statistics and the settings.
void AddTables(const RunResult& result, Json summary, Json& data) {
  for (const SummaryRow& row : DescribeSetup(result)) data["setup"][row.label] = row.value;
  for (const SummaryRow& row : FormatSummaryRows(summary))
    data["statistics"][row.label] = row.value;
  for (const Promise promise : kPromises) {
    const Verdict& verdict = result.verdicts[promise];
    data["promises"][std::string(GetName(promise))] = {
        {"outcome", GetName(verdict.outcome)},
        {"detail", verdict.detail},
        {"violation_count", verdict.violations.count},
        {"violations", verdict.violations.examples}};
  }
  data["coverage"] = DescribeCoverage(result);
  data["changed_settings"] = Json::array();
  for (const auto& [key, value] : FormatChangedSettings(result.evidence.topology.settings)) {
    data["changed_settings"].push_back(key);
  }
  data["settings"] = summary["settings"];
  // Without these, the notes are the warnings alone.
  summary["promise_details"] = Json::object();
  data["notes"] = FormatSummaryNotes(summary);
  for (const char* key : {"settings", "promise_details", "faults", "jobs", "largest_flows"})
    summary.erase(key);
  data["summary"] = summary.flatten();
}

Json BuildRunData(const LabeledRun& run) {
  const Evidence& evidence = run.result.evidence;
  const Json summary = BuildSummary(run.result);
  const bool is_unordered = evidence.topology.settings.unsafe_disable_ordering;
  Json data = {{"label", run.label + (is_unordered ? " (ordering off)" : "")},
               {"simulated", evidence.info.is_simulated},
               {"model", summary["model"]}};
  AddTables(run.result, summary, data);

  const std::vector<Incident> incidents = ListIncidents(evidence);
  const FlowLists lists = ListNotableFlows(run.result, incidents);
  data["jobs"] = EncodeJobs(summary, lists.job_causes);
  data["incidents"] = EncodeIncidents(incidents);
  data["longest_flows"] = EncodeFlows(lists.by_completion_time);
  data["most_delayed_flows"] = EncodeFlows(lists.by_slowdown);
  data["incomplete_flows"] = EncodeFlows(lists.incomplete);
  data["incomplete_count"] = run.result.flows.size() - run.result.flow_statistics.completed_count;
  data["distributions"] = BuildDistributions(run.result.flows);

  const Duration end = FindAxisEnd(run.result, incidents);
  data["duration_s"] = ToSeconds(end);
  data["offered"] = BuildLoadCurve(SumOfferedBytes(evidence), GetOfferEnd(evidence), end, {});
  // Shorter steps would show single batches.
  const Duration min_step =
      std::min(4 * evidence.topology.settings.batch_interval.value(), end / 16);
  data["received"] =
      BuildLoadCurve(SumReceivedBytes(evidence), evidence.fabric.duration, end, min_step);
  data["class_loads"] = BuildClassCurves(evidence, end, min_step);
  data["largest_flows"] = summary["largest_flows"];
  data["flow_count"] = run.result.flows.size();
  data["heat_map"] = EncodeHeatMap(BuildHeatMap(evidence, end));
  return data;
}

}  // namespace

void WriteHtmlReport(std::span<const LabeledRun> runs, const std::filesystem::path& path,
                     std::span<const std::filesystem::path> result_directories) {
  Json data = {{"warnings", ListSetupWarnings(runs)}};
  for (const LabeledRun& run : runs) data["runs"].push_back(BuildRunData(run));
  // Without '<', no text can end the script element or open a comment in it.
  const std::string text = absl::StrReplaceAll(
      data.dump(-1, ' ', false, Json::error_handler_t::replace), {{"<", "\\u003c"}});
  std::string page = kPageTemplate;
  for (const std::filesystem::path& directory : result_directories) {
    std::error_code error;
    if (std::filesystem::equivalent(directory / "..", std::filesystem::absolute(path).parent_path(),
                                    error)) {
      page.insert(page.find("</head>"), FormatPageMarker(directory) + '\n');
    }
  }
  page.replace(page.find(kDataMarker), kDataMarker.size(), text);
  ReplaceTextFile(path, page);
}

}  // namespace suvi
