#include <algorithm>
#include <map>
#include <thread>

#include "base/system_time.h"
#include "cli/inspection_command.h"
#include "lab/graph/graph.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

ElementState ReadSwitchState(const Fabric& fabric, SwitchId id) {
  const SwitchState state = fabric.GetProcessStatus(id).state;
  if (state == SwitchState::kDead) return {Condition::kFailed, "dead"};
  if (state == SwitchState::kPaused) return {Condition::kFailed, "paused"};
  if (fabric.GetSharedState(id).is_drained().Get()) return {Condition::kDrained, "drained"};
  return {Condition::kHealthy};
}

ElementState GetLinkEndState(const LinkEndSnapshot& end, const TopologyLink& link) {
  if (end.link.is_up.Get() == 0) return {Condition::kFailed, "down"};
  if (end.link.is_degraded.Get() != 0) return {Condition::kDegraded, "lossy or late"};
  if (end.control.rate_bps.Get() < link.rate.bits_per_second()) {
    return {Condition::kDegraded, "slowed"};
  }
  if (end.control.is_drained.Get()) return {Condition::kDrained, "drained"};
  return {Condition::kHealthy};
}

// What has no visible end stays unknown.
GraphState MeasureGraphState(Inspector& inspector, Duration interval) {
  const Fabric& fabric = inspector.fabric();
  const Topology& topology = fabric.topology();
  struct Sample {
    TimePoint time;
    uint64_t byte_count = 0;
  };
  std::map<std::pair<SwitchId, SwitchId>, Sample> samples;
  inspector.FetchAllReports();
  for (const SwitchId id : fabric.ListVisibleSwitches()) {
    for (const LinkEndSnapshot& end : fabric.ReadLinkEnds(id)) {
      samples[{id, end.neighbor}] = {fabric.GetMachineTime(id).monotonic_time,
                                     end.wire.tx_bytes.Get()};
    }
  }
  std::this_thread::sleep_for(interval);
  inspector.FetchAllReports();

  GraphState state{std::vector<ElementState>(topology.switches.size()),
                   std::vector<ElementState>(topology.links.size())};
  for (const SwitchId id : fabric.ListVisibleSwitches()) {
    state.switches[id] = ReadSwitchState(fabric, id);
    for (const LinkEndSnapshot& end : fabric.ReadLinkEnds(id)) {
      const uint32_t index = FindLink(topology, id, end.neighbor).value();
      ElementState& link = state.links[index];
      // A paused switch keeps the gauges of its last batch.
      const ElementState end_state = state.switches[id].condition == Condition::kFailed
                                         ? ElementState{Condition::kFailed, "down"}
                                         : GetLinkEndState(end, topology.links[index]);
      if (end_state.condition > link.condition) {
        link = {end_state.condition, end_state.detail, link.load_fraction};
      }
      const auto first = samples.find({id, end.neighbor});
      if (first == samples.end() || end.wire.tx_bytes.Get() < first->second.byte_count) continue;
      const double bits = 8.0 * (end.wire.tx_bytes.Get() - first->second.byte_count);
      link.load_fraction =
          std::max(link.load_fraction.value_or(0),
                   bits / ToSeconds(fabric.GetMachineTime(id).monotonic_time - first->second.time) /
                       end.control.rate_bps.Get());
    }
  }
  return state;
}

class GraphCommand : public Command {
 public:
  explicit GraphCommand(CLI::App& app) {
    CLI::Option* path = app.add_option(
        "TOPOLOGY", topology_path_, "Topology file (default: the running fabric, with its state)");
    AddRunDirectoryOption(app, run_directory_);
    AddAllFlag(app, covers_all_machines_)->excludes(path);
    app.add_flag("--html", is_page_, "Print a self-contained page instead of DOT");
    AddDurationOption(app, "--interval", interval_,
                      "Time over which to measure loads (default: 1s)")
        ->excludes(path);
  }

  ExitStatus Run() override {
    if (interval_ == Duration::zero()) throw InputError("--interval: must be greater than 0");
    if (!topology_path_.empty()) {
      PrintGraph(LoadTopology(topology_path_), std::nullopt);
    } else {
      Inspector inspector(run_directory_, covers_all_machines_);
      PrintGraph(inspector.fabric().topology(), MeasureGraphState(inspector, interval_));
      WarnOfUnknownSwitches(inspector);
    }
    return ExitStatus::kSuccess;
  }

 private:
  void PrintGraph(const Topology& topology, const std::optional<GraphState>& state) const {
    fmt::print("{}",
               is_page_ ? FormatGraphAsPage(topology, state) : FormatGraphAsDot(topology, state));
  }

  std::string topology_path_;
  std::filesystem::path run_directory_;
  bool covers_all_machines_ = false;
  bool is_page_ = false;
  Duration interval_ = std::chrono::seconds(1);
};

const CommandRegistration<GraphCommand> kRegistration(
    CommandGroup::kInspection, "graph", "Draw the topology, with failed parts and link loads");

}  // namespace
}  // namespace suvi
