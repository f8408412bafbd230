#include "lab/check/summary.h"

#include <netinet/in.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "core/config/settings_table.h"
#include "core/config/values.h"
#include "lab/check/fabric_state.h"
#include "lab/check/host_evidence.h"
#include "lab/check/load_statistics.h"
#include "lab/check/machine_statistics.h"
#include "management/topology/fault_file.h"

namespace suvi {
namespace {

using Json = nlohmann::ordered_json;

// A run fell behind its link rates if hosts received less than this share of the offered load, or
// if its jobs took this many times their bounds.
constexpr double kMinAchievedShare = 0.9;
constexpr double kMaxJobTimeRatio = 1.2;

// The report page lists the others.
constexpr ptrdiff_t kListedViolationCount = 10;

double Divide(double numerator, double denominator) {
  return denominator == 0 ? 0 : numerator / denominator;
}

Json ToJson(Duration time) { return time == kNoTime ? Json() : Json(ToSeconds(time)); }

template <typename Reason>
Json ToJson(const ReasonCounters<Reason>& counters) {
  Json json = Json::object();
  for (size_t index = 0; index < counters.counters.size(); ++index) {
    json[std::string(kEnumNames<Reason>[index])] = counters.counters[index].Get();
  }
  return json;
}

Json ToJson(const DurationHistogram& histogram) {
  return {{"p50", ToSeconds(histogram.GetQuantile(0.5))},
          {"p99", ToSeconds(histogram.GetQuantile(0.99))},
          {"max", ToSeconds(histogram.GetQuantile(1))}};
}

Json ToJson(const DistributionStatistics& statistics) {
  return {{"mean", statistics.mean},
          {"p50", statistics.p50},
          {"p99", statistics.p99},
          {"p999", statistics.p999},
          {"max", statistics.max}};
}

uint64_t CountDeliveredBytes(const Evidence& evidence, TrafficClass traffic_class) {
  uint64_t byte_count = 0;
  for (const auto& [load_class, series] : evidence.fabric.class_loads) {
    if (load_class == traffic_class)
      byte_count += std::reduce(series.bytes.begin(), series.bytes.end());
  }
  return byte_count;
}

Json ListInversions(const Evidence& evidence) {
  Json list = Json::array();
  for (const PriorityInversion& inversion : evidence.fabric.inversions) {
    if (std::ssize(list) == kListedViolationCount) break;
    list.push_back(
        {{"link",
          inversion.kind == WaitKind::kLinkQueue
              ? FormatWire(evidence.topology, inversion.location)
              : fmt::format("{} host {}", inversion.kind == WaitKind::kSourceLink ? "from" : "to",
                            inversion.location)},
         {"class", kTrafficClassNames[inversion.traffic_class]},
         {"wait_s", ToSeconds(inversion.wait_time)},
         {"own_s", ToSeconds(inversion.own_time)},
         {"lower_s", ToSeconds(inversion.lower_time)}});
  }
  return list;
}

Json ListLargestFlows(const Evidence& evidence) {
  const auto format_endpoint = [](IpAddress address, uint16_t port) {
    std::string text = FormatIpAddress(address);
    if (port == 0) return text;
    return fmt::format("{}:{}", address.is_ipv4() ? text : "[" + text + "]", port);
  };
  Json list = Json::array();
  for (const SampledFlow& flow : evidence.fabric.largest_flows) {
    const FlowKey& key = flow.key;
    list.push_back({{"source", format_endpoint(key.source, key.source_port)},
                    {"destination", format_endpoint(key.destination, key.destination_port)},
                    {"protocol", key.protocol == IPPROTO_TCP   ? "tcp"
                                 : key.protocol == IPPROTO_UDP ? "udp"
                                                               : std::to_string(key.protocol)},
                    {"class", kTrafficClassNames[flow.traffic_class]},
                    {"estimated_bytes", flow.estimated_bytes},
                    {"samples", flow.sample_count},
                    {"first_s", ToSeconds(flow.begin)},
                    {"last_s", ToSeconds(flow.end)}});
  }
  return list;
}

void AddFlows(const RunResult& result, Json& summary) {
  const FlowStatistics& statistics = result.flow_statistics;
  summary["flows"] = {{"total", result.flows.size()},
                      {"completed", statistics.completed_count},
                      {"peak_concurrent", statistics.peak_concurrent_count},
                      {"peak_sending", statistics.peak_sending_count},
                      {"presumed_dependencies", result.evidence.hosts.presumed_dependency_count},
                      {"cancelled", result.evidence.hosts.cancelled_flow_count}};
  summary["fct_s"] = ToJson(statistics.completion_seconds);
  summary["slowdown"] = ToJson(statistics.slowdown);
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    const ClassStatistics& entry = statistics.classes[index];
    summary["classes"][std::string(kTrafficClassNames[index])] = {
        {"flows", entry.flow_count},
        {"completed", entry.completed_count},
        {"completed_bytes", entry.completed_bytes},
        {"last_finish_s", ToJson(entry.last_finish)},
        {"fct_s", ToJson(entry.completion_seconds)},
        {"slowdown", ToJson(entry.slowdown)},
        {"delivered_bytes", CountDeliveredBytes(result.evidence, index)}};
  }
  summary["priority_inversions"] = {{"count", result.evidence.fabric.inversions.size()},
                                    {"links", ListInversions(result.evidence)}};
  summary["largest_flows"] = ListLargestFlows(result.evidence);
  summary["jobs"] = Json::array();
  for (const JobResult& job : result.jobs) {
    summary["jobs"].push_back({{"name", job.name},
                               {"duration_s", ToJson(job.GetDuration().value_or(kNoTime))},
                               {"lower_bound_s", ToJson(job.lower_bound)},
                               {"start_s", ToJson(job.start)},
                               {"flows", job.flow_count},
                               {"completed", job.completed_count}});
  }
}

void AddPromises(const RunResult& result, Json& summary) {
  const Evidence& evidence = result.evidence;
  const PacketTotals& packets = evidence.hosts.packets;
  // One machine's hosts do not receive what they send.
  const Json missing = evidence.is_complete()
                           ? Json(packets.sent - std::min(packets.sent, packets.received))
                           : Json();
  summary["packets"] = {{"sent", packets.sent},           {"received", packets.received},
                        {"reordered", packets.reordered}, {"duplicated", packets.duplicated},
                        {"corrupted", packets.corrupted}, {"missing", missing},
                        {"foreign", packets.foreign}};
  for (const Promise promise : kPromises) {
    const Verdict& verdict = result.verdicts[promise];
    const std::string name(GetName(promise));
    summary["promises"][name] = GetName(verdict.outcome);
    const std::vector<std::string>& examples = verdict.violations.examples;
    const auto listed_end =
        examples.begin() + std::min(std::ssize(examples), kListedViolationCount);
    summary["promise_details"][name] = {{"detail", verdict.detail},
                                        {"violation_count", verdict.violations.count},
                                        {"violations", std::vector(examples.begin(), listed_end)}};
  }
  const FailoverStatistics& failover = result.verdicts.failover;
  const double period_s = ToSeconds(evidence.probe_period());
  summary["failover"] = {
      {"links", failover.wire_count},
      {"median_s", ToSeconds(failover.median)},
      {"max_s", ToSeconds(failover.longest)},
      {"median_periods", ToSeconds(failover.median) / period_s},
      {"max_periods", ToSeconds(failover.longest) / period_s},
      {"max_s_without_excuse", ToSeconds(failover.longest_without_exemption)},
      {"max_periods_without_excuse", ToSeconds(failover.longest_without_exemption) / period_s},
      {"faults", failover.fault_count},
      {"judged_faults", failover.judged_fault_count},
      {"judged_share", Divide(failover.judged_fault_count, failover.fault_count)},
      {"longest_delivery_gap_s", ToSeconds(evidence.hosts.longest_delivery_gap)}};
  const BalanceStatistics& balance = result.verdicts.balance;
  summary["balance"] = {{"steady_windows", balance.steady_window_count},
                        {"fallback_link_windows", balance.fallback_window_count},
                        {"loaded_link_windows", balance.loaded_count},
                        {"unobserved_link_windows", balance.unobserved_count},
                        {"judged_link_windows", balance.judged_count},
                        {"judged_share", balance.GetJudgedShare()},
                        {"violations_without_excuses", balance.violation_count_without_exemptions}};
}

Json SummarizeLoad(const Evidence& evidence) {
  const LoadStatistics load = ComputeLoadStatistics(evidence);
  const auto get_other_bps = [&](uint64_t OtherTraffic::*byte_count) {
    return Divide(8 * static_cast<double>(CountOtherTraffic(evidence, byte_count)),
                  ToSeconds(evidence.fabric.duration));
  };
  return {{"offered_bps", load.offered_bps},
          {"achieved_bps", load.achieved_bps},
          {"achieved_share", Divide(load.achieved_bps, load.offered_bps)},
          {"peak_offered_bps", load.peak_offered_bps},
          {"peak_achieved_bps", load.peak_achieved_bps},
          {"other_sent_bps", get_other_bps(&OtherTraffic::sent_bytes)},
          {"other_received_bps", get_other_bps(&OtherTraffic::received_bytes)}};
}

bool IsCpuLimited(const Evidence& evidence, const MachineEvidence& machine) {
  return !evidence.info.is_simulated && IsStarved(evidence, machine);
}

// Without an address, `machine` stands for the whole fabric.
Json SummarizeLateness(const Evidence& evidence, const MachineEvidence& machine) {
  size_t pause_count = 0;
  Duration longest_pause{};
  for (const auto& [id, begin, end, has_heartbeats] : evidence.fabric.unplanned_pauses) {
    if (machine.address != 0 && machine.address != GetMachine(evidence.topology, id)) continue;
    ++pause_count;
    longest_pause = std::max(longest_pause, end - begin);
  }
  return {{"switches_s", ToJson(machine.switch_lateness)},
          {"hosts_s", ToJson(machine.host_lateness)},
          {"mean_late_share", machine.mean_late_share},
          {"max_late_share", machine.max_late_share},
          {"host_late_share", machine.host_late_share},
          {"unplanned_pauses", pause_count},
          {"longest_unplanned_pause_s", ToSeconds(longest_pause)}};
}

Json SummarizeWorstPeer(const Evidence& evidence, const MachineEvidence& machine) {
  const UnderlayPeer* peer = FindWorstPeer(evidence, machine);
  if (peer == nullptr) return {};
  return {{"address", FormatIpv4Address(peer->address)},
          {"round_trip_s", ToSeconds(peer->round_trip)},
          {"loss_share", peer->loss_fraction},
          {"silent_share", peer->silent_share},
          {"severity", ComputeSeverity(evidence, *peer)}};
}

void AddMachineLoad(const Evidence& evidence, Json& summary) {
  const FabricEvidence& fabric = evidence.fabric;
  MachineEvidence total{0, fabric.GetMeanLateShare(), fabric.totals.max_late_share,
                        fabric.totals.lateness, evidence.hosts.lateness};
  for (const MachineEvidence& machine : fabric.machines) {
    total.host_late_share = std::max(total.host_late_share, machine.host_late_share);
  }
  summary["cpu_limited"] = IsCpuLimited(evidence, total);
  summary["load"] = SummarizeLoad(evidence);
  summary["lateness"] = SummarizeLateness(evidence, total);
  summary["machines"] = Json::array();
  for (const MachineEvidence& machine : fabric.machines) {
    const bool is_cpu_limited = IsCpuLimited(evidence, machine);
    if (is_cpu_limited) summary["cpu_limited"] = true;
    summary["machines"].push_back({{"address", FormatIpv4Address(machine.address)},
                                   {"cpu_limited", is_cpu_limited},
                                   {"lateness", SummarizeLateness(evidence, machine)},
                                   {"worst_peer", SummarizeWorstPeer(evidence, machine)}});
  }
}

// Needs the "load" of `summary`.
void AddUnderlay(const RunResult& result, Json& summary) {
  const Json& load = summary["load"];
  bool is_behind = load["offered_bps"] > 0 && load["achieved_share"] < kMinAchievedShare;
  Duration job_time{};
  Duration bound{};
  for (const JobResult& job : result.jobs) {
    const std::optional<Duration> duration = job.GetDuration();
    if (!duration || job.lower_bound == kNoTime) continue;
    job_time += *duration;
    bound += job.lower_bound;
  }
  is_behind |= job_time > kMaxJobTimeRatio * bound;
  const FabricEvidence& fabric = result.evidence.fabric;
  const UnderlayPeer worst{0, fabric.underlay_delay, fabric.underlay_loss_fraction};
  summary["underlay_limited"] = is_behind && ComputeSeverity(result.evidence, worst) > 1;
  summary["underlay"] = {{"round_trip_s", ToSeconds(fabric.underlay_delay)},
                         {"loss_share", fabric.underlay_loss_fraction}};
}

double ComputePeakOccupancy(const Evidence& evidence) {
  double peak = 0;
  for (const EvidencePart& part : evidence.ListParts()) {
    peak = std::max(peak, static_cast<double>(part.peak_flowlet_entries) /
                              std::max(part.settings.flowlet_table_size, 1U));
  }
  return peak;
}

Json SummarizeSwitches(const Evidence& evidence) {
  const FabricEvidence& fabric = evidence.fabric;
  const SwitchTotals& totals = fabric.totals;
  const double period_count = ToSeconds(fabric.duration) / ToSeconds(evidence.probe_period());
  return {{"accepted", totals.accepted},
          {"confirmed", totals.confirmed},
          {"delivered", totals.delivered},
          {"in_custody", totals.final_in_custody + totals.paused_in_custody},
          {"dropped", ToJson(totals.dropped)},
          {"unconfirmed", ToJson(totals.unconfirmed)},
          {"discarded_copies", ToJson(totals.discarded)},
          {"hashed_packets", ToJson(totals.hashed_packets)},
          {"retransmitted", totals.retransmitted},
          {"retransmitted_byte_share", Divide(totals.retransmitted_bytes, totals.accepted_bytes)},
          {"resequenced", totals.resequenced},
          {"resequenced_share", Divide(totals.resequenced, totals.delivered)},
          {"resequencing_wait_s", ToJson(totals.resequencing_wait)},
          {"flowlets", totals.ingress_flowlets},
          {"split_flowlets", totals.split_flowlets},
          {"whole_flowlet_share",
           totals.ingress_flowlets == 0
               ? Json()
               : Json(1 - Divide(totals.split_flowlets, totals.ingress_flowlets))},
          {"whole_flowlet_byte_share",
           totals.flowlet_bytes == 0
               ? Json()
               : Json(1 - Divide(totals.split_flowlet_bytes, totals.flowlet_bytes))},
          {"packets_per_hop_choice",
           totals.first_hop_choices == 0
               ? Json()
               : Json(Divide(totals.flowlet_packets, totals.first_hop_choices))},
          {"peak_flowlet_entries", totals.peak_flowlet_entries},
          {"peak_table_occupancy", ComputePeakOccupancy(evidence)},
          {"max_probe_share", totals.max_probe_share},
          {"probe_bytes_per_period", Divide(totals.probe_bytes, period_count)},
          {"link_down_count", totals.link_down_count},
          {"suspicions", totals.suspicion_count},
          {"session_resets", totals.session_reset_count},
          {"sampled_headers", fabric.sample_count},
          {"missed_samples", fabric.missed_sample_count},
          {"max_hop_count", fabric.max_hop_count}};
}

void AddRunDescription(const Evidence& evidence, Json& summary) {
  const Topology& topology = evidence.topology;
  summary["format_version"] = kResultFormatVersion;
  const RunInfo& info = evidence.info;
  summary["simulated"] = info.is_simulated;
  summary["model"] =
      info.is_simulated ? Json(info.is_network_model ? "network" : "machine") : Json();
  summary["simulated_cores"] =
      info.simulated_core_count > 0 ? Json(info.simulated_core_count) : Json();
  summary["policy"] = FormatPolicy(evidence);
  summary["duration_s"] = ToSeconds(evidence.fabric.duration);
  summary["probe_period_s"] = ToSeconds(evidence.probe_period());
  summary["batch_interval_s"] = ToSeconds(topology.settings.batch_interval.value());

  const std::vector<bool> is_covered = ListCoveredSwitches(topology, evidence.fabric);
  std::set<MachineAddress> missing_machines;
  for (size_t id = 0; id < is_covered.size(); ++id) {
    if (!is_covered[id]) missing_machines.insert(topology.switches[id].endpoint.address);
  }
  summary["missing_machines"] = Json::array();
  for (const MachineAddress machine : missing_machines) {
    summary["missing_machines"].push_back(FormatIpv4Address(machine));
  }
}

// Returns each key with the machines' distinct values.
std::vector<std::pair<std::string, std::vector<std::string>>> ListSettingValues(
    const Evidence& evidence) {
  std::vector<std::pair<std::string, std::vector<std::string>>> entries;
  for (const EvidencePart& part : evidence.ListParts()) {
    const auto settings = FormatSettings(part.settings);
    entries.resize(settings.size());
    for (size_t index = 0; index < settings.size(); ++index) {
      auto& [key, values] = entries[index];
      key = settings[index].first;
      if (std::ranges::count(values, settings[index].second) == 0)
        values.push_back(settings[index].second);
    }
  }
  return entries;
}

}  // namespace

