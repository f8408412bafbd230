#include "lab/campaign/topology_changes.h"

#include <algorithm>

#include "lab/campaign/distances.h"
#include "lab/campaign/violation.h"
#include "management/topology/name_index.h"
#include "management/topology/resolve.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

// The switches and links of a topology that another keeps.
struct Subgraph {
  [[nodiscard]] bool IsConnected(const Topology& topology) const {
    const Distances distances = ComputeDistances(topology, 0, [&](SwitchId id, PortIndex port) {
      return has_link[topology.switches[id].links[port]] &&
             has_switch[GetNeighbor(topology, id, port)];
    });
    return std::ranges::equal(distances, has_switch, {}, &std::optional<int>::has_value);
  }

  std::vector<bool> has_switch;
  std::vector<bool> has_link;
};

Subgraph DrawConnectedSubgraph(const Topology& topology, Choices& choices) {
  Subgraph graph{std::vector(topology.switches.size(), true),
                 std::vector(topology.links.size(), true)};
  const auto try_removal = [&](std::vector<bool>::reference is_kept, double probability) {
    is_kept = !choices.DrawChance(probability);
    is_kept = is_kept || !graph.IsConnected(topology);
    return !is_kept;
  };
  const size_t rack_count = topology.addresses.rack_count();
  for (size_t rack = rack_count - 1; rack > 0 && try_removal(graph.has_switch[rack], 0.5);) --rack;
  const double probability = choices.Pick({0.0, 0.3});
  for (size_t id = rack_count; id < graph.has_switch.size(); ++id) {
    try_removal(graph.has_switch[id], probability);
  }
  for (auto is_kept : graph.has_link) try_removal(is_kept, probability);
  return graph;
}

Topology DrawSecondTopology(const Topology& first, Choices& choices) {
  const Subgraph graph = DrawConnectedSubgraph(first, choices);
  const double change_probability = choices.Pick({0.0, 0.3});
  const auto draw_rate = [&](Rate rate) {
    const double factor = choices.DrawChance(change_probability) ? choices.Pick({0.5, 2.0}) : 1;
    return Rate::FromBitsPerSecond(factor * rate.bits_per_second());
  };
  Topology second{.settings = first.settings};
  std::vector<SwitchId> ids(first.switches.size());
  for (size_t id = 0; id < ids.size(); ++id) {
    if (!graph.has_switch[id]) continue;
    const std::vector<HostPortConfig>& ports = first.switches[id].host_ports;
    ids[id] = AddSwitch(second, first.switches[id].name, ports.size(),
                        ports.empty() ? Rate() : draw_rate(ports.front().rate));
    second.switches.back().endpoint = first.switches[id].endpoint;
  }
  for (size_t index = 0; index < first.links.size(); ++index) {
    const TopologyLink& link = first.links[index];
    const auto [from, to] = link.switches;
    if (!graph.has_link[index] || !graph.has_switch[from] || !graph.has_switch[to]) continue;
    AddLink(second, ids[from], ids[to], draw_rate(link.rate), link.delay);
  }
  AssignHostAddresses(second);
  if (first.addresses.has_ipv6()) AssignIpv6Addresses(second, first.addresses.network6);
  // Flows change their class while they have packets in custody.
  second.classes.rules.push_back({.traffic_class = kBulkClass, .ports = {{1, UINT16_MAX / 4}}});
  // The other ports inherit the packets of a removed one, beyond an explicit ingress_buffer.
  auto& last_ports = second.switches[second.addresses.rack_count() - 1].host_ports;
  if (last_ports.size() > 1 && !first.settings.ingress_buffer && choices.DrawChance(0.5)) {
    last_ports.pop_back();
    --second.addresses.first_hosts.back();
  }
  return second;
}

}  // namespace

std::vector<SwitchConfig> MakeSimulatedConfigs(const SimulatedFabric& fabric,
                                               const Topology& topology) {
  std::vector<SwitchConfig> configs =
      MakeSwitchConfigs(topology, fabric.switches()[0].config().key);
  const NameIndex names(fabric.topology());
  for (SwitchConfig& config : configs) {
    config.id = names.GetSwitch(config.name);
    for (PortConfig& port : config.ports) port.neighbor = names.GetSwitch(port.neighbor_name);
  }
  return configs;
}

