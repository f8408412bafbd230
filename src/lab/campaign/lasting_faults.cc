#include "lab/campaign/lasting_faults.h"

#include <algorithm>

#include "lab/campaign/violation.h"

namespace suvi {

LastingFaults::LastingFaults(SimulatedFabric& fabric, Choices& choices) : fabric_(fabric) {
  const Topology& topology = fabric.topology();
  const double probability = choices.Pick({0.1, 0.3});
  for (const TopologyLink& link : topology.links) {
    is_link_cut_.push_back(choices.DrawChance(probability));
    if (!is_link_cut_.back()) continue;
    const size_t end = choices.DrawBelow(2);
    fabric.ApplyFault({.action = choices.Pick({FaultAction::kCut, FaultAction::kCutOneWay}),
                       .target = link.switches[end],
                       .peer = link.switches[1 - end]});
    repairs_.push_back(
        {.action = FaultAction::kHeal, .target = link.switches[0], .peer = link.switches[1]});
  }
  for (size_t index = topology.addresses.rack_count(); index < topology.switches.size(); ++index) {
    if (!choices.DrawChance(probability / 2)) continue;
    const auto id = static_cast<SwitchId>(index);
    const bool is_pause = choices.DrawChance(0.5);
    fabric.ApplyFault(
        {.action = is_pause ? FaultAction::kPause : FaultAction::kKill, .target = id});
    repairs_.push_back(
        {.action = is_pause ? FaultAction::kResume : FaultAction::kRestart, .target = id});
  }
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
    distances_.push_back(ComputeDistances(
        topology, rack, [this](SwitchId id, PortIndex port) { return IsUsable(id, port); }));
  }
}

bool LastingFaults::IsUsable(SwitchId id, PortIndex port) const {
  const Topology& topology = fabric_.topology();
  return !is_link_cut_[topology.switches[id].links[port]] &&
         fabric_.switches()[GetNeighbor(topology, id, port)].state() == ProcessState::kRunning;
}

Duration LastingFaults::GetConvergenceBound() const {
  const Topology& topology = fabric_.topology();
  // With wake-up jitter, two batches are less than two batch intervals apart.
  const Duration hop_time = GetLongestLinkDelay(topology) + 2 * fabric_.model().datagram_latency +
                            2 * topology.settings.batch_interval.value();
  // One more hop for the last probe, and one for the notice of a one-way cut.
  return kDeadIntervalPeriods * fabric_.probe_period() + (kMaxTopologyHopCount + 3) * hop_time;
}

void LastingFaults::CheckFailover() const {
  for (const SimulatedSwitch& process : fabric_.switches()) {
    if (process.state() != ProcessState::kRunning) continue;
    const SwitchConfig& config = process.config();
    for (const RouteView& route : process.core().Inspect().routes) {
      const Distances& distances = distances_[route.rack];
      if (!distances[config.id]) continue;
      for (const PortIndex index : route.forwarding_ports) {
        const PortConfig& port = config.ports[index];
        Require(IsUsable(config.id, index) && distances[port.neighbor].has_value(),
                "failover: {} still has {} as a next hop to rack {}", config.name,
                port.neighbor_name, route.rack);
      }
    }
  }
}

void LastingFaults::CheckRoutes() const {
  for (const SimulatedSwitch& process : fabric_.switches()) {
    if (process.state() != ProcessState::kRunning) continue;
    const SwitchConfig& config = process.config();
    for (const RouteView& route : process.core().Inspect().routes) {
      const Distances& distances = distances_[route.rack];
      Require(route.distance == distances[config.id], "{} has distance {} to rack {}; expected {}",
              config.name, route.distance.value_or(-1), route.rack,
              distances[config.id].value_or(-1));
      const auto is_on_shortest_path = [&](const NextHopView& hop) {
        return IsUsable(config.id, hop.port) &&
               distances[config.ports[hop.port].neighbor] == route.distance.value_or(0) - 1;
      };
      Require(route.next_hops.empty() == (route.distance.value_or(0) == 0) &&
                  std::all_of(route.next_hops.begin(), route.next_hops.end(), is_on_shortest_path),
              "{} has wrong next hops to rack {}", config.name, route.rack);
    }
  }
}

void LastingFaults::Heal() {
  for (const Fault& repair : repairs_) fabric_.ApplyFault(repair);
}

}  // namespace suvi
