#pragma once

#include "base/counter.h"
#include "base/ids.h"
#include "base/units.h"

namespace suvi {

enum class FaultAction : uint8_t {
  kKill,
  kRestart,
  kWipe,
  kPause,
  kResume,
  kCut,
  kCutOneWay,
  kHeal,
  kSetRate,
  kSetDelay,
  kSetLoss,
};
template <>
inline constexpr auto kEnumNames<FaultAction> =
    std::to_array<std::string_view>({"kill", "restart", "wipe", "pause", "resume", "cut",
                                     "cut-one-way", "heal", "set-rate", "set-delay", "set-loss"});

struct Fault {
  [[nodiscard]] bool is_link_fault() const { return action >= FaultAction::kCut; }

  // From the start of the run.
  Duration time{};
  FaultAction action = FaultAction::kKill;
  // The switch, or end A of the link A:B.
  SwitchId target = 0;
  // End B of the link A:B.
  SwitchId peer = 0;
  // Bit/s, seconds or a fraction, as the action requires.
  double value = 0;
};

}  // namespace suvi