TopologyChanges::TopologyChanges(SimulatedFabric& fabric, const PacketLedger& ledger,
                                 Choices& choices)
    : fabric_(fabric),
      ledger_(ledger),
      choices_(choices),
      second_(DrawSecondTopology(fabric.topology(), choices)),
      first_packet_id_(ledger.entries().size()),
      first_configs_(MakeSimulatedConfigs(fabric, fabric.topology())),
      second_configs_(first_configs_.size()),
      is_changed_(first_configs_.size()),
      log_("second topology:\n" + FormatTopology(second_)) {
  for (const SwitchConfig& config : MakeSimulatedConfigs(fabric, second_)) {
    second_configs_[config.id] = config;
  }
  for (size_t rack = 0; rack < fabric.topology().addresses.rack_count(); ++rack) {
    const SwitchCounters& counters = fabric.switches()[rack].shared_state().counters();
    dropped_counts_.push_back(counters.dropped.GetTotal());
    unconfirmed_counts_.push_back(counters.unconfirmed.GetTotal());
  }
}

void TopologyChanges::Run(const std::function<void()>& run_traffic) {
  for (uint32_t count = choices_.DrawBetween(1, 2); count > 0; --count) {
    ChangeSwitches(/*is_rollback=*/false, choices_.Pick({0.3, 0.6, 1.0}), run_traffic);
    ChangeSwitches(/*is_rollback=*/true, count == 1 ? 1 : choices_.Pick({0.5, 1.0}), run_traffic);
  }
}

void TopologyChanges::ChangeSwitches(bool is_rollback, double fraction,
                                     const std::function<void()>& run_traffic) {
  std::vector<SwitchId> ids;
  for (size_t id = 0; id < is_changed_.size(); ++id) {
    if (is_changed_[id] != is_rollback || !choices_.DrawChance(fraction)) continue;
    ids.insert(ids.begin() + choices_.DrawBelow(ids.size() + 1), id);
  }
  DrainRemovedLinks(!is_rollback && choices_.DrawChance(0.5));
  run_traffic();
  for (const SwitchId id : ids) {
    ChangeSwitch(id, is_rollback);
    run_traffic();
  }
}

void TopologyChanges::DrainRemovedLinks(bool is_drained) {
  log_ += fmt::format("removed links are drained: {}\n", is_drained);
  for (const SimulatedSwitch& process : fabric_.switches()) {
    const std::vector<PortConfig>& ports = process.config().ports;
    const std::optional<SwitchConfig>& second = second_configs_[process.config().id];
    for (size_t port = 0; port < ports.size(); ++port) {
      if (second &&
          std::ranges::count(second->ports, ports[port].neighbor, &PortConfig::neighbor) > 0) {
        continue;
      }
      process.shared_state().GetWireControl(port).is_drained.Set(is_drained);
    }
  }
}

void TopologyChanges::ChangeSwitch(SwitchId id, bool is_rollback) {
  const SimulatedSwitch& process = fabric_.switches()[id];
  if (const std::optional<SwitchConfig>& second = second_configs_[id]) {
    fabric_.Reconfigure(is_rollback ? first_configs_[id] : *second);
  } else if (is_rollback || process.shared_state().counters().GetInCustody() == 0) {
    fabric_.ApplyFault(
        {.action = is_rollback ? FaultAction::kWipe : FaultAction::kKill, .target = id});
  } else {
    // Its machine refuses the file, while the others go on.
    return;
  }
  is_changed_[id] = !is_rollback;
  log_ += fmt::format("{} {} before packet {}\n", process.config().name,
                      is_rollback ? "rolls back" : "applies it", ledger_.entries().size());
}

void TopologyChanges::CheckLosses() const {
  const Topology& first = fabric_.topology();
  std::vector<uint64_t> lost_counts(first.addresses.rack_count());
  for (const LedgerEntry& entry : std::span(ledger_.entries()).subspan(first_packet_id_)) {
    if (entry.state != PacketState::kWritten) continue;
    const TestFlow& flow = ledger_.flows()[entry.flow];
    const RackId rack = GetHostLocation(first, flow.source).rack;
    Require(flow.destination >= second_.addresses.host_count() ||
                (CanTimeOut() && rack >= second_.addresses.rack_count()),
            "lost in a change of topology: {}", ledger_.DescribePacket(entry.packet.id));
    ++lost_counts[rack];
  }
  for (size_t rack = 0; rack < lost_counts.size(); ++rack) {
    const SwitchCounters& counters = fabric_.switches()[rack].shared_state().counters();
    const uint64_t dropped = counters.dropped.GetTotal() - dropped_counts_[rack];
    const uint64_t unconfirmed = counters.unconfirmed.GetTotal() - unconfirmed_counts_[rack];
    Require(dropped <= lost_counts[rack] && lost_counts[rack] <= dropped + unconfirmed,
            "{} counts {} dropped and {} unconfirmed in a change of topology, but {} were lost",
            first.switches[rack].name, dropped, unconfirmed, lost_counts[rack]);
  }
}

}  // namespace suvi
