#include "management/topology/placement_search.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/random.h"

namespace suvi {
namespace {

constexpr size_t kStepsPerSwitch = 1500;
constexpr size_t kMaxStepCount = 2'000'000;
// The first steps may raise the cost by this much, which is what 5% more of one load costs a
// machine. The allowance then falls to zero (threshold accepting; Dueck and Scheuer, 1990).
constexpr double kInitialAllowance = 0.2;

enum Resource : uint8_t { kForwardedBytes, kUnderlayBytes, kUnderlayDatagrams, kResourceCount };
using Loads = std::array<double, kResourceCount>;

// An assignment of switches to machines, whose cost is updated with each move.
class Assignment {
 public:
  Assignment(const Topology& topology, std::vector<size_t> machines, size_t machine_count)
      : nodes_(BuildNodes(topology)),
        machines_(std::move(machines)),
        loads_(machine_count),
        switch_counts_(machine_count) {
    for (size_t id = 0; id < nodes_.size(); ++id) {
      const size_t machine = machines_[id];
      ++switch_counts_[machine];
      loads_[machine][kForwardedBytes] += nodes_[id].forwarded_rate;
      for (const Edge& edge : nodes_[id].edges) {
        if (machines_[edge.neighbor] != machine) AddRemoteLink(loads_[machine], edge, 1);
      }
    }
    for (size_t resource = 0; resource < kResourceCount; ++resource) {
      double total = 0;
      for (const Loads& loads : loads_) total += loads[resource];
      scales_[resource] = total > 0 ? static_cast<double>(machine_count) / total : 0;
    }
  }

  [[nodiscard]] const std::vector<size_t>& machines() const { return machines_; }
  [[nodiscard]] bool IsAlone(size_t id) const { return switch_counts_[machines_[id]] == 1; }
  [[nodiscard]] size_t DrawNeighbor(size_t id, Random& random) const {
    const std::vector<Edge>& edges = nodes_[id].edges;
    return edges.empty() ? id : edges[random.DrawBelow(edges.size())].neighbor;
  }

  // Returns the change of the cost.
  double Move(size_t id, size_t destination) {
    const size_t source = machines_[id];
    const Node& node = nodes_[id];
    double change = -GetCost(source) - GetCost(destination);
    loads_[source][kForwardedBytes] -= node.forwarded_rate;
    loads_[destination][kForwardedBytes] += node.forwarded_rate;
    for (const Edge& edge : node.edges) {
      AddRemoteLink(loads_[source], edge, machines_[edge.neighbor] == source ? 1 : -1);
      AddRemoteLink(loads_[destination], edge, machines_[edge.neighbor] == destination ? -1 : 1);
    }
    // Each pair of twins on one machine costs as much as a whole mean load.
    for (const size_t twin : node.twins) {
      change += (machines_[twin] == destination ? 1 : 0) - (machines_[twin] == source ? 1 : 0);
    }
    --switch_counts_[source];
    ++switch_counts_[destination];
    machines_[id] = destination;
    return change + GetCost(source) + GetCost(destination);
  }

 private:
  struct Edge {
    size_t neighbor;
    double rate;
  };

  struct Node {
    double forwarded_rate = 0;
    std::vector<Edge> edges;
    // The other switches without hosts that have the same neighbors.
    std::vector<size_t> twins;
  };

  static std::vector<Node> BuildNodes(const Topology& topology) {
    std::vector<Node> nodes(topology.switches.size());
    std::map<std::set<size_t>, std::vector<size_t>> switches_by_neighbors;
    for (size_t id = 0; id < nodes.size(); ++id) {
      const TopologySwitch& entry = topology.switches[id];
      std::set<size_t> neighbors;
      for (size_t port = 0; port < entry.links.size(); ++port) {
        const Edge edge{GetNeighbor(topology, id, port),
                        topology.links[entry.links[port]].rate.bits_per_second()};
        nodes[id].edges.push_back(edge);
        nodes[id].forwarded_rate += edge.rate;
        neighbors.insert(edge.neighbor);
      }
      // A host's packet costs its ToR and the host about twice what a transit hop costs.
      for (const HostPortConfig& port : entry.host_ports) {
        nodes[id].forwarded_rate += 2 * port.rate.bits_per_second();
      }
      if (!entry.host_ports.empty()) continue;
      std::vector<size_t>& twins = switches_by_neighbors[neighbors];
      for (const size_t twin : twins) nodes[twin].twins.push_back(id);
      nodes[id].twins = twins;
      twins.push_back(id);
    }
    return nodes;
  }

  static void AddRemoteLink(Loads& loads, const Edge& edge, double count) {
    loads[kUnderlayBytes] += count * edge.rate;
    loads[kUnderlayDatagrams] += count;
  }

  // The fourth power lets the busiest machines dominate the sum, and still rewards each step.
  [[nodiscard]] double GetCost(size_t machine) const {
    double cost = 0;
    for (size_t resource = 0; resource < kResourceCount; ++resource) {
      const double load = loads_[machine][resource] * scales_[resource];
      cost += load * load * load * load;
    }
    return cost;
  }

  std::vector<Node> nodes_;
  // By SwitchId.
  std::vector<size_t> machines_;
  // By machine.
  std::vector<Loads> loads_;
  std::vector<size_t> switch_counts_;
  // Divide each load by its mean in the first assignment.
  Loads scales_{};
};

// Moves a switch to another's machine, or swaps the two, unless that costs `allowance` or more.
// Returns the change of the cost.
double TryStep(Assignment& assignment, Random& random, double allowance) {
  const size_t switch_count = assignment.machines().size();
  const size_t first = random.DrawBelow(switch_count);
  size_t second = random.DrawBelow(switch_count);
  // Most moves that save underlay traffic lead to a neighbor, or to a neighbor's neighbor.
  if (const uint32_t hop_count = random.DrawBelow(3); hop_count > 0) {
    second = assignment.DrawNeighbor(first, random);
    if (hop_count == 2) second = assignment.DrawNeighbor(second, random);
  }
  const size_t source = assignment.machines()[first];
  const size_t destination = assignment.machines()[second];
  if (source == destination) return 0;
  const bool is_swap = assignment.IsAlone(first) || random.DrawBelow(2) == 0;
  double change = assignment.Move(first, destination);
  if (is_swap) change += assignment.Move(second, source);
  if (change < allowance) return change;
  if (is_swap) assignment.Move(second, destination);
  assignment.Move(first, source);
  return 0;
}

}  // namespace

void BalancePlacement(Topology& topology) {
  const std::vector<Ipv4Address> addresses = ListMachines(topology);
  if (addresses.size() == 1 || addresses.size() == topology.switches.size()) return;
  std::vector<size_t> machines;
  for (const TopologySwitch& entry : topology.switches) {
    machines.push_back(std::ranges::lower_bound(addresses, entry.endpoint.address) -
                       addresses.begin());
  }

  Assignment assignment(topology, machines, addresses.size());
  Random random(0);
  const size_t step_count = std::min(kStepsPerSwitch * machines.size(), kMaxStepCount);
  double cost_change = 0;
  for (size_t steps_left = step_count; steps_left-- > 0;) {
    const double progress_left = static_cast<double>(steps_left) / static_cast<double>(step_count);
    cost_change += TryStep(assignment, random, kInitialAllowance * progress_left);
  }
  // An equally good assignment would only be less regular.
  if (cost_change > -kInitialAllowance / 100) return;
  for (size_t id = 0; id < machines.size(); ++id) {
    topology.switches[id].endpoint.address = addresses[assignment.machines()[id]];
  }
}

}  // namespace suvi
