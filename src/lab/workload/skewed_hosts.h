#pragma once

#include "lab/workload/workload_builder.h"

namespace suvi {

// Returns `count` weights N^-skew, for N from 1, in a random order.
std::vector<double> DrawZipfWeights(WorkloadBuilder& builder, size_t count);

// Draws hosts from racks with Zipf weights.
class SkewedHosts {
 public:
  explicit SkewedHosts(WorkloadBuilder& builder);

  HostIndex DrawHost();
  // Returns a host in another rack than `host`'s or, if there is only one rack, another host.
  HostIndex DrawPeer(HostIndex host);

 private:
  WorkloadBuilder& builder_;
  std::vector<double> cumulative_weights_;
};

}  // namespace suvi
