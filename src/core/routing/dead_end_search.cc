#include "core/routing/dead_end_search.h"

#include <deque>

#include "base/work_count.h"

namespace suvi {
namespace {

bool IsUsableForTransit(const FabricMap& map, const FabricMap::Edge& edge) {
  ++thread_work_count.scanned_map_edges;
  const FabricMap::Node& node = map.nodes()[edge.node];
  return edge.grade() <= LinkGrade::kDegraded && node.GetGrade() == LinkGrade::kHealthy &&
         !node.is_transit_drained;
}

// Returns, by node, whether it shares a biconnected component with this switch once `excluded` is
// removed. This is the depth-first search of Hopcroft and Tarjan (1973).
std::vector<bool> FindBiconnectedNodes(const FabricMap& map, NodeIndex excluded) {
  struct Visit {
    // The position in preorder, from 1, and the lowest one that a link from the subtree reaches.
    size_t order = 0;
    size_t lowest_order = 0;
    size_t next_edge_index = 0;
    NodeIndex parent = 0;
  };
  const NodeIndex root = map.own_index();
  std::vector<Visit> visits(map.nodes().size());
  std::vector<NodeIndex> preorder = {root};
  visits[root] = {.order = 1, .lowest_order = 1};
  for (NodeIndex node = root;;) {
    Visit& visit = visits[node];
    const std::span edges = map.nodes()[node].edges;
    if (visit.next_edge_index == edges.size()) {
      if (node == root) break;
      node = visit.parent;
      visits[node].lowest_order = std::min(visits[node].lowest_order, visit.lowest_order);
      continue;
    }
    const FabricMap::Edge& edge = edges[visit.next_edge_index++];
    if (edge.node == excluded || !IsUsableForTransit(map, edge)) continue;
    if (visits[edge.node].order != 0) {
      visit.lowest_order = std::min(visit.lowest_order, visits[edge.node].order);
      continue;
    }
    preorder.push_back(edge.node);
    visits[edge.node] = {.order = preorder.size(), .lowest_order = preorder.size(), .parent = node};
    node = edge.node;
  }

  std::vector<bool> is_biconnected(visits.size());
  for (const NodeIndex node : preorder) {
    const NodeIndex parent = visits[node].parent;
    is_biconnected[node] =
        node == root || parent == root ||
        (is_biconnected[parent] && visits[node].lowest_order < visits[parent].order);
  }
  return is_biconnected;
}

// Adds one to the paths from this switch to `target` that share no switch and avoid the direct
// link, and returns false if there is no further one. `predecessors` has, by node, the previous
// switch on its path. This is an augmenting search of Ford and Fulkerson, with each node split into
// an entry and an exit.
bool AddDisjointPath(const FabricMap& map, NodeIndex target,
                     std::vector<std::optional<NodeIndex>>& predecessors) {
  const NodeIndex root = map.own_index();
  // By node: the exit from which the search reached its entry, and the entry for its exit.
  std::vector<std::optional<NodeIndex>> entry_parents(predecessors.size());
  std::vector<std::optional<NodeIndex>> exit_parents(predecessors.size());
  entry_parents[root] = exit_parents[root] = root;
  std::deque<NodeIndex> exits = {root};
  const auto visit_entry = [&](NodeIndex node, NodeIndex parent) {
    if (entry_parents[node]) return;
    entry_parents[node] = parent;
    // A switch that is on a path can be left only by displacing that path.
    const NodeIndex next = predecessors[node].value_or(node);
    if (exit_parents[next]) return;
    exit_parents[next] = node;
    exits.push_back(next);
  };
  for (; !exits.empty(); exits.pop_front()) {
    NodeIndex node = exits.front();
    if (predecessors[node]) visit_entry(node, node);
    for (const FabricMap::Edge& edge : map.nodes()[node].edges) {
      if (edge.node != target) {
        if (IsUsableForTransit(map, edge)) visit_entry(edge.node, node);
      } else if (node != root && edge.grade() <= LinkGrade::kDegraded) {
        while (node != root) {
          const NodeIndex entry = exit_parents[node].value_or(root);
          node = entry_parents[entry].value_or(root);
          predecessors[entry] = node == entry ? std::nullopt : std::optional(node);
        }
        return true;
      }
    }
  }
  return false;
}

}  // namespace

bool CanTwoFailuresCreateDeadEnd(const FabricMap& map, PortIndex port) {
  // One for the further failure, and two so that no single switch separates the ends afterward.
  constexpr int kMinPathCount = 3;
  const NodeIndex neighbor = map.nodes()[map.own_index()].edges[port].node;
  std::vector<std::optional<NodeIndex>> predecessors(map.nodes().size());
  for (int count = 0; count < kMinPathCount; ++count) {
    if (!AddDisjointPath(map, neighbor, predecessors)) return true;
  }
  return false;
}

bool CanFailureCreateDeadEnd(const FabricMap& map, PortIndex port) {
  const NodeIndex neighbor = map.nodes()[map.own_index()].edges[port].node;
  const std::vector<bool> is_biconnected = FindBiconnectedNodes(map, neighbor);
  size_t other_link_count = 0;
  for (const FabricMap::Edge& edge : map.nodes()[neighbor].edges) {
    if (edge.node == map.own_index() || !IsUsableForTransit(map, edge)) continue;
    if (!is_biconnected[edge.node]) return true;
    ++other_link_count;
  }
  return other_link_count < 2;
}

}  // namespace suvi
