#include "core/link/neighbor_scales.h"

#include <algorithm>

namespace suvi {
namespace {

// A ToR is two hops from the spines, and then still has seven eighths of their period.
constexpr double kInheritedFraction = 15.0 / 16;

}  // namespace

void NeighborScales::RecordScale(PortIndex port, uint64_t scale) {
  Neighbor& neighbor = neighbors_[port];
  neighbor.scale = static_cast<int>(std::clamp<uint64_t>(scale, 1, max_scale_));
  neighbor.expiry_period_index = period_index_ + kDeadIntervalPeriods + neighbor.scale;
  if (neighbor.scale > 1) {
    expiry_period_index_ = std::max(expiry_period_index_, neighbor.expiry_period_index);
  }
}

void NeighborScales::EndPeriod() {
  inherited_scale_ = lowest_scale_ = 1;
  if (++period_index_ >= expiry_period_index_) return;
  lowest_scale_ = max_scale_;
  for (const bool is_uplink : {false, true}) {
    std::vector<int> scales;
    for (size_t port = 0; port < neighbors_.size(); ++port) {
      if (config_.ports[port].is_uplink == is_uplink &&
          period_index_ < neighbors_[port].expiry_period_index) {
        scales.push_back(neighbors_[port].scale);
        lowest_scale_ = std::min(lowest_scale_, scales.back());
      }
    }
    if (scales.size() < 2) continue;
    std::ranges::sort(scales, std::greater());
    inherited_scale_ = std::max(inherited_scale_,
                                static_cast<int>(kInheritedFraction * scales[scales.size() / 2]));
  }
}

}  // namespace suvi
