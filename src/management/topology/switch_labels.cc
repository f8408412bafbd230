#include "management/topology/switch_labels.h"

#include <algorithm>
#include <numeric>

#include "base/random.h"

namespace suvi {
namespace {

constexpr size_t kTransitLabelCount = UINT16_MAX + 1 - kMaxRackCount;

}  // namespace

uint64_t HashText(std::string_view text) {
  uint64_t hash = 1;
  for (const unsigned char character : text) hash = MixBits(hash + character);
  return hash;
}

SwitchLabels::SwitchLabels(const Topology& topology) : labels_(topology.switches.size()) {
  const size_t rack_count = topology.addresses.rack_count();
  std::vector<SwitchId> ids(labels_.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::stable_partition(ids.begin(), ids.end(), [&](SwitchId id) {
    return std::ranges::none_of(topology.switches[id].links, [&](uint32_t link) {
      return std::ranges::min(topology.links[link].switches) < rack_count;
    });
  });
  for (const SwitchId id : ids) {
    uint64_t hash = HashText(topology.switches[id].name);
    do {
      labels_[id] = id < rack_count ? id : kMaxRackCount + hash++ % kTransitLabelCount;
    } while (!ids_.emplace(labels_[id], id).second);
  }
}

std::optional<SwitchId> SwitchLabels::FindSwitch(SwitchLabel label) const {
  const auto entry = ids_.find(label);
  return entry == ids_.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<uint32_t> HashRackLists(const Topology& topology) {
  std::vector<uint32_t> hashes;
  uint64_t hash = 0;
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
    hash = MixBits(hash + HashText(topology.switches[rack].name));
    hashes.push_back(static_cast<uint32_t>(hash));
  }
  return hashes;
}

}  // namespace suvi
