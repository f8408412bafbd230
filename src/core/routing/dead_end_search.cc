#include "core/routing/dead_end_search.h"

namespace suvi {
namespace {

using NodeIndex = FabricMap::NodeIndex;

bool IsUsableForTransit(const FabricMap& map, const FabricMap::Edge& edge) {
  return edge.grade() <= LinkGrade::kDegraded && !map.nodes()[edge.node].is_transit_drained;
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
    const std::vector<FabricMap::Edge>& edges = map.nodes()[node].edges;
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

}  // namespace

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
