// Switches that have only a FabricMap, and exchange its updates once a period.
#pragma once

#include <memory>
#include <set>

#include "base/random.h"
#include "core/routing/fabric_map.h"

namespace suvi {

class MapNetwork {
 public:
  // The bytes that a link carries in a period: 5 Mbit/s for 11 ms.
  static constexpr double kPeriodSize = 6875;
  // Switches with lower labels are ToRs.
  static constexpr SwitchLabel kRackCount = 4;

  struct Port {
    uint64_t received_timestamp = 0;
    size_t sent_size = 0;
  };
  struct Switch {
    [[nodiscard]] PortIndex FindPort(SwitchLabel neighbor) const {
      return std::ranges::find(config.ports, neighbor, &PortConfig::neighbor_label) -
             config.ports.begin();
    }

    SwitchConfig config;
    std::vector<Port> ports;
    std::vector<LinkState> links;
    std::unique_ptr<FabricMap> map;
    // The neighbors with which it has no session, and the keys of those that are duplicates.
    std::set<SwitchLabel> refused_labels;
    std::map<SwitchLabel, SwitchLabel> peer_keys;
    uint64_t periods_per_turn = 1;
  };

  explicit MapNetwork(uint64_t seed = 1) : random(seed) {}

  void AddLink(SwitchLabel first, SwitchLabel second) {
    if (first == second) return;
    neighbors[first].insert(second);
    neighbors[second].insert(first);
  }

  // Gives the current `neighbors` to the switches that start from now on.
  void ConfigureGraph() {
    for (SwitchLabel rack = 0; rack < kRackCount; ++rack) neighbors[rack];
    std::vector<SwitchConfig> configs;
    for (const auto& [label, labels] : neighbors) configs.push_back(MakeConfig(label));
    graph = std::make_shared<ConfiguredGraph>(configs);
  }

  // Starts a new process for `label`, with its current `neighbors`.
  void StartSwitch(SwitchLabel label) {
    Switch& entry = switches[label] = {MakeConfig(label)};
    entry.config.graph = graph;
    entry.ports.resize(entry.config.ports.size());
    entry.links.assign(entry.ports.size(), {.grade = LinkGrade::kHealthy});
    entry.map = std::make_unique<FabricMap>(entry.config, /*incarnation=*/random());
    entry.map->OriginateGrades(entry.links, /*is_transit_drained=*/false);
    StartSessions(entry);
  }

  // Starts a second instance of `label` on another machine, as switches[key]. It takes over the
  // link to `neighbor`, and has no other.
  void StartDuplicate(SwitchLabel label, SwitchLabel key, SwitchLabel neighbor) {
    Switch& first = switches.at(label);
    Switch& second = switches[key] = {first.config, first.ports, first.links};
    second.config.endpoint.address = 1;
    second.map = std::make_unique<FabricMap>(second.config, /*incarnation=*/random());
    first.refused_labels.insert(neighbor);
    SetGrade(label, first.FindPort(neighbor), LinkGrade::kRemoved);
    for (const SwitchLabel other : neighbors[label]) {
      if (other == neighbor) continue;
      second.refused_labels.insert(other);
      SetGrade(key, second.FindPort(other), LinkGrade::kRemoved);
    }
    switches.at(neighbor).peer_keys[label] = key;
    StartSessions(second);
  }

  void StartAllSwitches() {
    for (const auto& [label, labels] : neighbors) StartSwitch(label);
  }

  void SetGrade(SwitchLabel label, PortIndex port, LinkGrade grade) {
    Switch& entry = switches.at(label);
    entry.links[port].grade = grade;
    entry.map->OriginateGrades(entry.links, /*is_transit_drained=*/false);
  }

  void RunPeriods(size_t period_count, double loss_probability = 0) {
    for (size_t period = 0; period < period_count; ++period) {
      ++timestamp_;
      for (auto& [label, entry] : switches) {
        if (timestamp_ % entry.periods_per_turn == 0) RunSwitch(entry, loss_probability);
      }
    }
  }

  Random random;
  double period_size = kPeriodSize;
  // The topology, which running switches may not have yet.
  std::map<SwitchLabel, std::set<SwitchLabel>> neighbors;
  std::shared_ptr<const ConfiguredGraph> graph;
  std::map<SwitchLabel, Switch> switches;

 private:
  SwitchConfig MakeConfig(SwitchLabel label) {
    SwitchConfig config{.id = label, .label = label};
    config.addresses.first_hosts.resize(kRackCount + 1);
    for (const SwitchLabel neighbor : neighbors[label])
      config.ports.push_back({.neighbor_label = neighbor});
    return config;
  }

  template <typename Visitor>
  void ForEachSession(const Switch& entry, Visitor visit) {
    for (size_t port = 0; port < entry.ports.size(); ++port) {
      const SwitchLabel label = entry.config.ports[port].neighbor_label;
      const auto peer =
          switches.find(entry.peer_keys.contains(label) ? entry.peer_keys.at(label) : label);
      if (peer == switches.end() || entry.refused_labels.contains(label)) continue;
      const PortIndex peer_port = peer->second.FindPort(entry.config.label);
      if (peer_port < peer->second.ports.size()) visit(port, peer->second, peer_port);
    }
  }

  void StartSessions(Switch& entry) {
    ForEachSession(entry, [&](PortIndex port, Switch& peer, PortIndex peer_port) {
      entry.map->flooder().ResetPeer(port, peer.config.label);
      peer.map->flooder().ResetPeer(peer_port, entry.config.label);
      peer.ports[peer_port] = {};
    });
  }

  void RunSwitch(Switch& entry, double loss_probability) {
    entry.map->EndPeriod(static_cast<double>(entry.periods_per_turn));
    entry.map->UpdateReferences();
    ForEachSession(entry, [&](PortIndex port, Switch& peer, PortIndex peer_port) {
      entry.map->flooder().AddBudget(port, period_size);
      const MapUpdate update = entry.map->flooder().BuildUpdate(port, timestamp_);
      entry.ports[port].sent_size += update.entries.size();
      if (random.DrawFraction() < loss_probability) return;
      peer.ports[peer_port].received_timestamp = timestamp_;
      peer.map->flooder().HandleUpdate(peer_port, update, entry.ports[port].received_timestamp);
    });
  }

  uint64_t timestamp_ = 0;
};

}  // namespace suvi
