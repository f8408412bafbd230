#include <algorithm>
#include <map>

#include "base/system_time.h"
#include "base/version.h"
#include "cli/inspection_command.h"
#include "cli/json_table.h"
#include "management/launch/generation.h"
#include "management/launch/holder_processes.h"
#include "management/launch/readiness.h"

namespace suvi {
namespace {

// A hung switch keeps the gauges of its last batch, and a machine's stall is far shorter than this.
constexpr Duration kMinUnresponsiveTime = std::chrono::seconds(1);

std::optional<Duration> FindStall(const Fabric& fabric, SwitchId id) {
  const Settings& settings = fabric.topology().settings;
  const Duration period = std::max(settings.probe_period, settings.max_probe_period).value();
  const TimePoint now = fabric.GetMachineTime(id).monotonic_time;
  const TimePoint batch_time = fabric.GetSharedState(id).service().last_time.Get();
  const Duration timeout = std::max(kMinUnresponsiveTime, kDeadIntervalPeriods * period);
  if (batch_time == TimePoint() || now - batch_time < timeout) return std::nullopt;
  return now - batch_time;
}

std::string DescribeTopologyMismatch(const Fabric& fabric, TopologyMismatch mismatch) {
  const Topology& topology = fabric.topology();
  std::string name = "a switch that its file lacks";
  if (const std::optional<SwitchId> id = fabric.labels().FindSwitch(mismatch.label)) {
    const TopologySwitch& other = topology.switches[*id];
    name = fmt::format("{} ({})", other.name, FormatEndpoint(other.endpoint));
  }
  if (mismatch.rack_count == TopologyMismatch::kDuplicateTor) {
    return fmt::format("reaches two running instances of {}; stop one", name);
  }
  if (mismatch.rack_count == TopologyMismatch::kMisplacedTor) {
    return fmt::format("reaches {} on another machine than its file names; stop one of the two",
                       name);
  }
  return fmt::format("has another topology than {}: {} racks and {} hosts here, {} and {} there",
                     name, topology.addresses.rack_count(), topology.addresses.host_count(),
                     mismatch.rack_count, mismatch.host_count);
}

std::string DescribeDeath(const Fabric& fabric, SwitchId id) {
  const bool is_local = fabric.IsLocal(id);
  if (is_local ? fabric.GetProcess(id).IsKeptDead() : fabric.reports().at(id).is_kept_dead)
    return "was killed by `suvi fault kill`";
  const std::string log_line =
      is_local ? fabric.GetProcess(id).ReadLastLogLine() : fabric.reports().at(id).last_log_line;
  return log_line.empty() ? "is dead" : "is dead; its log ends with: " + log_line;
}

// Returns nothing for a switch that runs, with all its links up, a route to every rack, and the
// same racks and hosts as every switch that it reaches.
std::optional<OrderedJson> FindProblem(const Fabric& fabric, SwitchId id) {
  const TopologySwitch& node = fabric.topology().switches[id];
  const auto describe = [&](std::string_view cause, const std::string& detail) {
    return OrderedJson{{"switch", node.name}, {"cause", cause}, {"detail", detail}};
  };
  const SwitchState state = fabric.GetProcessStatus(id).state;
  if (state == SwitchState::kPaused) return describe("paused", "is paused");
  if (state == SwitchState::kDead) return describe("dead", DescribeDeath(fabric, id));
  if (const std::optional<Duration> duration = FindStall(fabric, id)) {
    return describe("unresponsive",
                    fmt::format("has run no batch for {:.1f} s", ToSeconds(*duration)));
  }
  const SwitchCounters& counters = fabric.GetSharedState(id).counters();
  if (const std::string cause = DescribeFence(fabric, id); !cause.empty())
    return describe("fenced", cause);
  for (size_t port = 0; port < node.host_ports.size(); ++port) {
    if (!counters.is_host_port_failed[port].Get()) continue;
    return describe("port_failed",
                    fmt::format("cannot open host port {}; its log has the cause", port));
  }
  const bool has_all_links =
      std::ranges::count_if(fabric.ReadLinkEnds(id), [](const LinkEndSnapshot& end) {
        return end.link.is_up.Get() != 0;
      }) == std::ssize(node.links);
  if (const TopologyMismatch mismatch = counters.topology_mismatch.Get();
      has_all_links && mismatch.rack_count != 0) {
    return describe("topology_mismatch", DescribeTopologyMismatch(fabric, mismatch));
  }
  if (has_all_links &&
      counters.reachable_rack_count.Get() == fabric.topology().addresses.rack_count()) {
    return std::nullopt;
  }
  const std::string detail = FindReadinessProblem(fabric, id);
  if (detail.empty()) return std::nullopt;
  return describe(has_all_links ? "unreachable_racks" : "link_down", detail);
}

// Returns what impairs a link that is up; empty if nothing does.
std::string DescribeImpairment(const Fabric& fabric, SwitchId id, PortIndex port,
                               const TopologyLink& configured) {
  const SharedState state = fabric.GetSharedState(id);
  const LinkCounters& link = state.counters().links[port];
  const double rate_bps = state.GetWireControl(port).rate_bps.Get();
  const Duration round_trip = link.round_trip.Get();
  std::vector<std::string> symptoms;
  if (rate_bps < configured.rate.bits_per_second()) {
    symptoms.push_back(fmt::format("runs at {} of {}", FormatField("_bps", rate_bps),
                                   FormatField("_bps", configured.rate.bits_per_second())));
  }
  if (round_trip > 2 * configured.delay + *fabric.topology().settings.probe_period) {
    symptoms.push_back("has a round trip of " + FormatField("_s", ToSeconds(round_trip)));
  }
  if (link.is_degraded.Get() != 0) {
    symptoms.push_back(fmt::format("is avoided as lossy or late, with {} datagrams lost",
                                   link.lost_datagrams.Get()));
  }
  return link.is_up.Get() != 0 ? fmt::to_string(fmt::join(symptoms, " and ")) : "";
}

void AddWarnings(const Fabric& fabric, SwitchId id, OrderedJson& warnings) {
  const Topology& topology = fabric.topology();
  const TopologySwitch& node = topology.switches[id];
  const SharedState state = fabric.GetSharedState(id);
  const auto add_warning = [&](std::string_view cause, const OrderedJson& neighbor,
                               const std::string& detail) {
    warnings.push_back(
        {{"switch", node.name}, {"neighbor", neighbor}, {"cause", cause}, {"detail", detail}});
  };
  if (state.is_drained().Get()) add_warning("drained", nullptr, "is drained");
  for (size_t index = 0; index < node.links.size(); ++index) {
    const SwitchId neighbor = GetNeighbor(topology, id, index);
    const std::string& name = topology.switches[neighbor].name;
    const std::optional<PortIndex> port = fabric.FindPort(id, neighbor);
    if (!port) continue;
    if (state.GetWireControl(*port).is_drained.Get()) {
      add_warning("drained", name, fmt::format("to {} is drained", name));
    }
    const std::string impairment =
        DescribeImpairment(fabric, id, *port, topology.links[node.links[index]]);
    if (!impairment.empty()) {
      add_warning("link_degraded", name, fmt::format("to {} {}", name, impairment));
    }
  }
}

// One switch speaks for the machine: the running one that reaches the most racks.
void AddGenerationWarnings(const Inspector& inspector, OrderedJson& warnings) {
  const Fabric& fabric = inspector.fabric();
  const SwitchId id = std::ranges::max(fabric.local_switches(), {}, [&](SwitchId candidate) {
    const bool is_running = fabric.GetProcessStatus(candidate).state == SwitchState::kRunning &&
                            !FindStall(fabric, candidate);
    return std::pair(is_running,
                     fabric.GetSharedState(candidate).counters().reachable_rack_count.Get());
  });
  const auto add_warning = [&](SwitchId subject, std::string_view cause,
                               const OrderedJson& neighbor, const std::string& detail) {
    warnings.push_back({{"switch", fabric.topology().switches[subject].name},
                        {"neighbor", neighbor},
                        {"cause", cause},
                        {"detail", detail}});
  };
  const TopologyRevision own = ReadRevision(fabric);
  const std::string unfinished_text = "is on a machine whose `suvi apply` has not finished";
  if (own.is_changing) add_warning(id, "apply_unfinished", nullptr, unfinished_text);
  const bool has_reports = inspector.covers_all_machines();
  for (const auto& [other_id, other] :
       has_reports ? ListReportedRevisions(fabric) : ListRemoteRevisions(fabric, id)) {
    if (has_reports && other.is_changing)
      add_warning(other_id, "apply_unfinished", nullptr, unfinished_text);
    if (other.digest == own.digest) continue;
    const TopologySwitch& node = fabric.topology().switches[other_id];
    add_warning(id, "generation_mismatch", node.name,
                fmt::format("runs generation {}, but {} ({}) runs {}", own.generation, node.name,
                            FormatEndpoint(node.endpoint),
                            other.generation == own.generation
                                ? "another file with that number"
                                : fmt::format("generation {}", other.generation)));
  }
}

void AddHolderWarnings(const Fabric& fabric, OrderedJson& warnings) {
  const auto add_warnings = [&](const std::vector<std::string>& names,
                                const std::string& location) {
    for (const std::string& name : names) {
      warnings.push_back(
          {{"switch", name},
           {"neighbor", nullptr},
           {"cause", "holder_dead"},
           {"detail", location + "is dead, so it keeps no host port through a crash of its ToR"}});
    }
  };
  add_warnings(ListDeadHolders(fabric.directory()), "");
  for (const auto& [id, report] : fabric.reports()) {
    add_warnings(report.dead_holders,
                 fmt::format("of machine {} ",
                             FormatIpv4Address(fabric.topology().switches[id].endpoint.address)));
  }
}

OrderedJson DescribeHealth(const Inspector& inspector) {
  const Fabric& fabric = inspector.fabric();
  OrderedJson warnings = OrderedJson::array();
  OrderedJson problems = OrderedJson::array();
  std::map<std::string, size_t> version_counts;
  for (const SwitchId id : fabric.ListVisibleSwitches()) {
    if (const auto problem = FindProblem(fabric, id)) problems.push_back(*problem);
    const std::optional<std::string> version = fabric.FindVersion(id);
    if (!version) continue;
    ++version_counts[*version];
    AddWarnings(fabric, id, warnings);
  }
  for (const auto& [id, reason] : inspector.unknown_switches()) {
    const TopologySwitch& node = fabric.topology().switches[id];
    problems.push_back(
        {{"switch", node.name},
         {"cause", "unknown"},
         {"detail", fmt::format("({}) is unknown: {}", FormatEndpoint(node.endpoint), reason)}});
  }
  AddGenerationWarnings(inspector, warnings);
  AddHolderWarnings(fabric, warnings);
  // A stopped switch explains its neighbors' links, so it comes first.
  std::stable_partition(problems.begin(), problems.end(), [](const OrderedJson& problem) {
    return problem["cause"] == "dead" || problem["cause"] == "paused" ||
           problem["cause"] == "unresponsive" || problem["cause"] == "fenced" ||
           problem["cause"] == "unknown";
  });
  return {{"healthy", problems.empty()},
          {"version", FormatVersion(GetVersionNumber())},
          {"generation", ReadRevision(fabric).generation},
          {"switch_versions", version_counts},
          {"problems", problems},
          {"warnings", warnings}};
}

void PrintFindings(const OrderedJson& findings, std::string_view prefix) {
  // One dead ToR is a problem of every other switch too.
  constexpr size_t kMaxLineCount = 20;
  for (size_t index = 0; index < std::min(findings.size(), kMaxLineCount); ++index) {
    fmt::print("  {}{} {}\n", prefix, findings[index]["switch"].get<std::string>(),
               findings[index]["detail"].get<std::string>());
  }
  if (findings.size() <= kMaxLineCount) return;
  fmt::print("  {}--json lists {} more\n", prefix, findings.size() - kMaxLineCount);
}

void PrintHealth(const OrderedJson& health) {
  fmt::print("{}\n", health["healthy"] ? "healthy" : "unhealthy");
  PrintFindings(health["problems"], "");
  PrintFindings(health["warnings"], "warning: ");
  for (const auto& item : health["switch_versions"].items()) {
    fmt::print("{} switches run version {}\n", item.value().dump(), item.key());
  }
  fmt::print("the topology has generation {}\n", health["generation"].dump());
}

class HealthCommand : public Command {
 public:
  explicit HealthCommand(CLI::App& app) {
    AddRunDirectoryOption(app, run_directory_);
    AddAllFlag(app, covers_all_machines_);
    AddJsonFlag(app, is_json_);
  }

