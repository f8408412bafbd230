#include "management/launch/apply/handover_waves.h"

#include <algorithm>

#include "management/topology/resolve.h"

namespace suvi {
namespace {

// The first process of a wave is not watched until the last has started.
constexpr size_t kMaxWaveSize = 32;
constexpr size_t kNeighborDivisor = 4;

// By a switch and a tier: a number of its neighbors in that tier.
using NeighborCounts = std::map<std::pair<SwitchId, int>, size_t>;

class WavePlanner {
 public:
  explicit WavePlanner(const Topology& topology)
      : topology_(topology), tiers_(ComputeTiers(topology)) {
    for (size_t id = 0; id < tiers_.size(); ++id) CountSwitch(id, total_counts_);
  }

  // Takes `ids` from the highest down.
  void AppendWaves(std::vector<SwitchId> ids, std::vector<std::vector<SwitchId>>& waves) const {
    std::ranges::sort(ids, std::greater());
    for (size_t max_size = 1; !ids.empty(); max_size = std::min(2 * max_size, kMaxWaveSize)) {
      std::vector<SwitchId>& wave = waves.emplace_back();
      NeighborCounts counts;
      for (const SwitchId id : ids) {
        if (wave.size() == max_size) break;
        if (!IsIndependent(id, wave, counts)) continue;
        wave.push_back(id);
        CountSwitch(id, counts);
      }
      std::erase_if(ids, [&](SwitchId id) { return std::ranges::count(wave, id) > 0; });
    }
  }

 private:
  void CountSwitch(SwitchId id, NeighborCounts& counts) const {
    for (size_t port = 0; port < topology_.switches[id].links.size(); ++port)
      ++counts[{GetNeighbor(topology_, id, port), tiers_[id]}];
  }

  bool IsIndependent(SwitchId id, std::span<const SwitchId> wave,
                     const NeighborCounts& counts) const {
    for (size_t port = 0; port < topology_.switches[id].links.size(); ++port) {
      const SwitchId neighbor = GetNeighbor(topology_, id, port);
      const auto count = counts.find({neighbor, tiers_[id]});
      if (std::ranges::count(wave, neighbor) > 0 ||
          (count != counts.end() &&
           count->second >= total_counts_.at(count->first) / kNeighborDivisor)) {
        return false;
      }
    }
    return true;
  }

  const Topology& topology_;
  std::vector<int> tiers_;
  NeighborCounts total_counts_;
};

}  // namespace

std::vector<std::vector<SwitchId>> PlanHandoverWaves(const Topology& topology,
                                                     std::span<const SwitchId> ids) {
  std::vector<std::vector<SwitchId>> waves;
  if (ids.empty()) return waves;
  std::vector<SwitchId> tors;
  std::vector<SwitchId> others;
  for (const SwitchId id : ids)
    (id < topology.addresses.rack_count() ? tors : others).push_back(id);
  const WavePlanner planner(topology);
  planner.AppendWaves(std::move(others), waves);
  planner.AppendWaves(std::move(tors), waves);
  return waves;
}

}  // namespace suvi
