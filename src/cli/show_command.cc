#include <map>

#include "cli/fabric_command.h"
#include "cli/route_rows.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

// Each of the following converts a part of `view`, the SwitchView of switch `id`, to rows.
// During `suvi apply`, the view can still have switches and hosts that the topology lacks.

OrderedJson ListNeighbors(const Fabric& fabric, SwitchId id, const nlohmann::json& view) {
  const Topology& topology = fabric.topology();
  OrderedJson rows = OrderedJson::array();
  for (const nlohmann::json& neighbor : view.at("neighbors")) {
    const std::optional<SwitchId> neighbor_id = fabric.FindNeighbor(id, neighbor.at("port"));
    if (!neighbor_id) continue;
    const TopologySwitch& node = topology.switches[*neighbor_id];
    rows.push_back({{"port", neighbor.at("port")},
                    {"neighbor", node.name},
                    {"address", FormatEndpoint(node.endpoint)},
                    {"is_up", neighbor.at("is_up")},
                    {"is_degraded", neighbor.at("is_degraded")},
                    {"is_drained", neighbor.at("is_drained")},
                    {"rate_bps", neighbor.at("rate_bps")},
                    {"round_trip_s", neighbor.at("round_trip_s")},
                    {"load_fraction", neighbor.at("load")}});
  }
  return rows;
}

OrderedJson ListRoutes(const Fabric& fabric, SwitchId id, const nlohmann::json& view) {
  const Topology& topology = fabric.topology();
  OrderedJson rows = OrderedJson::array();
  for (const nlohmann::json& route : view.at("routes")) {
    if (route.at("rack") >= topology.addresses.rack_count()) continue;
    const OrderedJson destination = {{"rack", topology.switches.at(route.at("rack")).name},
                                     {"distance", route.at("distance")}};
    OrderedJson hops = ListNextHops(fabric, id, route);
    if (hops.empty()) {
      hops.push_back({{"next_hop", nullptr},
                      {"load_fraction", nullptr},
                      {"capacity_bps", nullptr},
                      {"share_fraction", nullptr}});
    }
    for (const OrderedJson& hop : hops) {
      rows.push_back(destination);
      rows.back().update(hop);
    }
  }
  return rows;
}

OrderedJson ListQueues(const Fabric& fabric, SwitchId id, const nlohmann::json& view) {
  const Topology& topology = fabric.topology();
  OrderedJson rows = OrderedJson::array();
  const auto add_row = [&rows](const char* queue, const nlohmann::json& peer,
                               const nlohmann::json& packets, const nlohmann::json& bytes) {
    rows.push_back({{"queue", queue}, {"peer", peer}, {"packets", packets}, {"size_bytes", bytes}});
  };
  for (const nlohmann::json& neighbor : view.at("neighbors")) {
    add_row("link", fabric.GetNeighborName(id, neighbor.at("port")), neighbor.at("queue_packets"),
            neighbor.at("queue_bytes"));
  }
  // A packet in custody is charged either to its host port or to the hold buffer.
  int64_t held_count = 0;
  for (const nlohmann::json& channel : view.at("channels")) {
    held_count += channel.at("queued_packets").get<int64_t>() +
                  channel.at("unresolved_packets").get<int64_t>();
  }
  for (const nlohmann::json& host : view.at("host_ports")) {
    held_count -= host.at("ingress_packets").get<int64_t>();
    const std::string ip =
        FormatIpv4Address(topology.addresses.GetHostAddress({id, host.at("port")}));
    add_row("ingress", ip, host.at("ingress_packets"), nullptr);
    add_row("egress", ip, host.at("egress_packets"), nullptr);
  }
  if (!view.at("host_ports").empty()) add_row("hold", nullptr, held_count, nullptr);
  return rows;
}

OrderedJson ListChannels(const Fabric& fabric, SwitchId /*id*/, const nlohmann::json& view) {
  const Topology& topology = fabric.topology();
  OrderedJson rows = OrderedJson::array();
  for (const nlohmann::json& channel : view.at("channels")) {
    if (channel.at("destination") >= topology.addresses.host_count()) continue;
    const HostLocation host = GetHostLocation(topology, channel.at("destination"));
    rows.push_back({{"destination", channel.at("destination")},
                    {"ip", FormatIpv4Address(topology.addresses.GetHostAddress(host))}});
    rows.back().update(channel);
  }
  return rows;
}

const std::map<std::string, decltype(&ListNeighbors)> kTables = {{"neighbors", ListNeighbors},
                                                                 {"routes", ListRoutes},
                                                                 {"queues", ListQueues},
                                                                 {"channels", ListChannels}};

class ShowCommand : public FabricCommand {
 public:
  explicit ShowCommand(CLI::App& app) : FabricCommand(app) {
    app.add_option("TABLE", table_name_)
        ->required()
        ->transform(CLI::IsMember(kTables, CLI::ignore_case));
    app.add_option("SWITCH", switch_name_)->required();
    AddJsonFlag(app, is_json_);
  }

 private:
  void RunOnFabric(const Fabric& fabric) override {
    const SwitchId id = NameIndex(fabric.topology()).GetSwitch(switch_name_);
    const nlohmann::json view = fabric.SendRequest(id, {{"command", "inspect"}});
    PrintRows(table_name_, kTables.at(table_name_)(fabric, id, view), is_json_);
  }

  std::string table_name_;
  std::string switch_name_;
  bool is_json_ = false;
};

const CommandRegistration<ShowCommand> kRegistration(
    CommandGroup::kInspection, "show", "Print a switch's neighbors, routes, queues or channels");

}  // namespace
}  // namespace suvi
