// The faults, unplanned pauses and drains of a run, each with what it did to the fabric.
#pragma once

#include "lab/check/evidence.h"

namespace suvi {

// The kind follows from the state before the action: a restart of a running switch is a failure,
// and a rate that returns to its configured value is a repair.
enum class IncidentKind : uint8_t { kFailure, kRepair, kChange, kUnplannedPause };
template <>
inline constexpr auto kEnumNames<IncidentKind> =
    std::to_array<std::string_view>({"failure", "repair", "change", "unplanned_pause"});

struct Incident {
  IncidentKind kind = IncidentKind::kChange;
  Duration begin{};
  // When the switch, or this property of the link, was restored or changed again.
  Duration end = Duration::max();
  SwitchId target = 0;
  std::optional<SwitchId> peer;  // Set for a link.
  // Such as "set-rate tor-0-0:agg-0-0 5Mbit".
  std::string action;
  // Such as "lowered the rate from 10Mbit".
  std::string effect;
  // The logged fault, or a kPause for an unplanned pause. A drain has none.
  Fault fault;
  // The share of its switch's or link's capacity that a failure can take away.
  double severity = 1;
  // The switch's next process did not recover the packets of the stopped one.
  bool has_lost_state = false;
};

// In order of `begin`.
std::vector<Incident> ListIncidents(const Evidence& evidence);

}  // namespace suvi
