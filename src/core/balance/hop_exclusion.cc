#include "core/balance/hop_exclusion.h"

namespace suvi {
namespace {

// A hop is busy from the exclusion utilization and margin above the best hop, until it is under
// either of the readmission values.
constexpr float kExclusionUtilization = 0.8F;
constexpr float kExclusionMargin = 0.3F;
constexpr float kReadmissionUtilization = 0.5F;
constexpr float kReadmissionMargin = 0.1F;
// A path that other racks fill has gaps, and one packet in a gap breaks the promise. So readmission
// waits this long, unless an admitted hop fills up.
constexpr uint32_t kReadmissionPeriods = 32;

}  // namespace

void HopExclusion::Update(PortSet next_hops, PortSet excludable_hops, const Congestion& congestion,
                          uint32_t period_index) {
  const PortSet previous = std::exchange(hops_, {}) & next_hops;
  float lowest = 1;
  bool has_room = previous != next_hops;
  for (const PortIndex port : next_hops) {
    const float utilization = congestion.utilizations[port];
    lowest = std::min(lowest, utilization);
    if (utilization >= kExclusionUtilization && !previous.contains(port)) has_room = false;
  }
  for (const PortIndex port : excludable_hops | previous) {
    const float limit = previous.contains(port)
                            ? std::max(lowest + kReadmissionMargin, kReadmissionUtilization)
                            : std::max(lowest + kExclusionMargin, kExclusionUtilization);
    if (congestion.utilizations[port] >= limit) hops_.Insert(port);
  }
  if (!hops_.empty()) busy_period_index_ = period_index;
  if (has_room && period_index - busy_period_index_ < kReadmissionPeriods) hops_ = hops_ | previous;
}

}  // namespace suvi
