#include <netinet/in.h>

#include <deque>
#include <map>

#include "cli/inspection_command.h"
#include "cli/route_rows.h"
#include "core/config/values.h"
#include "core/wire/flow_hash.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

const std::map<std::string, uint8_t> kProtocols = {
    {"icmp", IPPROTO_ICMP}, {"tcp", IPPROTO_TCP}, {"udp", IPPROTO_UDP}};

// Returns an address that some host owns, of the family that the other end's text has.
IpAddress ResolveAddress(const Topology& topology, const std::string& name, bool is_ipv6) {
  if (name.find_first_of(".:") == std::string::npos) {
    const HostLocation host = GetHostLocation(topology, NameIndex(topology).GetHost(name));
    return is_ipv6 && topology.addresses.has_ipv6() ? topology.addresses.GetIpv6HostAddress(host)
                                                    : topology.addresses.GetHostAddress(host);
  }
  const IpAddress address = ParseIpAddress(name);
  if (topology.addresses.FindOwner(address)) return address;
  throw InputError(fmt::format("no host or prefix has the address {}", Quote(name)));
}

// A switch follows a source route whatever its own `candidates`, which may lack that hop.
OrderedJson SelectCandidate(const OrderedJson& candidates, const std::string& next_hop) {
  OrderedJson selected = {
      {"next_hop", next_hop}, {"load_fraction", nullptr}, {"capacity_bps", nullptr}};
  for (const OrderedJson& candidate : candidates) {
    if (candidate["next_hop"] == next_hop) selected = candidate;
  }
  selected["share_fraction"] = 1.0;
  return OrderedJson::array({selected});
}

// Asks each switch on the way, from `id` on, where it would send the flow's next packet.
OrderedJson TraceFlow(Inspector& inspector, SwitchId id, RackId rack, uint32_t flow_hash) {
  const Fabric& fabric = inspector.fabric();
  const Topology& topology = fabric.topology();
  OrderedJson hops = OrderedJson::array();
  const auto finish = [&](std::string_view result) -> OrderedJson {
    return {{"hops", hops}, {"last_switch", topology.switches[id].name}, {"result", result}};
  };
  std::deque<SwitchLabel> source_route;
  for (;;) {
    inspector.FetchReports(std::array{id});
    if (!fabric.IsVisible(id))
      return finish(inspector.covers_all_machines() ? "unknown" : "remote");
    const SwitchState state = fabric.GetProcessStatus(id).state;
    if (state != SwitchState::kRunning) return finish(GetName(state));
    if (id == rack) return finish("reached");
    if (hops.size() == topology.switches.size()) return finish("too_many_hops");
    const Inspector::Request request(
        id, {{"command", "explain_hop"}, {"flow_hash", flow_hash}, {"rack", rack}});
    const nlohmann::json answer = inspector.SendRequests({&request, 1}).front();
    if (answer.is_null()) return finish("unknown");
    if (!source_route.empty()) source_route.pop_front();
    // A switch with an equally long route of its own replaces the source route.
    if (answer.at("route").at("distance") == source_route.size() + 1) source_route.clear();
    if (const auto next_id = source_route.empty()
                                 ? std::nullopt
                                 : fabric.labels().FindSwitch(source_route.front())) {
      const std::string& next_hop = topology.switches[*next_id].name;
      hops.push_back({{"switch", topology.switches[id].name},
                      {"next_hop", next_hop},
                      {"reason", "source route"},
                      {"distance", source_route.size() + 1},
                      {"candidates",
                       SelectCandidate(ListNextHops(fabric, id, answer.at("route")), next_hop)}});
      id = *next_id;
      continue;
    }
    answer.at("source_route").get_to(source_route);
    if (answer.at("port").is_null()) return finish("no_route");
    const std::optional<SwitchId> next_id = fabric.FindNeighbor(id, answer.at("port"));
    if (!next_id) {
      throw OperationError(topology.switches[id].name +
                           " sends the flow to a switch that `suvi apply` is removing");
    }
    const std::string reason = answer.at("reason");
    hops.push_back({{"switch", topology.switches[id].name},
                    {"next_hop", topology.switches[*next_id].name},
                    {"reason", source_route.empty() ? reason : "source route: " + reason},
                    {"distance", answer.at("route").at("distance")},
                    {"candidates", ListNextHops(fabric, id, answer.at("route"))}});
    id = *next_id;
  }
}

