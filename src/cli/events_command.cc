#include <fmt/chrono.h>

#include <map>

#include "base/system_time.h"
#include "cli/inspection_command.h"
#include "cli/json_table.h"
#include "management/launch/supervisor.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

// By Unix time, which is all that the machines' clocks have in common.
using Timeline = std::multimap<Duration, OrderedJson>;

OrderedJson DescribeEvent(const Fabric& fabric, SwitchId id, const Event& event) {
  const Topology& topology = fabric.topology();
  const auto get_neighbor_name = [&](size_t port) { return fabric.GetNeighborName(id, port); };
  OrderedJson details = OrderedJson::object();
  switch (event.kind) {
    case EventKind::kLinkUp:
    case EventKind::kLinkDown:
    case EventKind::kLinkDegraded:
    case EventKind::kLinkRecovered:
      details["neighbor"] = get_neighbor_name(event.subject);
      break;
    case EventKind::kLinkMismatch:
      if (const auto mismatch =
              fabric.GetSharedState(id).counters().mismatches.Find(event.subject)) {
        details = {{"neighbor", get_neighbor_name(mismatch->port)},
                   {"setting", mismatch->setting.data()},
                   {"local_value", mismatch->local_value.data()},
                   {"neighbor_value", mismatch->neighbor_value.data()}};
      }
      break;
    case EventKind::kLinkMtu:
      details["neighbor"] = get_neighbor_name(event.subject & 0xff);
      details["underlay_mtu"] = event.subject >> 8;
      break;
    case EventKind::kFenced:
      details["machine"] = FormatIpv4Address(event.subject);
      break;
    case EventKind::kHostConnected:
    case EventKind::kHostDisconnected:
      details["ip"] = FormatIpv4Address(
          topology.addresses.GetHostAddress({id, static_cast<HostPortIndex>(event.subject)}));
      break;
    case EventKind::kHoldTimeout:
      if (event.subject >= topology.addresses.host_count()) break;
      details["ip"] = FormatIpv4Address(
          topology.addresses.GetHostAddress(GetHostLocation(topology, event.subject)));
      break;
    case EventKind::kStall:
    case EventKind::kOverload:
      details["duration_s"] = ToSeconds(event.duration);
      break;
    default:
      break;
  }
  // During an upgrade, the switch can be of a later release than this program.
  const bool is_known = static_cast<size_t>(event.kind) < kEnumNames<EventKind>.size();
  return {{"source", "switch"},
          {"switch", topology.switches[id].name},
          {"event", is_known ? GetName(event.kind) : "unknown"},
          {"details", details}};
}

OrderedJson DescribeAction(const Topology& topology, const LoggedAction& action) {
  OrderedJson details = OrderedJson::object();
  if (action.peer) details["neighbor"] = topology.switches[*action.peer].name;
  if (action.action == GetName(FaultAction::kSetRate)) details["rate_bps"] = action.value;
  if (action.action == GetName(FaultAction::kSetDelay)) details["delay_s"] = action.value;
  if (action.action == GetName(FaultAction::kSetLoss)) details["loss_fraction"] = action.value;
  if (action.action == Supervisor::kDiedAction) details["backoff_s"] = action.value;
  const bool is_automatic =
      action.action == Supervisor::kDiedAction || action.action == Supervisor::kRespawnAction;
  return {{"source", is_automatic ? "supervisor" : "operator"},
          {"switch", topology.switches[action.target].name},
          {"event", action.action},
          {"details", details}};
}

Timeline ReadTimeline(const Fabric& fabric, std::optional<SwitchId> selected_id,
                      std::optional<Duration> max_age) {
  Timeline timeline;
  // One reading for each machine keeps its rows in their exact order.
  std::map<MachineAddress, MachineTime> machine_times;
  const auto add_row = [&](SwitchId id, TimePoint time, OrderedJson row) {
    const MachineTime now =
        machine_times
            .try_emplace(fabric.topology().switches[id].endpoint.address, fabric.GetMachineTime(id))
            .first->second;
    // A report has a zero for an event that was overwritten while it was made.
    if (time <= TimePoint() || (max_age && now.monotonic_time - time > *max_age)) return;
    timeline.emplace(now.unix_time - (now.monotonic_time - time), std::move(row));
  };
  const auto add_actions = [&](SwitchId id, const std::vector<LoggedAction>& actions) {
    for (const LoggedAction& action : actions) {
      if (selected_id && action.target != selected_id && action.peer != selected_id) continue;
      add_row(id, action.time, DescribeAction(fabric.topology(), action));
    }
  };
  for (const SwitchId id : fabric.ListVisibleSwitches()) {
    if (selected_id && id != *selected_id) continue;
    fabric.GetSharedState(id).counters().events.ReadFrom(
        0, [&](const Event& event) { add_row(id, event.time, DescribeEvent(fabric, id, event)); });
  }
  add_actions(fabric.local_switches().front(), fabric.ReadActionLog());
  for (const auto& [id, report] : fabric.reports())
    add_actions(id, fabric.ParseActions(report.action_lines));
  return timeline;
}

// A fault on a link is logged by the machine of either end.
std::vector<SwitchId> ListSwitchAndNeighbors(const Topology& topology, SwitchId id) {
  std::vector<SwitchId> ids = {id};
  for (size_t port = 0; port < topology.switches[id].links.size(); ++port)
    ids.push_back(GetNeighbor(topology, id, port));
  return ids;
}

class EventsCommand : public InspectionCommand {
 public:
  explicit EventsCommand(CLI::App& app) : InspectionCommand(app) {
    app.add_option("SWITCH", switch_name_, "Only this switch's events");
    AddDurationOption(app, "--since", max_age_, "Only events of at most this age");
    AddJsonFlag(app, is_json_);
  }

 private:
  void Inspect(Inspector& inspector) override {
    const Fabric& fabric = inspector.fabric();
    std::optional<SwitchId> id;
    const ReportScope scope = {.has_events = true, .has_actions = true};
    if (switch_name_.empty()) {
      inspector.FetchAllReports(scope);
    } else {
      id = NameIndex(fabric.topology()).GetSwitch(switch_name_);
      if (!inspector.covers_all_machines()) fabric.RequireLocal(*id);
      inspector.FetchReports(ListSwitchAndNeighbors(fabric.topology(), *id), scope);
    }
    OrderedJson rows = OrderedJson::array();
    for (auto& [unix_time, row] : ReadTimeline(fabric, id, max_age_)) {
      row["unix_time_s"] = ToSeconds(unix_time);
      row["time"] = fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(unix_time / std::chrono::seconds(1)),
                                unix_time / std::chrono::microseconds(1) % 1'000'000);
      rows.push_back(std::move(row));
    }
    if (is_json_) return PrintJson(AddUnknownSwitches(inspector, {{"events", std::move(rows)}}));
    PrintTable(rows, {"time", "source", "switch", "event", "details"});
    WarnOfUnknownSwitches(inspector);
  }

  std::string switch_name_;
  std::optional<Duration> max_age_;
  bool is_json_ = false;
};

const CommandRegistration<EventsCommand> kRegistration(
    CommandGroup::kInspection, "events", "List faults and the switches' reactions, by time");

}  // namespace
}  // namespace suvi
