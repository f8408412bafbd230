#include "core/routing/configured_graph.h"

#include <utility>

#include "base/errors.h"
#include "base/port_set.h"
#include "core/wire/byte_io.h"
#include "core/wire/datagram.h"

namespace suvi {
namespace {

constexpr size_t kLabelCount = size_t{UINT16_MAX} + 1;

uint32_t GetRackListHash(const SwitchConfig& config) {
  return config.rack_list_hashes.empty() ? 0 : config.rack_list_hashes.back();
}

}  // namespace

ConfiguredGraph::ConfiguredGraph(std::span<const SwitchConfig> configs) {
  header_.node_count = configs.size();
  header_.rack_count = configs.front().addresses.rack_count();
  header_.rack_list_hash = GetRackListHash(configs.front());
  for (const SwitchConfig& config : configs) header_.edge_count += config.ports.size();
  uint8_t* block = memory_.emplace(MemoryMap::CreateOnHeap(GetSize())).bytes().data();
  LocateArrays(block);
  for (size_t index = 0; index < configs.size(); ++index)
    indexes_[configs[index].label] = index + 1;
  uint32_t edge_index = 0;
  ByteWriter label_writer(neighbor_labels_);
  for (size_t index = 0; const SwitchConfig& config : configs) {
    nodes_[index++] = {edge_index, static_cast<uint16_t>(config.ports.size()), config.label};
    for (const PortConfig& port : config.ports) {
      edges_[edge_index++] = {static_cast<NodeIndex>(indexes_[port.neighbor_label] - 1),
                              LinkGrade::kHealthy, LinkGrade::kHealthy};
      label_writer.Write<uint16_t>(port.neighbor_label);
    }
  }
  std::memcpy(block, &header_, sizeof header_);
  header_.digest = ComputeDigest();
  std::memcpy(block, &header_, sizeof header_);
}

ConfiguredGraph::ConfiguredGraph(MemoryMap memory) {
  const MutableBytes block = memory_.emplace(std::move(memory)).bytes();
  if (block.size() >= sizeof header_) std::memcpy(&header_, block.data(), sizeof header_);
  if (block.size() != GetSize() || header_.digest != ComputeDigest()) {
    throw InputError("the size or checksum of the configured graph differs from its header");
  }
  LocateArrays(block.data());
}

const ConfiguredGraph& ConfiguredGraph::GetMatchingGraph(const SwitchConfig& config) {
  static const ConfiguredGraph empty_graph;
  const bool is_matching = config.graph &&
                           config.graph->rack_count() == config.addresses.rack_count() &&
                           config.graph->header_.rack_list_hash == GetRackListHash(config);
  return is_matching ? *config.graph : empty_graph;
}

size_t ConfiguredGraph::GetSize() const {
  return sizeof(Header) + sizeof(NodeIndex) * kLabelCount + sizeof(Node) * header_.node_count +
         (sizeof(MapEdge) + sizeof(SwitchLabel)) * header_.edge_count;
}

uint64_t ConfiguredGraph::ComputeDigest() const {
  return ComputeChecksum(bytes().subspan(sizeof header_.digest), uint64_t{0});
}

void ConfiguredGraph::LocateArrays(uint8_t* block) {
  indexes_ = reinterpret_cast<NodeIndex*>(block + sizeof(Header));
  nodes_ = reinterpret_cast<Node*>(indexes_ + kLabelCount);
  edges_ = reinterpret_cast<MapEdge*>(nodes_ + header_.node_count);
  neighbor_labels_ = reinterpret_cast<uint8_t*>(edges_ + header_.edge_count);
}

std::vector<std::array<PortIndex, 2>> ConfiguredGraph::ChooseParentPorts(NodeIndex root) const {
  std::vector<std::array<PortIndex, 2>> parents(node_count());
  std::vector<PortSet> first_hops(node_count());
  std::vector<uint16_t> distances(node_count(), UINT16_MAX);
  std::vector<NodeIndex> order = {root};
  distances[root] = 0;
  for (size_t position = 0; position < order.size(); ++position) {
    const NodeIndex node = order[position];
    const PortSet hops = first_hops[node];
    const int next_distance = distances[node] + 1;
    for (size_t port = 0; const MapEdge& edge : GetEdges(node)) {
      if (node == root) first_hops[edge.node].Insert(port++);
      if (distances[edge.node] < next_distance) continue;
      if (std::exchange(distances[edge.node], next_distance) == UINT16_MAX)
        order.push_back(edge.node);
      first_hops[edge.node] = first_hops[edge.node] | hops;
    }
    if (node == root) continue;
    Random random(uint32_t{GetLabel(root)} << 16 | GetLabel(node));
    const size_t count = hops.size();
    const size_t first = random.DrawBelow(count);
    parents[node] = {hops.GetNth(first),
                     hops.GetNth((first + 1 + random.DrawBelow(count - 1)) % count)};
  }
  return parents;
}

}  // namespace suvi
