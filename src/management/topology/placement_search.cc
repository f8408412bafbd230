#include "management/topology/placement_search.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "management/topology/placement.h"
#include "management/topology/servers.h"

namespace suvi {
namespace {

// A machine with this many cores forwards as many bytes as it can send to other machines.
constexpr double kCoresPerUnderlayRate = 0.8;
// A machine can send this many times as much to all other machines as to one.
constexpr double kPairRatesPerUnderlayRate = 6;
constexpr size_t kUnplaced = SIZE_MAX;

// Rates are in bits a second. Each remote link sends datagrams at the same rate.
struct Load {
  double forwarded_rate = 0;
  double remote_rate = 0;
  double remote_link_count = 0;
};

// Switches that go to one machine.
struct Unit {
  std::vector<SwitchId> switches;
  // On a machine of its own.
  Load load;
  // The links that leave the unit: each one's far end and rate.
  std::vector<std::pair<SwitchId, double>> links;
  // Units with equal keys share a machine only when every machine has one of them.
  std::set<SwitchId> anti_affinity_key;
};

Unit BuildUnit(const Topology& topology, const std::set<SwitchId>& switches) {
  Unit unit{.switches = {switches.begin(), switches.end()}};
  for (const SwitchId id : switches) {
    const TopologySwitch& entry = topology.switches[id];
    // A host's packet costs its ToR and the host about twice what a transit hop costs.
    for (const HostPortConfig& port : entry.host_ports) {
      unit.load.forwarded_rate += 2 * port.rate.bits_per_second();
    }
    for (size_t port = 0; port < entry.links.size(); ++port) {
      const SwitchId neighbor = GetNeighbor(topology, id, port);
      const double rate = topology.links[entry.links[port]].rate.bits_per_second();
      unit.load.forwarded_rate += rate;
      if (switches.contains(neighbor)) continue;
      unit.load.remote_rate += rate;
      ++unit.load.remote_link_count;
      unit.links.emplace_back(neighbor, rate);
      unit.anti_affinity_key.insert(neighbor);
    }
  }
  return unit;
}

// Splits placement groups into single switches, and the ToRs that share servers, until there are
// `min_unit_count` units. Returns the units in descending order of forwarded rate.
std::vector<Unit> BuildUnits(const Topology& topology, size_t min_unit_count) {
  std::map<uint32_t, std::set<SwitchId>> groups;
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    groups[topology.switches[id].placement_group].insert(id);
  }
  const std::vector<SwitchId> first_tors = ListFirstServerTors(topology);
  std::vector<Unit> units;
  size_t remaining_group_count = groups.size();
  for (const auto& [number, group] : groups) {
    if (units.size() + remaining_group_count-- >= min_unit_count || group.size() == 1) {
      units.push_back(BuildUnit(topology, group));
      continue;
    }
    std::map<SwitchId, std::set<SwitchId>> parts;
    for (const SwitchId id : group) parts[first_tors[id]].insert(id);
    for (const auto& [first_tor, part] : parts) {
      units.push_back(BuildUnit(topology, part));
      units.back().anti_affinity_key = group;
    }
  }
  std::ranges::stable_sort(units, std::greater(),
                           [](const Unit& unit) { return unit.load.forwarded_rate; });
  return units;
}

// Greedy list scheduling: each unit goes to the machine that costs least with it.
class Assignment {
 public:
  Assignment(const Topology& topology, size_t machine_count, double cores_per_machine,
             size_t min_unit_count)
      : machines_(machine_count), machine_indexes_(topology.switches.size(), kUnplaced) {
    const double ends_per_machine = 2.0 / static_cast<double>(machine_count);
    for (const TopologyLink& link : topology.links) {
      scale_.remote_rate += ends_per_machine * link.rate.bits_per_second();
      scale_.remote_link_count += ends_per_machine;
    }
    scale_.forwarded_rate = scale_.remote_rate * cores_per_machine / kCoresPerUnderlayRate;
    const std::vector<Unit> units = BuildUnits(topology, min_unit_count);
    for (size_t index = 0; index < units.size(); ++index) {
      Place(units[index], index < machine_count ? index : SelectMachine(units[index]));
    }
  }

  [[nodiscard]] const std::vector<size_t>& machine_indexes() const { return machine_indexes_; }

  [[nodiscard]] double GetHighestCost() const {
    double highest = 0;
    for (const Machine& machine : machines_) {
      highest = std::max(highest, GetLoadCost(machine.load) + machine.pair_cost);
    }
    return highest;
  }

 private:
  struct Machine {
    [[nodiscard]] double GetPairRate(size_t peer) const {
      const auto found = pair_rates.find(peer);
      return found == pair_rates.end() ? 0 : found->second;
    }

