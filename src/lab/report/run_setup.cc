#include "lab/report/run_setup.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "core/config/values.h"

namespace suvi {
namespace {

std::string FormatRates(const std::set<double>& rates_bps) {
  if (rates_bps.empty()) return "-";
  std::string lowest = FormatRate(Rate::FromBitsPerSecond(*rates_bps.begin()));
  if (rates_bps.size() == 1) return lowest;
  return fmt::format("{} to {}", lowest, FormatRate(Rate::FromBitsPerSecond(*rates_bps.rbegin())));
}

uint64_t SumFlowBytes(const RunResult& result) {
  uint64_t byte_count = 0;
  for (const FlowResult& flow : result.flows) byte_count += flow.size_bytes;
  return byte_count;
}

bool HaveSameWorkload(const RunResult& first, const RunResult& second) {
  const uint64_t first_digest = first.evidence.info.workload_digest;
  const uint64_t second_digest = second.evidence.info.workload_digest;
  if (first_digest != 0 && second_digest != 0) {
    return first.evidence.info.HasSameDigests(second.evidence.info);
  }
  return first.flows.size() == second.flows.size() && SumFlowBytes(first) == SumFlowBytes(second);
}

bool HaveSameTopology(const RunResult& first, const RunResult& second) {
  const auto are_links_equal = [](const TopologyLink& left, const TopologyLink& right) {
    return left.switches == right.switches && left.delay == right.delay &&
           left.rate.bits_per_second() == right.rate.bits_per_second();
  };
  const auto are_switches_equal = [](const TopologySwitch& left, const TopologySwitch& right) {
    const auto get_rate = [](const HostPortConfig& port) { return port.rate.bits_per_second(); };
    return std::ranges::equal(left.host_ports, right.host_ports, {}, get_rate, get_rate);
  };
  const Topology& left = first.evidence.topology;
  const Topology& right = second.evidence.topology;
  return std::ranges::equal(left.links, right.links, are_links_equal) &&
         std::ranges::equal(left.switches, right.switches, are_switches_equal);
}

// A simulation ends with its flows, so only the faults before both runs' ends are compared.
bool HaveSameFaults(const RunResult& first, const RunResult& second) {
  const Duration end = std::min(first.evidence.fabric.duration, second.evidence.fabric.duration);
  const auto list_faults = [&](const RunResult& result) {
    std::vector<std::tuple<Duration, FaultAction, SwitchId, SwitchId, double>> keys;
    for (const FaultRecord& record : result.evidence.fabric.faults) {
      const Fault& fault = record.fault;
      const Duration time = record.preceded_run ? Duration::zero() : fault.time;
      if (time < end) keys.emplace_back(time, fault.action, fault.target, fault.peer, fault.value);
    }
    return keys;
  };
  return list_faults(first) == list_faults(second);
}

}  // namespace

std::vector<SummaryRow> DescribeSetup(const RunResult& result) {
  const Topology& topology = result.evidence.topology;
  std::set<double> link_rates;
  std::set<double> host_rates;
  for (const TopologyLink& link : topology.links) link_rates.insert(link.rate.bits_per_second());
  for (const TopologySwitch& node : topology.switches) {
    for (const HostPortConfig& port : node.host_ports) {
      host_rates.insert(port.rate.bits_per_second());
    }
  }
  const uint64_t digest = result.evidence.info.workload_digest;
  return {{"Switches", fmt::to_string(topology.switches.size())},
          {"Hosts", fmt::to_string(topology.addresses.host_count())},
          {"Machines", fmt::to_string(ListMachines(topology).size())},
          {"Link rate", FormatRates(link_rates)},
          {"Host link rate", FormatRates(host_rates)},
          {"Flows", fmt::to_string(result.flows.size())},
          {"Payload", fmt::format("{:.6g} MB", static_cast<double>(SumFlowBytes(result)) / 1e6)},
          {"Jobs", fmt::to_string(result.jobs.size())},
          {"Workload digest", digest == 0 ? "-" : fmt::format("{:08x}", digest >> 32)},
          {"Faults", fmt::to_string(result.evidence.fabric.faults.size())}};
}

std::vector<std::string> ListSetupWarnings(std::span<const LabeledRun> runs) {
  std::vector<std::string> warnings;
  for (const LabeledRun& run : runs) {
    const RunResult& first = runs.front().result;
    std::vector<std::string_view> differences;
    if (!HaveSameWorkload(first, run.result)) differences.emplace_back("workload");
    if (!HaveSameTopology(first, run.result)) differences.emplace_back("topology");
    if (!HaveSameFaults(first, run.result)) differences.emplace_back("faults");
    const RunInfo& first_info = first.evidence.info;
    const RunInfo& info = run.result.evidence.info;
    if (first_info.is_simulated != info.is_simulated) {
      differences.emplace_back("time base (simulated or real)");
    } else if (first_info.is_network_model != info.is_network_model ||
               first_info.simulated_core_count != info.simulated_core_count) {
      differences.emplace_back("simulation model");
    }
    if (!differences.empty()) {
      warnings.push_back(fmt::format("{} and {} are not comparable: they differ in {}",
                                     runs.front().label, run.label, fmt::join(differences, ", ")));
    }
    if (run.result.evidence.topology.settings.unsafe_disable_ordering) {
      warnings.push_back(fmt::format(
          "{} ran with unsafe_disable_ordering, so nothing restored the order of its packets",
          run.label));
    }
  }
  return warnings;
}

}  // namespace suvi
