// Finds the largest flows of other programs, in memory that does not depend on their number.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/check/watched_fabric.h"

namespace suvi {

inline constexpr size_t kMaxSampledFlowCount = 100;

// Sorts `flows` by descending size, and keeps the first `max_count`.
void KeepLargestFlows(std::vector<SampledFlow>& flows, size_t max_count);

class FlowSampler {
 public:
  explicit FlowSampler(const WatchedFabric& fabric) : fabric_(fabric) {}

  // Ignores a sample unless the ingress ToR took it.
  void HandleSample(const HeaderSample& sample);
  [[nodiscard]] std::vector<SampledFlow> ListLargestFlows(size_t max_count) const;

 private:
  const WatchedFabric& fabric_;
  absl::flat_hash_map<FlowKey, SampledFlow> flows_;
};

}  // namespace suvi
