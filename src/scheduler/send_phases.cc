#include "scheduler/send_phases.h"

#include <cmath>
#include <numbers>

namespace suvi {
namespace {

// Relative to the other stages. ToRs also run the transport, and are the most numerous tier. With
// several groups all of them still run, but only a part of each other tier.
constexpr double kTorStageLength = 1.5;
constexpr double kStaggeredTorStageLength = 2;
// A shorter stage would end before the next tier has woken up.
constexpr Duration kMinStageDuration = std::chrono::microseconds(60);
// The probe period is at least this long, so each link sends that often anyway.
constexpr int kStaggeredIntervalCount = 2;
// Shorter intervals are chosen where switches have cores of their own. A saturated one then has
// full datagrams anyway.
constexpr Duration kMinLongCycleInterval = std::chrono::milliseconds(3);
// In intervals. The ToRs begin their batches within the first, and have ended them by the second.
constexpr double kLongTorSpread = 1;
constexpr double kLongTorStageLength = 1.1;

double GetFirstStageLength(int group_count) {
  return group_count == 1 ? kTorStageLength : kStaggeredTorStageLength;
}

// With four groups a ToR delivers for one group in the batch that sends for another. The stages
// then need no room for its delivery and the hosts' reply.
double GetStageLength(int top_tier, int group_count) {
  const double total_length = GetFirstStageLength(group_count) + 2 * top_tier - 1;
  return 1 / (group_count == 4 ? total_length : total_length + kTorStageLength + 1);
}

}  // namespace

SendPhases::SendPhases(int top_tier, int group_count, Duration batch_interval)
    : top_tier_(top_tier),
      group_count_(group_count),
      stage_length_(GetStageLength(top_tier, group_count)),
      is_staged_(top_tier > 0 && stage_length_ * batch_interval >= kMinStageDuration),
      has_long_cycle_(is_staged_ && group_count == 1 && batch_interval > kMinLongCycleInterval) {}

double SendPhases::GetStageOffset(int stage) const {
  return stage == 0 ? 0 : (GetFirstStageLength(group_count_) + stage - 1) * stage_length_;
}

BatchCycle SendPhases::GetSwitchCycle(int tier, int group) const {
  BatchCycle cycle{.interval_count = is_staged_ && group_count_ > 1 ? kStaggeredIntervalCount : 1,
                   .is_staged = is_staged_};
  const double group_distance = static_cast<double>(cycle.interval_count) / group_count_;
  const double down_offset = GetStageOffset(2 * top_tier_ - tier);
  for (int index = 0; index < group_count_; ++index) {
    if (tier > 0 && index != group) continue;
    Phase up{index * group_distance + GetStageOffset(tier)};
    Phase down{index * group_distance + down_offset};
    // A saturated ToR runs once in each interval, and must still send before its group's next
    // stage.
    if (tier == 0 && group_count_ == 2) up.advance = 1 - down_offset;
    if (tier == 0 && group_count_ == 4 && index % 2 == 1) {
      up.advance = group_distance;
      down.advance = -group_distance;
    }
    cycle.phases.insert(cycle.phases.end(), {up, down});
  }
  return cycle;
}

std::optional<BatchCycle> SendPhases::GetLongCycle(int tier, SwitchId id) const {
  if (!has_long_cycle_) return std::nullopt;
  if (tier == 0) {
    // Multiples of the golden ratio spread any range of ids evenly. ToRs that woke together would
    // be late for each other alone.
    const Phase phase{kLongTorSpread * std::fmod(id * std::numbers::phi, 1.0)};
    return BatchCycle{kStaggeredIntervalCount, {phase, phase}};
  }
  const double stage_length = (kStaggeredIntervalCount - kLongTorStageLength) / (2 * top_tier_ - 1);
  const double up_offset = kLongTorStageLength + (tier - 1) * stage_length;
  const double down_offset = kLongTorStageLength + (2 * top_tier_ - tier - 1) * stage_length;
  return BatchCycle{kStaggeredIntervalCount, {{up_offset}, {down_offset}}};
}

BatchCycle SendPhases::GetHostCycle() const {
  BatchCycle cycle{.phases = {{1 - stage_length_}}, .is_staged = is_staged_};
  if (group_count_ == 4) cycle.phases.push_back({0.5 - stage_length_});
  return cycle;
}

}  // namespace suvi
