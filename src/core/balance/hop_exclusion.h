#pragma once

#include "core/balance/congestion_estimator.h"

namespace suvi {

// The hops to one rack that get no new flowlet while another can.
//
// The balance promise allows no traffic at all on a full path beside a half-empty one, and a share
// never falls to zero. See journal/balance-after-faults.md.
class HopExclusion {
 public:
  [[nodiscard]] PortSet hops() const { return hops_; }

  // Only those of `next_hops` that are in `excludable_hops` can become excluded.
  void Update(PortSet next_hops, PortSet excludable_hops, const Congestion& congestion,
              uint32_t period_index);

 private:
  PortSet hops_;
  // The last period in which an excluded hop was still busy.
  uint32_t busy_period_index_ = 0;
};

}  // namespace suvi
