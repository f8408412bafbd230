#pragma once

#include <optional>
#include <vector>

#include "emulation/shared_state.h"
#include "lab/check/fabric_state.h"
#include "management/topology/switch_labels.h"

namespace suvi {

// The part of a fabric that one collector reads, shared by its monitors.
struct WatchedFabric {
  [[nodiscard]] Duration probe_period() const { return topology.settings.probe_period.value(); }
  // The sender of `wire` must be local.
  [[nodiscard]] const SharedState& GetSenderState(WireIndex wire) const {
    return *states[GetSender(topology, wire)];
  }
  [[nodiscard]] const WireCounters& GetCounters(WireIndex wire) const {
    return GetSenderState(wire).GetWireCounters(GetSenderPort(topology, wire));
  }
  [[nodiscard]] const LinkCounters& GetLinkCounters(WireIndex wire) const {
    return GetSenderState(wire).counters().links[GetSenderPort(topology, wire)];
  }
  [[nodiscard]] const WireControl& GetControl(WireIndex wire) const {
    return GetSenderState(wire).GetWireControl(GetSenderPort(topology, wire));
  }
  // Returns when `wire` last carried data for `rack`; negative if that was before the run, or
  // can no longer be read.
  [[nodiscard]] Duration GetLastSend(WireIndex wire, RackId rack) const {
    if (is_outdated) return kNoTime;
    const TimePoint time =
        GetSenderState(wire).GetSendTimes(GetSenderPort(topology, wire))[rack].Get();
    return time == TimePoint() ? kNoTime : time - start_time;
  }

  const Topology& topology;
  // Indexed by SwitchId; empty for switches on other machines.
  std::vector<std::optional<SharedState>> states;
  TimePoint start_time;
  // The local switches, and the wires on which they send.
  std::vector<SwitchId> switches;
  std::vector<WireIndex> wires;
  SwitchLabels labels{topology};
  // The switches' ports can belong to other links than in `topology`.
  bool is_outdated = false;
};

}  // namespace suvi
