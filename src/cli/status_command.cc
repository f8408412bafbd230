#include "base/version.h"
#include "cli/inspection_command.h"
#include "cli/json_table.h"
#include "core/link/link_terms.h"
#include "management/launch/generation.h"

namespace suvi {
namespace {

OrderedJson DescribeSwitch(const Fabric& fabric, SwitchId id) {
  const TopologySwitch& node = fabric.topology().switches[id];
  const std::optional<std::string> version = fabric.FindVersion(id);
  const ProcessStatus process = fabric.GetProcessStatus(id);
  const SwitchCounters counters = fabric.ReadCounters(id);
  size_t up_link_count = 0;
  for (const LinkCounters& link : counters.links) up_link_count += link.is_up.Get();
  OrderedJson link_problems = OrderedJson::array();
  for (size_t port = 0; port < fabric.GetSharedState(id).port_count(); ++port) {
    const std::string neighbor = fabric.GetNeighborName(id, port);
    const std::string problem = DescribeLinkRefusal(counters, port, neighbor);
    if (!problem.empty()) link_problems.push_back({{"neighbor", neighbor}, {"problem", problem}});
  }
  return {{"name", node.name},
          {"pid", process.pid != 0 ? OrderedJson(process.pid) : OrderedJson()},
          {"state", GetName(process.state)},
          {"version", version ? OrderedJson(*version) : OrderedJson()},
          {"address", FormatEndpoint(node.endpoint)},
          {"link_count", node.links.size()},
          {"up_link_count", up_link_count},
          {"link_problems", link_problems},
          {"reachable_rack_count", counters.reachable_rack_count.Get()},
          {"is_isolated",
           process.state == SwitchState::kRunning && !node.links.empty() && up_link_count == 0},
          {"is_drained", fabric.GetSharedState(id).is_drained().Get()}};
}

OrderedJson DescribeHost(const Fabric& fabric, HostIndex host) {
  const Topology& topology = fabric.topology();
  const HostLocation location = GetHostLocation(topology, host);
  OrderedJson description = {
      {"index", host},
      {"name", GetHostName(topology, host)},
      {"switch", topology.switches[location.rack].name},
      {"socket", fabric.IsLocal(location.rack)
                     ? OrderedJson(fabric.GetHostSocketPath(host).string())
                     : OrderedJson()},
      {"ip", FormatIpv4Address(topology.addresses.GetHostAddress(location))},
      {"prefix_length", topology.addresses.rack_prefix_length},
      {"gateway_ip", FormatIpv4Address(topology.addresses.GetGatewayAddress(location.rack))},
      {"gateway_mac", FormatMacAddress(AddressPlan::GetGatewayMac(location.rack))},
      {"mtu", topology.settings.host_mtu},
      {"is_connected", fabric.IsHostConnected(host)}};
  if (topology.addresses.has_ipv6()) {
    description["ip6"] = FormatIpAddress(topology.addresses.GetIpv6HostAddress(location));
    description["prefix6"] = FormatIpPrefix(topology.addresses.GetPortPrefix(location));
    description["gateway_ip6"] =
        FormatIpAddress(topology.addresses.GetIpv6GatewayAddress(location));
  }
  return description;
}

OrderedJson DescribeFabric(const Fabric& fabric) {
  const Settings& settings = fabric.topology().settings;
  OrderedJson status = {
      {"version", FormatVersion(GetVersionNumber())},
      {"generation", ReadRevision(fabric).generation},
      {"policy", GetName(settings.policy)},
      {"probe_period_s", ToSeconds(settings.probe_period.value())},
      {"batch_interval_s", ToSeconds(settings.batch_interval.value())},
      {"dead_interval_s", ToSeconds(kDeadIntervalPeriods * settings.probe_period.value())},
      {"underlay_mtu", settings.underlay_mtu.value()},
      {"rack_count", fabric.topology().addresses.rack_count()},
      {"directory", fabric.directory().string()},
      {"switches", OrderedJson::array()},
      {"hosts", OrderedJson::array()}};
  const std::vector<SwitchId> ids = fabric.ListVisibleSwitches();
  for (const SwitchId id : ids) {
    status["switches"].push_back(DescribeSwitch(fabric, id));
  }
  for (const HostIndex host : fabric.ListHosts(ids)) {
    status["hosts"].push_back(DescribeHost(fabric, host));
  }
  return status;
}

void PrintStatus(OrderedJson status) {
  for (OrderedJson& row : status["switches"]) {
    row["state"] =
        fmt::format("{}{}{}", row["state"].get<std::string>(),
                    row["is_isolated"] ? ", isolated" : "", row["is_drained"] ? ", drained" : "");
    row["links_up"] = row["up_link_count"].dump() + '/' + row["link_count"].dump();
    row["racks"] = row["reachable_rack_count"].dump() + '/' + status["rack_count"].dump();
  }
  PrintTable(status["switches"],
             {"name", "state", "pid", "address", "links_up", "racks", "version"});
  fmt::print("\n");
  PrintTable(status["hosts"], {"index", "switch", "ip", "gateway_ip", "is_connected", "socket"});
  fmt::print("\npolicy {}, probe_period {}, batch_interval {}, generation {}\n",
             status["policy"].get<std::string>(), FormatField("_s", status["probe_period_s"]),
             FormatField("_s", status["batch_interval_s"]), status["generation"].dump());
  for (const OrderedJson& row : status["switches"]) {
    for (const OrderedJson& link : row["link_problems"]) {
      fmt::print("{}: {}\n", row["name"].get<std::string>(), link["problem"].get<std::string>());
    }
  }
}

class StatusCommand : public InspectionCommand {
 public:
  explicit StatusCommand(CLI::App& app) : InspectionCommand(app) { AddJsonFlag(app, is_json_); }

 private:
  void Inspect(Inspector& inspector) override {
    const Fabric& fabric = inspector.fabric();
    inspector.FetchAllReports();
    OrderedJson status = DescribeFabric(fabric);
    if (is_json_) return PrintJson(AddUnknownSwitches(inspector, std::move(status)));
    PrintStatus(std::move(status));
    WarnOfUnknownSwitches(inspector);
  }

  bool is_json_ = false;
};

const CommandRegistration<StatusCommand> kRegistration(CommandGroup::kFabric, "status",
                                                       "List the switches and the host ports");

}  // namespace
}  // namespace suvi
