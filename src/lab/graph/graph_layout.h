#pragma once

#include <vector>

#include "management/topology/topology.h"

namespace suvi {

// In pixels from the top left corner.
struct GraphPoint {
  int x = 0;
  int y = 0;
};

// A frame around switches that belong together: a pod, or the spines of a plane.
struct GraphGroup {
  GraphPoint origin;
  GraphPoint size;
  // The name of its first switch, at its lower edge. Empty if each switch shows its own.
  std::string caption;
};

struct GraphLayout {
  // Each switch has a cell of this size to itself.
  GraphPoint cell_size;
  // Whether the cells have room for the switches' names.
  bool has_labels = false;
  // By SwitchId: the center of the cell.
  std::vector<GraphPoint> positions;
  std::vector<GraphGroup> groups;
  GraphPoint size;
};

// Arranges the switches in tiers by their distance from the hosts, with the ToRs lowest. It reads
// the groups from the links, so it needs no naming scheme, and takes any connected graph.
GraphLayout ComputeGraphLayout(const Topology& topology);

}  // namespace suvi
