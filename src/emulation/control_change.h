// What a command has changed in the switches of this machine, as the action log records it.
#pragma once

#include <optional>
#include <vector>

#include "emulation/fault.h"

namespace suvi {

enum class ChangeKind : uint8_t {
  kFault,
  // Drains the switch `target`, or its end of the link to `peer`, if `value` is 1, and else ends
  // that drain.
  kDrain,
  // The same drain as a lease, which lasts until `lease_end` of the latest kRenewal.
  kLease,
  kRenewal,
  // Ends all leases.
  kRelease,
  // From now on, the switches can get another topology. Its hold_timeout is `value` seconds.
  kTopologyStored,
  // `target` has that topology, with links to `neighbors`. `value` is 1 if it runs. The faults and
  // drains of its other links are forgotten.
  kPorts,
};
template <>
inline constexpr auto kEnumNames<ChangeKind> = std::to_array<std::string_view>(
    {"fault", "set-drain", "lease", "renew", "release", "store", "ports"});

// Switches are named by label, which a change of the topology keeps.
struct ControlChange {
  ChangeKind kind = ChangeKind::kFault;
  FaultAction action = FaultAction::kKill;
  SwitchLabel target = 0;
  std::optional<SwitchLabel> peer;
  double value = 0;
  std::vector<SwitchLabel> neighbors;
  TimePoint lease_end;
  // It took effect between these. `end` is empty in the entry that precedes the change.
  TimePoint begin;
  std::optional<TimePoint> end;
};

}  // namespace suvi
