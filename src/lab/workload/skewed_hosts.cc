#include "lab/workload/skewed_hosts.h"

#include <cmath>

namespace suvi {

std::vector<double> DrawZipfWeights(WorkloadBuilder& builder, size_t count) {
  constexpr double kDefaultSkew = 0.5;
  const double skew = builder.options.skew.value_or(kDefaultSkew);
  std::vector<double> weights(count);
  for (size_t index = 0; index < count; ++index) {
    weights[index] = std::pow(static_cast<double>(index + 1), -skew);
  }
  builder.Shuffle(weights);
  return weights;
}

SkewedHosts::SkewedHosts(WorkloadBuilder& builder) : builder_(builder) {
  const std::vector<double> rack_weights =
      DrawZipfWeights(builder, builder.topology.addresses.rack_count());
  double total = 0;
  for (HostIndex host = 0; host < builder.host_count(); ++host) {
    cumulative_weights_.push_back(total += rack_weights[builder.GetRack(host)]);
  }
}

HostIndex SkewedHosts::DrawHost() {
  const double weight = builder_.random.DrawFraction() * cumulative_weights_.back();
  return std::ranges::lower_bound(cumulative_weights_, weight) - cumulative_weights_.begin();
}

HostIndex SkewedHosts::DrawPeer(HostIndex host) {
  const bool has_one_rack = builder_.topology.addresses.rack_count() == 1;
  while (true) {
    const HostIndex peer = DrawHost();
    if (has_one_rack ? peer != host : builder_.GetRack(peer) != builder_.GetRack(host)) return peer;
  }
}

}  // namespace suvi
