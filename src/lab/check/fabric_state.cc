#include "lab/check/fabric_state.h"

#include "management/topology/name_index.h"

namespace suvi {

std::string FormatWire(const Topology& topology, WireIndex wire) {
  return FormatLinkName(topology, GetSender(topology, wire), GetReceiver(topology, wire));
}

FabricState::FabricState(const Topology& topology)
    : topology_(&topology), switches_(topology.switches.size(), SwitchStatus::kRunning) {
  links_.reserve(topology.links.size());
  for (const TopologyLink& link : topology.links) {
    links_.push_back({.rate_bps = link.rate.bits_per_second(), .delay = link.delay});
  }
}

void FabricState::Apply(const Fault& fault) {
  const auto get_link = [&]() -> LinkStatus& {
    return links_[FindLink(*topology_, fault.target, fault.peer).value()];
  };
  SwitchStatus& status = switches_[fault.target];
  switch (fault.action) {
    case FaultAction::kKill:
      status = SwitchStatus::kDead;
      break;
    case FaultAction::kRestart:
    case FaultAction::kWipe:
      status = SwitchStatus::kRunning;
      break;
    case FaultAction::kPause:
      if (status == SwitchStatus::kRunning) status = SwitchStatus::kPaused;
      break;
    case FaultAction::kResume:
      if (status == SwitchStatus::kPaused) status = SwitchStatus::kRunning;
      break;
    case FaultAction::kCut:
    case FaultAction::kCutOneWay:
    case FaultAction::kHeal:
      get_link().is_cut = fault.action != FaultAction::kHeal;
      break;
    case FaultAction::kSetRate:
      get_link().rate_bps = fault.value;
      break;
    case FaultAction::kSetDelay:
      get_link().delay = FromSeconds(fault.value);
      break;
    case FaultAction::kSetLoss:
      get_link().loss_fraction = fault.value;
      break;
  }
}

bool FabricState::HasPath(WireIndex wire, RackId rack) const {
  const SwitchId sender = GetSender(*topology_, wire);
  const auto is_allowed = [&](WireIndex other) {
    return other == wire || GetSender(*topology_, other) != sender;
  };
  return ComputeDistances(sender, is_allowed)[rack] != kUnreachable;
}

std::vector<FaultRecord> ListEffectiveFaults(const Topology& topology,
                                             std::span<const FaultRecord> faults) {
  std::vector<FaultRecord> effective;
  FabricState state(topology);
  for (const FaultRecord& record : faults) {
    const FabricState previous = state;
    state.Apply(record.fault);
    if (state != previous || IsStart(record.fault.action)) effective.push_back(record);
  }
  return effective;
}

}  // namespace suvi