  ExitStatus Run() override {
    const OrderedJson health = ReadHealth();
    is_json_ ? PrintJson(health) : PrintHealth(health);
    return health["healthy"] ? ExitStatus::kSuccess : ExitStatus::kOperationFailed;
  }

 private:
  // A monitor that parses the JSON gets a document also when no fabric is up.
  [[nodiscard]] OrderedJson ReadHealth() const {
    try {
      Inspector inspector(run_directory_, covers_all_machines_);
      inspector.FetchAllReports({.has_holders = true});
      return DescribeHealth(inspector);
    } catch (const OperationError& error) {
      if (!is_json_) throw;
      const OrderedJson problem = {
          {"switch", nullptr}, {"cause", "no_fabric"}, {"detail", error.what()}};
      return {{"healthy", false},
              {"version", FormatVersion(GetVersionNumber())},
              {"generation", nullptr},
              {"switch_versions", OrderedJson::object()},
              {"problems", OrderedJson::array({problem})},
              {"warnings", OrderedJson::array()}};
    }
  }

  std::filesystem::path run_directory_;
  bool covers_all_machines_ = false;
  bool is_json_ = false;
};

const CommandRegistration<HealthCommand> kRegistration(
    CommandGroup::kInspection, "health", "Exit with status 0 if every local switch is in service");

}  // namespace
}  // namespace suvi