std::string FormatPolicy(const Evidence& evidence) {
  const auto entries = ListSettingValues(evidence);
  const auto entry =
      std::ranges::find_if(entries, [](const auto& other) { return other.first == "policy"; });
  return fmt::to_string(fmt::join(entry->second, " / "));
}

Json BuildSummary(const RunResult& result) {
  const Evidence& evidence = result.evidence;
  Json summary;
  AddRunDescription(evidence, summary);
  AddFlows(result, summary);
  AddPromises(result, summary);
  AddMachineLoad(evidence, summary);
  AddUnderlay(result, summary);
  summary["switches"] = SummarizeSwitches(evidence);
  summary["faults"] = Json::array();
  for (const FaultRecord& record : evidence.fabric.faults) {
    summary["faults"].push_back({{"at_s", ToSeconds(record.end)},
                                 {"action", GetName(record.fault.action)},
                                 {"target", FormatFaultTarget(record.fault, evidence.topology)},
                                 {"value", FormatFaultValue(record.fault)},
                                 {"preceded_run", record.preceded_run},
                                 {"inferred", record.is_inferred}});
  }
  summary["differing_settings"] = Json::array();
  for (const auto& [key, values] : ListSettingValues(evidence)) {
    summary["settings"][key] = fmt::to_string(fmt::join(values, " / "));
    if (values.size() > 1) summary["differing_settings"].push_back(key);
  }
  return summary;
}

}  // namespace suvi