    // Links to switches that are not placed yet count as remote.
    Load load;
    // By the other machine's index, and the sum of their costs.
    std::map<size_t, double> pair_rates;
    double pair_cost = 0;
  };

  // The fourth power lets the highest load dominate a sum, and still rewards lowering the others.
  static double GetCost(double value, double scale) {
    const double square = (value / scale) * (value / scale);
    return square * square;
  }
  [[nodiscard]] double GetLoadCost(const Load& load) const {
    return GetCost(load.forwarded_rate, scale_.forwarded_rate) +
           GetCost(load.remote_rate, scale_.remote_rate) +
           GetCost(load.remote_link_count, scale_.remote_link_count);
  }
  [[nodiscard]] double GetPairCostIncrease(size_t index, size_t peer, double added_rate) const {
    const double rate = machines_[index].GetPairRate(peer);
    const double scale = scale_.remote_rate / kPairRatesPerUnderlayRate;
    return GetCost(rate + added_rate, scale) - GetCost(rate, scale);
  }

  // By machine index: the remote load of a unit's links to that machine.
  using PeerLoads = std::map<size_t, Load>;

  [[nodiscard]] PeerLoads GetPeerLoads(const Unit& unit) const {
    PeerLoads peer_loads;
    for (const auto& [neighbor, rate] : unit.links) {
      if (machine_indexes_[neighbor] == kUnplaced) continue;
      peer_loads[machine_indexes_[neighbor]].remote_rate += rate;
      ++peer_loads[machine_indexes_[neighbor]].remote_link_count;
    }
    return peer_loads;
  }

  [[nodiscard]] Load GetLoadWith(const Unit& unit, const PeerLoads& peer_loads,
                                 size_t index) const {
    const Load& load = machines_[index].load;
    // Both ends have counted these links as remote.
    const Load local = peer_loads.contains(index) ? peer_loads.at(index) : Load();
    return {load.forwarded_rate + unit.load.forwarded_rate,
            load.remote_rate + unit.load.remote_rate - 2 * local.remote_rate,
            load.remote_link_count + unit.load.remote_link_count - 2 * local.remote_link_count};
  }

  size_t SelectMachine(const Unit& unit) {
    const PeerLoads peer_loads = GetPeerLoads(unit);
    const std::multiset<size_t>& conflicts = machines_by_key_[unit.anti_affinity_key];
    std::vector<std::pair<size_t, double>> ranks;
    for (size_t index = 0; index < machines_.size(); ++index) {
      double cost = GetLoadCost(GetLoadWith(unit, peer_loads, index)) + machines_[index].pair_cost;
      for (const auto& [peer, load] : peer_loads) {
        if (peer != index) cost += GetPairCostIncrease(index, peer, load.remote_rate);
      }
      ranks.emplace_back(conflicts.count(index), cost);
    }
    return std::ranges::min_element(ranks) - ranks.begin();
  }

  void Place(const Unit& unit, size_t index) {
    const PeerLoads peer_loads = GetPeerLoads(unit);
    machines_[index].load = GetLoadWith(unit, peer_loads, index);
    for (const auto& [peer, load] : peer_loads) {
      if (peer == index) continue;
      for (const auto& [near_end, far_end] : {std::pair(index, peer), std::pair(peer, index)}) {
        machines_[near_end].pair_cost += GetPairCostIncrease(near_end, far_end, load.remote_rate);
        machines_[near_end].pair_rates[far_end] += load.remote_rate;
      }
    }
    for (const SwitchId id : unit.switches) machine_indexes_[id] = index;
    machines_by_key_[unit.anti_affinity_key].insert(index);
  }

  // What a machine is taken to carry: the mean load if every link were remote.
  Load scale_;
  std::vector<Machine> machines_;
  // By SwitchId.
  std::vector<size_t> machine_indexes_;
  std::map<std::set<SwitchId>, std::multiset<size_t>> machines_by_key_;
};

}  // namespace

void BalancePlacement(Topology& topology, double cores_per_machine) {
  const std::vector<MachineAddress> addresses = ListMachines(topology);
  const auto build_candidate = [&](size_t min_unit_count) {
    const Assignment assignment(topology, addresses.size(), cores_per_machine, min_unit_count);
    Topology candidate = topology;
    for (size_t id = 0; id < candidate.switches.size(); ++id) {
      candidate.switches[id].endpoint.address = addresses[assignment.machine_indexes()[id]];
    }
    AvoidSeparatingMachines(candidate);
    const std::pair rank(!ListSeparatingMachines(candidate).empty(), assignment.GetHighestCost());
    return std::pair(rank, std::move(candidate));
  };
  auto [whole_rank, whole] = build_candidate(addresses.size());
  auto [spread_rank, spread] = build_candidate(topology.switches.size());
  topology = std::move(whole_rank <= spread_rank ? whole : spread);
}

}  // namespace suvi
