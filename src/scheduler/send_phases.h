#pragma once

#include <vector>

#include "core/config/switch_config.h"

namespace suvi {

// The phases of a batch interval at which loaded switches run, so that a packet crosses all tiers
// within one interval. Each tier sends up, from the ToRs to the top tier; each sends down; the ToRs
// deliver; and the hosts reply.
class SendPhases {
 public:
  SendPhases(int tier, int top_tier, Duration batch_interval) {
    const double total_length = 2 * kTorStageLength + 2 * top_tier;
    const auto get_phase = [&](int stage) {
      return stage == 0 ? 0 : (kTorStageLength + stage - 1) / total_length;
    };
    up_ = get_phase(tier);
    down_ = get_phase(2 * top_tier - tier);
    reply_ = 1 - 1 / total_length;
    is_staged_ = top_tier > 0 && batch_interval >= total_length * kMinStageDuration;
  }

  [[nodiscard]] double GetLinkPhase(const PortConfig& port) const {
    return port.is_uplink ? up_ : down_;
  }
  // For the BatchScheduler of a switch, and for that of a ToR's hosts.
  [[nodiscard]] std::vector<double> ListSwitchPhases() const {
    return is_staged_ ? std::vector{up_, down_} : std::vector<double>{};
  }
  [[nodiscard]] std::vector<double> ListHostPhases() const {
    return is_staged_ ? std::vector{reply_} : std::vector<double>{};
  }

 private:
  // Relative to the other stages. ToRs also run the transport, and are the most numerous tier.
  static constexpr double kTorStageLength = 1.5;
  // A shorter stage would end before the next tier has woken up.
  static constexpr Duration kMinStageDuration = std::chrono::microseconds(60);

  double up_;
  double down_;
  double reply_;
  bool is_staged_;
};

}  // namespace suvi
