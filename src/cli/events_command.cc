#include <fmt/chrono.h>

#include <map>

#include "base/system_time.h"
#include "cli/fabric_command.h"
#include "cli/json_table.h"
#include "management/launch/supervisor.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

using Timeline = std::multimap<TimePoint, OrderedJson>;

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

Timeline ReadTimeline(const Fabric& fabric, std::optional<SwitchId> selected_id) {
  Timeline timeline;
  for (const SwitchId id : fabric.local_switches()) {
    if (selected_id && id != *selected_id) continue;
    fabric.GetSharedState(id).counters().events.ReadFrom(0, [&](const Event& event) {
      timeline.emplace(event.time, DescribeEvent(fabric, id, event));
    });
  }
  for (const LoggedAction& action : fabric.ReadActionLog()) {
    if (selected_id && action.target != selected_id && action.peer != selected_id) continue;
    timeline.emplace(action.time, DescribeAction(fabric.topology(), action));
  }
  return timeline;
}

class EventsCommand : public FabricCommand {
 public:
  explicit EventsCommand(CLI::App& app) : FabricCommand(app) {
    app.add_option("SWITCH", switch_name_, "Only this switch's events");
    AddDurationOption(app, "--since", max_age_, "Only events of at most this age");
    AddJsonFlag(app, is_json_);
  }

 private:
  void RunOnFabric(const Fabric& fabric) override {
    std::optional<SwitchId> id;
    if (!switch_name_.empty()) {
      id = NameIndex(fabric.topology()).GetSwitch(switch_name_);
      fabric.RequireLocal(*id);
    }
    const TimePoint now = GetMonotonicTime();
    const Duration unix_now = GetUnixTime();
    OrderedJson rows = OrderedJson::array();
    for (auto& [time, row] : ReadTimeline(fabric, id)) {
      if (max_age_ && now - time > *max_age_) continue;
      const Duration unix_time = unix_now - (now - time);
      row["unix_time_s"] = ToSeconds(unix_time);
      row["time"] = fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(unix_time / std::chrono::seconds(1)),
                                unix_time / std::chrono::microseconds(1) % 1'000'000);
      rows.push_back(std::move(row));
    }
    PrintRows("events", rows, is_json_, {"time", "source", "switch", "event", "details"});
  }

  std::string switch_name_;
  std::optional<Duration> max_age_;
  bool is_json_ = false;
};

const CommandRegistration<EventsCommand> kRegistration(
    CommandGroup::kInspection, "events", "List faults and the switches' reactions, by time");

}  // namespace
}  // namespace suvi
