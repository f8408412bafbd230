#include <fmt/format.h>

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "core/config/values.h"
#include "lab/check/summary.h"

namespace suvi {
namespace {

using Json = nlohmann::ordered_json;

// Of one kind.
constexpr size_t kMaxNoteCount = 3;

std::string FormatSeconds(double seconds) {
  if (seconds >= 1) return fmt::format("{:.2f} s", seconds);
  return fmt::format("{:.{}f} ms", seconds * 1e3, seconds >= 0.01 ? 1 : 2);
}

std::string FormatShare(double share) {
  return fmt::format("{:.{}f}%", 100 * share, share > 0 && share < 0.01 ? 3 : 1);
}

std::string FormatBitRate(double bits_per_second) {
  if (bits_per_second < 1e5) return fmt::format("{:.1f} kbit/s", bits_per_second / 1e3);
  return bits_per_second >= 1e9 ? fmt::format("{:.2f} Gbit/s", bits_per_second / 1e9)
                                : fmt::format("{:.1f} Mbit/s", bits_per_second / 1e6);
}

std::string FormatByteCount(double byte_count) {
  if (byte_count < 1e5) return fmt::format("{:.1f} KB", byte_count / 1e3);
  return byte_count >= 1e9 ? fmt::format("{:.2f} GB", byte_count / 1e9)
                           : fmt::format("{:.1f} MB", byte_count / 1e6);
}

// Returns the job's time over its bound; empty if it lacks either.
std::optional<double> ComputeJobRatio(const Json& job) {
  if (job["duration_s"].is_null() || job["lower_bound_s"].is_null()) return std::nullopt;
  return job["duration_s"].get<double>() / std::max(job["lower_bound_s"].get<double>(), 1e-9);
}

void AddCompletionRows(const Json& summary, std::vector<SummaryRow>& rows) {
  const Json& flows = summary["flows"];
  const bool has_times = flows["completed"] != 0;
  rows.push_back(
      {"Flows completed", flows["total"] == 0 && summary["load"]["other_sent_bps"] != 0
                              ? "-"
                              : flows["completed"].dump() + " of " + flows["total"].dump()});
  for (const char* key : {"p50", "p99", "max"}) {
    rows.push_back({fmt::format("Completion time, {}", key),
                    has_times ? FormatSeconds(summary["fct_s"][key]) : "-"});
  }
  for (const char* key : {"p50", "p99"}) {
    rows.push_back(
        {fmt::format("Slowdown, {}", key),
         has_times ? fmt::format("{:.2f}", summary["slowdown"][key].get<double>()) : "-"});
  }

  double longest_s = 0;
  double duration_sum_s = 0;
  double bound_sum_s = 0;
  size_t incomplete_count = 0;
  bool has_all_bounds = true;
  for (const Json& job : summary["jobs"]) {
    if (job["duration_s"].is_null()) {
      ++incomplete_count;
      continue;
    }
    longest_s = std::max<double>(longest_s, job["duration_s"]);
    duration_sum_s += job["duration_s"].get<double>();
    if (job["lower_bound_s"].is_null()) {
      has_all_bounds = false;
    } else {
      bound_sum_s += job["lower_bound_s"].get<double>();
    }
  }
  rows.push_back({"Longest job", "-"});
  rows.push_back({"All jobs: time / bound", "-"});
  if (incomplete_count > 0) {
    // A job's other flows may have completed on the machines that are missing.
    if (!summary["missing_machines"].empty()) return;
    rows.end()[-2].value = fmt::format("{} incomplete", incomplete_count);
  } else if (!has_all_bounds) {
    rows.end()[-2].value = FormatSeconds(longest_s);
  } else if (bound_sum_s > 0) {
    rows.end()[-2].value = FormatSeconds(longest_s);
    rows.back().value = fmt::format("{:.2f}", duration_sum_s / bound_sum_s);
  }
}

// A run with only the default class has no figures in these rows.
void AddClassRows(const Json& summary, std::vector<SummaryRow>& rows) {
  const Json& classes = summary["classes"];
  const auto is_used = [](const Json& entry) {
    return entry["flows"] != 0 || entry["delivered_bytes"] != 0;
  };
  const bool has_classes =
      std::ranges::count_if(classes, is_used) > (is_used(classes["default"]) ? 1 : 0);
  for (const auto& item : classes.items()) {
    const Json& entry = item.value();
    const auto add_row = [&](std::string_view label, const char* count_key, std::string value) {
      rows.push_back({fmt::format("{}: {}", item.key(), label),
                      has_classes && entry[count_key] != 0 ? std::move(value) : "-"});
    };
    add_row("delivered", "delivered_bytes", FormatByteCount(entry["delivered_bytes"]));
    add_row("completed", "flows", entry["completed"].dump() + " of " + entry["flows"].dump());
    add_row("time, p99", "completed", FormatSeconds(entry["fct_s"]["p99"]));
    add_row("slowdown, p99", "completed",
            fmt::format("{:.2f}", entry["slowdown"]["p99"].get<double>()));
  }
}

std::string FormatLargestFlows(const Json& summary) {
  constexpr size_t kMaxFlowRowCount = 10;
  constexpr std::string_view kRowFormat = "{:<22} {:<22} {:<9} {:<9} {:>10}\n";
  const Json& flows = summary["largest_flows"];
  if (flows.empty()) return "";
  std::string text = '\n' + fmt::format(kRowFormat, "Largest flows: source", "Destination",
                                        "Protocol", "Class", "About");
  for (size_t index = 0; index < std::min(flows.size(), kMaxFlowRowCount); ++index) {
    const auto get_text = [&](const char* key) { return flows[index][key].get<std::string>(); };
    text +=
        fmt::format(kRowFormat, get_text("source"), get_text("destination"), get_text("protocol"),
                    get_text("class"), FormatByteCount(flows[index]["estimated_bytes"]));
  }
  return text;
}

void AddInversionNotes(const Json& summary, std::vector<std::string>& notes) {
  const Json& inversions = summary["priority_inversions"];
  // A late switch makes every class wait.
  if (inversions["count"] == 0 || summary["cpu_limited"]) return;
  const Json& worst = inversions["links"].front();
  notes.push_back(
      fmt::format("Priority inversion: {} packets waited for {} at the link {}, which spent {} on "
                  "that and higher "
                  "classes and {} on lower ones. The run has {} such cases",
                  worst["class"].get<std::string>(), FormatSeconds(worst["wait_s"]),
                  worst["link"].get<std::string>(), FormatSeconds(worst["own_s"]),
                  FormatSeconds(worst["lower_s"]), inversions["count"].dump()));
}

std::string FormatModel(const Json& summary) {
  if (summary["model"].is_null()) return "-";
  const Json& core_count = summary["simulated_cores"];
  return summary["model"].get<std::string>() +
         (core_count.is_null() ? "" : fmt::format(", --cores {}", core_count.dump()));
}

uint64_t CountGivenUpPackets(const Json& switches) {
  uint64_t count = 0;
  for (const char* key : {"dropped", "unconfirmed"}) {
    for (const Json& reason_count : switches[key]) count += reason_count.get<uint64_t>();
  }
  return count;
}

void AddFabricRows(const Json& summary, std::vector<SummaryRow>& rows) {
  const Json& packets = summary["packets"];
  const Json& switches = summary["switches"];
  const Json& failover = summary["failover"];
  const bool has_flowlets = !switches["whole_flowlet_byte_share"].is_null() &&
                            !switches["packets_per_hop_choice"].is_null();
  const bool has_failover = failover["links"] != 0;
  const Json& load = summary["load"];
  const bool has_flows = summary["flows"]["total"] != 0 || load["achieved_bps"] != 0;
  const bool has_other_load = load["other_sent_bps"] != 0 || load["other_received_bps"] != 0;
  const auto format_count = [&](const char* key) {
    return has_flows && !packets[key].is_null() ? packets[key].dump() : "-";
  };
  const auto format_load = [&](const char* key, bool is_measured) {
    return is_measured ? FormatBitRate(load[key]) : "-";
  };
  rows.insert(
      rows.end(),
      {{"Packets sent", format_count("sent")},
       {"Packets reordered", format_count("reordered")},
       {"Packets missing", format_count("missing")},
       {"Packets given up", has_flows ? "-" : std::to_string(CountGivenUpPackets(switches))},
       {"Bytes retransmitted", FormatShare(switches["retransmitted_byte_share"])},
       {"Bytes in whole flowlets",
        has_flowlets ? FormatShare(switches["whole_flowlet_byte_share"]) : "-"},
       {"Packets per hop choice",
        has_flowlets ? fmt::format("{:.1f}", switches["packets_per_hop_choice"].get<double>())
                     : "-"},
       {"Packets resequenced", FormatShare(switches["resequenced_share"])},
       {"Resequencing wait, p99",
        switches["resequenced"] == 0 ? "-" : FormatSeconds(switches["resequencing_wait_s"]["p99"])},
       {"Slowest failover",
        has_failover ? fmt::format("{:.1f} periods, {}", failover["max_periods"].get<double>(),
                                   FormatSeconds(failover["max_s"]))
                     : "-"},
       {"Longest delivery gap", has_failover && packets["received"] != 0
                                    ? FormatSeconds(failover["longest_delivery_gap_s"])
                                    : "-"},
       {"Offered load", format_load("offered_bps", has_flows)},
       {"Achieved load", format_load("achieved_bps", has_flows)},
       {"Other programs sent", format_load("other_sent_bps", has_other_load)},
       {"Other programs received", format_load("other_received_bps", has_other_load)},
       {"Switch lateness, p99",
        summary["simulated"] ? "-" : FormatSeconds(summary["lateness"]["switches_s"]["p99"])},
       {"CPU-limited", summary["cpu_limited"] ? "yes" : "no"},
       {"Time base", summary["simulated"] ? "simulated" : "real"},
       {"Model", FormatModel(summary)}});
}

// The notes of one kind, keyed by their severity.
using RankedNotes = std::multimap<double, std::string, std::greater<>>;

void AddWorstNotes(const RankedNotes& ranked, std::vector<std::string>& notes) {
  auto entry = ranked.begin();
  for (size_t rank = 0; rank < std::min(ranked.size(), kMaxNoteCount); ++rank) {
    notes.push_back(entry++->second);
  }
  if (entry == ranked.end()) return;
  notes.back() +=
      fmt::format("; machines[] in the summary has {} more", ranked.size() - kMaxNoteCount);
}

std::string DescribeCpuLimit(const std::string& address, const Json& lateness) {
  return fmt::format(
      "CPU-limited: machine {} set the pace of its flows, except those that full links held back. "
      "Its switches ran late for {} of the time (the worst one for {}), and its hosts by {} at "
      "p99{}. It needs more cores, less traffic or a longer batch_interval",
      address, FormatShare(lateness["mean_late_share"]), FormatShare(lateness["max_late_share"]),
      FormatSeconds(lateness["hosts_s"]["p99"]),
      lateness["host_late_share"] == 0
          ? ""
          : " and for " + FormatShare(lateness["host_late_share"]) + " of the time");
}

std::string DescribePeer(const std::string& address, const Json& peer) {
  return fmt::format(
      "the links from machine {} to {} had {} added to the mean round trip, lost {} of their "
      "datagrams, and were silent for {} of the time",
      address, peer["address"].get<std::string>(), FormatSeconds(peer["round_trip_s"]),
      FormatShare(peer["loss_share"]), FormatShare(peer["silent_share"]));
}

void AddMachineNotes(const Json& summary, std::vector<std::string>& notes) {
  RankedNotes cpu_notes;
  RankedNotes stall_notes;
  RankedNotes pair_notes;
  for (const Json& machine : summary["machines"]) {
    const std::string address = machine["address"];
    const Json& lateness = machine["lateness"];
    if (machine["cpu_limited"]) {
      cpu_notes.emplace(lateness["mean_late_share"], DescribeCpuLimit(address, lateness));
    }
    if (const double pause_s = lateness["longest_unplanned_pause_s"]; pause_s > 0) {
      stall_notes.emplace(
          pause_s,
          fmt::format("{} unplanned pauses of switches on machine {}, the longest of {}",
                      lateness["unplanned_pauses"].dump(), address, FormatSeconds(pause_s)));
    }
    if (const double stall_s = lateness["hosts_s"]["max"];
        stall_s > kLatePeriods * summary["probe_period_s"].get<double>()) {
      // The histogram's last bucket has no upper bound.
      const double last_bound_s =
          ToSeconds(DurationHistogram::GetUpperBound(DurationHistogram::kBucketCount - 2));
      stall_notes.emplace(stall_s, fmt::format("the hosts on machine {} stalled for {} {}", address,
                                               stall_s > 1.1 * last_bound_s ? "over" : "up to",
                                               FormatSeconds(std::min(stall_s, last_bound_s))));
    }
    if (const Json& peer = machine["worst_peer"]; !peer.is_null() && peer["severity"] > 1) {
      pair_notes.emplace(peer["severity"], DescribePeer(address, peer));
    }
  }
  for (const RankedNotes* ranked : {&cpu_notes, &stall_notes, &pair_notes}) {
    AddWorstNotes(*ranked, notes);
  }
}

}  // namespace

std::vector<SummaryRow> FormatSummaryRows(const Json& summary) {
  std::vector<SummaryRow> rows;
  AddCompletionRows(summary, rows);
  AddClassRows(summary, rows);
  AddFabricRows(summary, rows);
  return rows;
}

Json SelectLongestJobs(const Json& summary, size_t max_count) {
  const Json& jobs = summary["jobs"];
  std::vector<std::pair<double, size_t>> ranks;
  ranks.reserve(jobs.size());
  for (const Json& job : jobs) {
    ranks.emplace_back(job["duration_s"].is_null() ? -HUGE_VAL : -job["duration_s"].get<double>(),
                       ranks.size());
  }
  std::ranges::sort(ranks);
  ranks.resize(std::min(ranks.size(), max_count));
  std::ranges::sort(ranks, {}, &std::pair<double, size_t>::second);
  Json selected = Json::array();
  for (const auto& [rank, index] : ranks) selected.push_back(jobs[index]);
  return selected;
}

std::string FormatJobTable(const Json& summary, std::string_view heading) {
  constexpr size_t kMaxJobCount = 10;
  constexpr std::string_view kRowFormat = "{:<24} {:>11} {:>12} {:>13}\n";
  const size_t job_count = summary["jobs"].size();
  if (job_count == 0) return "";
  std::string text = '\n' + fmt::format(kRowFormat, heading, "Time", "Lower bound", "Time / bound");
  for (const Json& job : SelectLongestJobs(summary, kMaxJobCount)) {
    const auto format_time = [&](const char* key) {
      return job[key].is_null() ? "-" : FormatSeconds(job[key]);
    };
    const std::optional<double> ratio = ComputeJobRatio(job);
    text +=
        fmt::format(kRowFormat, Quote(job["name"].get<std::string>()), format_time("duration_s"),
                    format_time("lower_bound_s"), ratio ? fmt::format("{:.2f}", *ratio) : "-");
  }
  if (job_count > kMaxJobCount) {
    text += fmt::format("{} more jobs are in summary.json\n", job_count - kMaxJobCount);
  }
  return text;
}

std::vector<std::string> FormatSummaryNotes(const Json& summary) {
  std::vector<std::string> notes;
  for (const auto& [name, details] : summary["promise_details"].items()) {
    const size_t count = details["violation_count"];
    const size_t printed_count = std::min(details["violations"].size(), kMaxNoteCount);
    for (size_t index = 0; index < printed_count; ++index) {
      notes.push_back(fmt::format("{}: {}", name, details["violations"][index].get<std::string>()));
    }
    if (count > printed_count) {
      notes.push_back(fmt::format("{}: {} more violations", name, count - printed_count));
    }
  }
  if (const std::vector<std::string> machines = summary["missing_machines"]; !machines.empty()) {
    notes.push_back(
        fmt::format("no result from {} machine{}, whose hosts and counters are left out: {}",
                    machines.size(), machines.size() == 1 ? "" : "s", fmt::join(machines, ", ")));
  }
  if (const std::vector<std::string> keys = summary["differing_settings"]; !keys.empty()) {
    notes.push_back(fmt::format("Warning: the machines differ in {}", fmt::join(keys, ", ")));
  }
  if (const uint64_t count = summary["flows"]["presumed_dependencies"]; count > 0) {
    notes.push_back(fmt::format(
        "{} dependencies on silent machines or hosts were presumed to have ended, so flows may "
        "have started before their `after` flows ended",
        count));
  }
  if (const uint64_t count = summary["flows"]["cancelled"]; count > 0) {
    notes.push_back(fmt::format(
        "{} flows did not start, because they depend on flows of a machine that stayed silent",
        count));
  }
  if (summary["flows"]["total"] != 0 &&
      (summary["load"]["other_sent_bps"] != 0 || summary["load"]["other_received_bps"] != 0)) {
    notes.emplace_back(
        "other programs used the fabric. Their load is the mean of their ports' counters over the "
        "run; packets, flows, offered and achieved load, and `order` cover only the flow file");
  }
  if (summary["underlay_limited"]) {
    notes.push_back(fmt::format(
        "Underlay-limited: the network between machines set the pace, not the link rates. At the "
        "worst machine it added {} to the mean round trip, and lost {} of the datagrams. Use lower "
        "rates or a longer batch_interval",
        FormatSeconds(summary["underlay"]["round_trip_s"]),
        FormatShare(summary["underlay"]["loss_share"])));
  }
  AddInversionNotes(summary, notes);
  AddMachineNotes(summary, notes);
  return notes;
}

std::string FormatRunResult(const RunResult& result) {
  const Json summary = BuildSummary(result);
  std::string text;
  for (const SummaryRow& row : FormatSummaryRows(summary)) {
    if (row.value != "-") text += fmt::format("{:<24}{}\n", row.label, row.value);
  }
  text += FormatJobTable(summary, "Job") + FormatLargestFlows(summary) + '\n';
  for (const Promise promise : kPromises) {
    const Verdict& verdict = result.verdicts[promise];
    text +=
        fmt::format("{:<12}{:<15}{}\n", GetName(promise), GetName(verdict.outcome), verdict.detail);
  }
  const std::vector<std::string> notes = FormatSummaryNotes(summary);
  if (!notes.empty()) text += fmt::format("\n{}\n", fmt::join(notes, "\n"));
  return text;
}

}  // namespace suvi
