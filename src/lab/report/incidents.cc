#include "lab/report/incidents.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/text.h"
#include "lab/check/fabric_state.h"
#include "management/topology/fault_file.h"

namespace suvi {
namespace {

using enum IncidentKind;

struct Effect {
  IncidentKind kind = kChange;
  std::string text = "no effect";
  bool has_changed_state = true;
};

Effect MakeNoEffect() { return {.has_changed_state = false}; }

Effect DescribeSwitchFault(FaultAction action, SwitchStatus before) {
  if (IsStart(action)) {
    if (before == SwitchStatus::kRunning) {
      return {kFailure, "stopped the running switch, and started it again"};
    }
    return {kRepair, before == SwitchStatus::kDead ? "started the dead switch"
                                                   : "replaced the paused switch"};
  }
  if (action == FaultAction::kKill && before != SwitchStatus::kDead) {
    return {kFailure, "killed the switch"};
  }
  if (action == FaultAction::kPause && before == SwitchStatus::kRunning) {
    return {kFailure, "paused the switch"};
  }
  if (action == FaultAction::kResume && before == SwitchStatus::kPaused) {
    return {kRepair, "resumed the switch"};
  }
  return MakeNoEffect();
}

// Returns the property that the set- `action` changes, in the unit of Fault::value.
double GetProperty(const LinkStatus& link, FaultAction action) {
  if (action == FaultAction::kSetRate) return link.rate_bps;
  return action == FaultAction::kSetDelay ? ToSeconds(link.delay) : link.loss_fraction;
}

Effect DescribeLinkFault(const Fault& fault, const LinkStatus& before,
                         const LinkStatus& configured) {
  if (fault.action == FaultAction::kCut) return {kFailure, "cut both directions"};
  if (fault.action == FaultAction::kCutOneWay) return {kFailure, "cut one direction"};
  if (fault.action == FaultAction::kHeal) {
    return before.is_cut ? Effect{kRepair, "restored the link"} : MakeNoEffect();
  }
  const double previous = GetProperty(before, fault.action);
  if (fault.value == previous) return MakeNoEffect();
  const auto is_worse_than = [&](double value) {
    return fault.action == FaultAction::kSetRate ? fault.value < value : fault.value > value;
  };
  const double nominal = GetProperty(configured, fault.action);
  const std::string_view property = GetName(fault.action).substr(std::size("set-") - 1);
  const char* verb = fault.value > previous ? "raised" : "lowered";
  const std::string text =
      fmt::format("{} the {} from {}", fault.value == nominal ? "restored" : verb, property,
                  FormatFaultValue({.action = fault.action, .value = previous}));
  if (is_worse_than(nominal)) return {kFailure, text};
  return {previous == nominal || is_worse_than(previous) ? kChange : kRepair, text};
}

// Returns Incident::severity of a failure of a link.
double ComputeLinkSeverity(const Fault& fault, const LinkStatus& configured,
                           const Settings& settings) {
  if (fault.action == FaultAction::kSetRate) return 1 - fault.value / configured.rate_bps;
  if (fault.action == FaultAction::kSetLoss) {
    return std::min(fault.value / kMaxUsableLossFraction, 1.0);
  }
  if (fault.action != FaultAction::kSetDelay) return 1;
  // A delay costs capacity only if the policy avoids the link for it.
  if (settings.policy == PolicyKind::kEcmp) return 0;
  const Duration hop_time =
      configured.delay +
      Rate::FromBitsPerSecond(configured.rate_bps).GetTransferTime(settings.host_mtu);
  return std::min((fault.value - ToSeconds(configured.delay)) / ToSeconds(hop_time), 1.0);
}

// Equal for the faults that replace each other's effect.
std::tuple<SwitchId, SwitchId, FaultAction> GetStateKey(const Fault& fault) {
  if (!fault.is_link_fault()) return {fault.target, fault.target, FaultAction::kKill};
  return {std::min(fault.target, fault.peer), std::max(fault.target, fault.peer),
          std::max(fault.action, FaultAction::kHeal)};
}

void AddFaults(const Evidence& evidence, std::vector<Incident>& incidents) {
  const Topology& topology = evidence.topology;
  const FabricState configured(topology);
  FabricState state(topology);
  std::map<std::tuple<SwitchId, SwitchId, FaultAction>, size_t> open_indexes;
  for (const FaultRecord& record : evidence.fabric.faults) {
    const Fault& fault = record.fault;
    Incident incident{.begin = record.begin, .target = fault.target, .fault = fault};
    Effect effect = DescribeSwitchFault(fault.action, state.GetStatus(fault.target));
    if (fault.is_link_fault()) {
      const WireIndex wire = 2 * FindLink(topology, fault.target, fault.peer).value();
      effect = DescribeLinkFault(fault, state.GetLink(wire), configured.GetLink(wire));
      incident.peer = fault.peer;
      incident.severity = ComputeLinkSeverity(fault, configured.GetLink(wire), topology.settings);
    }
    const bool is_start = IsStart(fault.action) && !record.is_handover;
    incident.has_lost_state = is_start && !record.has_kept_state;
    state.Apply(fault);
    if (effect.has_changed_state) {
      const auto entry = open_indexes.extract(GetStateKey(fault));
      if (entry) {
        Incident& previous = incidents[entry.mapped()];
        previous.end = record.end;
        previous.has_lost_state = incident.has_lost_state;
      }
    }
    if (effect.kind == kFailure && !IsStart(fault.action)) {
      open_indexes[GetStateKey(fault)] = incidents.size();
    } else {
      incident.end = record.end;
    }
    incident.kind = effect.kind;
    incident.action =
        Trim(fmt::format("{} {} {}", GetName(fault.action), FormatFaultTarget(fault, topology),
                         FormatFaultValue(fault)));
    incident.effect = effect.text + (record.preceded_run ? ", before the run" : "");
    incidents.push_back(std::move(incident));
  }
}

void AddDrains(const Evidence& evidence, std::vector<Incident>& incidents) {
  const Topology& topology = evidence.topology;
  for (const DrainChange& drain : evidence.fabric.drains) {
    incidents.push_back(
        {kChange, drain.time, drain.time, GetSender(topology, drain.wire),
         GetReceiver(topology, drain.wire),
         (drain.is_drained ? "drain " : "undrain ") + FormatWire(topology, drain.wire),
         drain.is_drained ? "moved traffic off the link" : "returned the link to service"});
  }
}

}  // namespace

std::vector<Incident> ListIncidents(const Evidence& evidence) {
  std::vector<Incident> incidents;
  AddFaults(evidence, incidents);
  AddDrains(evidence, incidents);
  for (const UnplannedPause& pause : evidence.fabric.unplanned_pauses) {
    incidents.push_back({kUnplannedPause, pause.begin, pause.end, pause.switch_id, std::nullopt,
                         "unplanned pause of " + evidence.topology.switches[pause.switch_id].name,
                         fmt::format("the switch did not run for {:.1f} ms",
                                     1e3 * ToSeconds(pause.end - pause.begin)),
                         Fault{pause.begin, FaultAction::kPause, pause.switch_id}});
  }
  std::ranges::stable_sort(incidents, {}, &Incident::begin);
  return incidents;
}

}  // namespace suvi
