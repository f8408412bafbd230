#pragma once

#include "core/config/switch_config.h"
#include "scheduler/batch_scheduler.h"

namespace suvi {

// The phases at which loaded switches run, so that a packet crosses all tiers within one batch
// interval. Each tier sends up, from the ToRs to the top tier; each sends down; the ToRs deliver;
// and the hosts reply.
//
// With several send groups, each group of planes runs those stages once in two intervals, and the
// groups start at equal distances. That halves the datagrams, and the wake-ups above the ToRs,
// while a ToR still has uplinks that send in each interval. See journal/send-groups.md.
//
// With one group, switches that are short of CPU time take a *long cycle* of two intervals instead;
// see LongCycleControl. Each ToR then sends and delivers in a single batch, at its own time in the
// cycle's first half, and the other tiers follow in the second half.
class SendPhases {
 public:
  SendPhases(int top_tier, int group_count, Duration batch_interval);

  // Phases 2N and 2N + 1 are where the switch sends up and down in the Nth of its groups. A ToR is
  // in all groups, and another switch only in `group`.
  [[nodiscard]] BatchCycle GetSwitchCycle(int tier, int group) const;
  // Empty if the switches have no long cycle.
  [[nodiscard]] std::optional<BatchCycle> GetLongCycle(int tier, SwitchId id) const;
  [[nodiscard]] static size_t GetPhaseIndex(int tier, const PortConfig& port) {
    return (tier == 0 ? 2 * port.send_group : 0) + (port.is_uplink ? 0 : 1);
  }
  [[nodiscard]] BatchCycle GetHostCycle() const;

 private:
  // In batch intervals from the start of the group's first stage.
  [[nodiscard]] double GetStageOffset(int stage) const;

  int top_tier_;
  int group_count_;
  // Of a stage above the ToRs, in batch intervals.
  double stage_length_;
  bool is_staged_;
  bool has_long_cycle_;
};

}  // namespace suvi
