// Finds loops in sampled headers, and without trusting them: as a copy that leaves a switch twice.
#pragma once

#include <set>

#include "lab/check/recent_map.h"
#include "lab/check/watched_fabric.h"

namespace suvi {

// Mixes `values` into a key of a RecentMap.
uint64_t HashValues(std::initializer_list<uint64_t> values);

class LoopMonitor {
 public:
  LoopMonitor(const WatchedFabric& fabric, bool can_duplicate_datagrams);

  void HandleSample(SwitchId sender, const HeaderSample& sample);
  void Finish(FabricEvidence& evidence);

 private:
  // Returns what is wrong with the sample, or null.
  const char* FindViolation(SwitchId sender, const HeaderSample& sample);

  const WatchedFabric& fabric_;
  bool can_duplicate_datagrams_;
  // Indexed by SwitchId: the copies that left it. The values are unused.
  std::vector<RecentMap<TimePoint>> departures_;
  // Each of these stands for two transmissions, and a paused switch can still have the first.
  std::set<uint64_t> wrapped_copies_;
  uint32_t max_hop_count_ = 0;
  Violations violations_;
};

}  // namespace suvi