void PrintTrace(const OrderedJson& trace) {
  OrderedJson rows = OrderedJson::array();
  for (const OrderedJson& hop : trace["hops"]) {
    std::string switch_name = hop["switch"];
    for (const OrderedJson& candidate : hop["candidates"]) {
      rows.push_back({{"switch", std::exchange(switch_name, "")}});
      rows.back().update(candidate);
      rows.back()["chosen"] = candidate["next_hop"] == hop["next_hop"] ? hop["reason"] : nullptr;
    }
  }
  if (!rows.empty()) PrintTable(rows);
  fmt::print("{}: {}\n", trace["last_switch"].get<std::string>(),
             trace["result"].get<std::string>());
}

class TraceCommand : public InspectionCommand {
 public:
  explicit TraceCommand(CLI::App& app) : InspectionCommand(app) {
    app.add_option("SRC", source_, "Host index, name or address, or an address in a prefix")
        ->required();
    app.add_option("DST", destination_, "Host index, name or address, or an address in a prefix")
        ->required();
    app.add_option("--protocol", protocol_, "Default: udp")
        ->transform(CLI::IsMember(kProtocols, CLI::ignore_case));
    AddIntegerOption(app, "--src-port", key_.source_port, 0, UINT16_MAX, "Default: 0");
    AddIntegerOption(app, "--dst-port", key_.destination_port, 0, UINT16_MAX, "Default: 0");
    app.add_option("--from", first_switch_, "Start at this switch instead of the source's ToR")
        ->type_name("SWITCH");
    AddJsonFlag(app, is_json_);
  }

 private:
  void Inspect(Inspector& inspector) override {
    const Fabric& fabric = inspector.fabric();
    const Topology& topology = fabric.topology();
    const NameIndex names(topology);
    const bool is_ipv6 = (source_ + destination_).find(':') != std::string::npos;
    key_.source = ResolveAddress(topology, source_, is_ipv6);
    key_.destination = ResolveAddress(topology, destination_, is_ipv6);
    if (key_.source.is_ipv4() != key_.destination.is_ipv4()) {
      throw InputError("SRC and DST must be of one address family");
    }
    const HostLocation source = topology.addresses.FindOwner(key_.source).value();
    const HostLocation destination = topology.addresses.FindOwner(key_.destination).value();
    key_.protocol = kProtocols.at(protocol_);
    if (key_.protocol == IPPROTO_ICMP) key_.source_port = key_.destination_port = 0;
    if (key_.protocol == IPPROTO_ICMP && is_ipv6) key_.protocol = IPPROTO_ICMPV6;
    const SwitchId first_id = first_switch_.empty() ? source.rack : names.GetSwitch(first_switch_);
    if (!inspector.covers_all_machines()) fabric.RequireLocal(first_id);

    const OrderedJson trace = TraceFlow(inspector, first_id, destination.rack, HashFlow(key_));
    is_json_ ? PrintJson(AddUnknownSwitches(inspector, trace)) : PrintTrace(trace);
    if (!is_json_) WarnOfUnknownSwitches(inspector);
    if (trace["result"] != "reached" && trace["result"] != "remote") {
      throw OperationError("the path does not reach " + topology.switches[destination.rack].name);
    }
  }

  std::string source_;
  std::string destination_;
  std::string protocol_ = "udp";
  std::string first_switch_;
  FlowKey key_;
  bool is_json_ = false;
};

const CommandRegistration<TraceCommand> kRegistration(
    CommandGroup::kInspection, "trace", "Show each switch's choice of next hop for a flow");

}  // namespace
}  // namespace suvi
