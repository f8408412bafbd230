#include <algorithm>
#include <map>

#include "base/version.h"
#include "cli/fabric_command.h"
#include "cli/json_table.h"
#include "management/launch/readiness.h"

namespace suvi {
namespace {

// Returns nothing for a switch that runs, with all its links up and a route to every rack.
std::optional<OrderedJson> FindProblem(const Fabric& fabric, SwitchId id) {
  const TopologySwitch& node = fabric.topology().switches[id];
  const auto describe = [&](std::string_view cause, const std::string& detail) {
    return OrderedJson{{"switch", node.name}, {"cause", cause}, {"detail", detail}};
  };
  const SwitchProcess process = fabric.GetProcess(id);
  const SwitchState state = process.GetStatus().state;
  if (state == SwitchState::kPaused) return describe("paused", "is paused");
  if (state == SwitchState::kDead) {
    if (process.IsKeptDead()) return describe("dead", "was killed by `suvi fault kill`");
    const std::string log_line = process.ReadLastLogLine();
    return describe("dead",
                    log_line.empty() ? "is dead" : "is dead; its log ends with: " + log_line);
  }
  const SwitchCounters& counters = fabric.GetSharedState(id).counters();
  const bool has_all_links =
      std::ranges::all_of(std::span(counters.links).first(node.links.size()),
                          [](const LinkCounters& link) { return link.is_up.Get() != 0; });
  if (has_all_links &&
      counters.reachable_rack_count.Get() == fabric.topology().addresses.rack_count()) {
    return std::nullopt;
  }
  const std::string detail = FindReadinessProblem(fabric, id);
  if (detail.empty()) return std::nullopt;
  return describe(has_all_links ? "unreachable_racks" : "link_down", detail);
}

OrderedJson DescribeHealth(const Fabric& fabric) {
  OrderedJson problems = OrderedJson::array();
  std::map<std::string, size_t> version_counts;
  for (const SwitchId id : fabric.local_switches()) {
    if (const auto problem = FindProblem(fabric, id)) problems.push_back(*problem);
    if (const auto version = fabric.FindVersion(id)) ++version_counts[*version];
  }
  // A stopped switch explains its neighbors' links, so it comes first.
  std::stable_partition(problems.begin(), problems.end(), [](const OrderedJson& problem) {
    return problem["cause"] == "dead" || problem["cause"] == "paused";
  });
  return {{"healthy", problems.empty()},
          {"version", FormatVersion(GetVersionNumber())},
          {"switch_versions", version_counts},
          {"problems", problems}};
}

void PrintHealth(const OrderedJson& health) {
  fmt::print("{}\n", health["healthy"] ? "healthy" : "unhealthy");
  for (const OrderedJson& problem : health["problems"]) {
    fmt::print("  {} {}\n", problem["switch"].get<std::string>(),
               problem["detail"].get<std::string>());
  }
  for (const auto& item : health["switch_versions"].items()) {
    fmt::print("{} switches run version {}\n", item.value().dump(), item.key());
  }
}

class HealthCommand : public Command {
 public:
  explicit HealthCommand(CLI::App& app) {
    AddRunDirectoryOption(app, run_directory_);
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
      return DescribeHealth(Fabric::Open(run_directory_));
    } catch (const OperationError& error) {
      if (!is_json_) throw;
      const OrderedJson problem = {
          {"switch", nullptr}, {"cause", "no_fabric"}, {"detail", error.what()}};
      return {{"healthy", false},
              {"version", FormatVersion(GetVersionNumber())},
              {"switch_versions", OrderedJson::object()},
              {"problems", OrderedJson::array({problem})}};
    }
  }

  std::filesystem::path run_directory_;
  bool is_json_ = false;
};

const CommandRegistration<HealthCommand> kRegistration(
    CommandGroup::kInspection, "health", "Exit with status 0 if every local switch is in service");

}  // namespace
}  // namespace suvi
