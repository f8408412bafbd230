#include "lab/report/machine_causes.h"

#include <fmt/format.h>

#include <set>

#include "core/config/values.h"
#include "lab/check/fabric_state.h"
#include "lab/check/machine_statistics.h"

namespace suvi {
namespace {

bool HasHost(const FlowScope& scope, const MachineEvidence& machine) {
  const Topology& topology = scope.evidence.topology;
  return machine.address == GetMachine(topology, scope.source_rack) ||
         machine.address == GetMachine(topology, scope.destination_rack);
}

bool IsOnPath(const FlowScope& scope, const MachineEvidence& machine) {
  const Topology& topology = scope.evidence.topology;
  return HasHost(scope, machine) || std::ranges::any_of(scope.wires, [&](WireIndex wire) {
           return machine.address == GetMachine(topology, GetSender(topology, wire));
         });
}

}  // namespace

Candidate FindStarvedMachine(const FlowScope& scope) {
  const Evidence& evidence = scope.evidence;
  const MachineEvidence* worst = nullptr;
  for (const MachineEvidence& machine : evidence.fabric.machines) {
    if (IsStarved(evidence, machine) && IsOnPath(scope, machine) &&
        (worst == nullptr || machine.mean_late_share > worst->mean_late_share)) {
      worst = &machine;
    }
  }
  if (worst == nullptr) return {};
  return {scope.flow.GetCompletionTime(),
          {CauseKind::kSlowMachine, fmt::format("machine {} lacked CPU time during the run",
                                                FormatIpv4Address(worst->address))}};
}

Candidate FindUnderlayPair(const FlowScope& scope, bool is_underlay_limited) {
  const Evidence& evidence = scope.evidence;
  std::set<std::pair<Ipv4Address, Ipv4Address>> pairs;
  for (const WireIndex wire : scope.wires) {
    pairs.insert(
        std::minmax({GetMachine(evidence.topology, GetSender(evidence.topology, wire)),
                     GetMachine(evidence.topology, GetReceiver(evidence.topology, wire))}));
  }
  Candidate longest;
  for (const MachineEvidence& machine : evidence.fabric.machines) {
    for (const UnderlayPeer& peer : machine.peers) {
      if (!pairs.contains(std::minmax({machine.address, peer.address})) ||
          ComputeSeverity(evidence, peer) <= 1) {
        continue;
      }
      const Duration delay =
          peer.round_trip + scope.GetLossDelay(peer.loss_fraction) +
          FromSeconds(peer.silent_share * ToSeconds(evidence.fabric.active_duration));
      KeepLonger(
          longest,
          {delay,
           {CauseKind::kSlowMachine,
            fmt::format("the network between machines {} and {} was slow, lossy or silent",
                        FormatIpv4Address(machine.address), FormatIpv4Address(peer.address))}});
    }
  }
  if (is_underlay_limited && longest.delay > Duration::zero()) {
    longest.delay = scope.flow.GetCompletionTime();
  }
  return longest;
}

// A stall of hosts, or a short one of a switch, has no time stamp, only a bucket in a histogram.
Candidate FindStall(const FlowScope& scope) {
  const Evidence& evidence = scope.evidence;
  Candidate longest;
  for (const MachineEvidence& machine : evidence.fabric.machines) {
    if (!IsOnPath(scope, machine)) continue;
    // A switch's histogram also has its planned pauses.
    const Duration late_time =
        FromSeconds(machine.max_late_share * ToSeconds(evidence.fabric.active_duration));
    const Duration switch_stall = std::min({machine.switch_lateness.GetQuantile(1), late_time,
                                            kLatePeriods * evidence.probe_period()});
    const Duration stall = std::max(
        switch_stall, HasHost(scope, machine) ? machine.host_lateness.GetQuantile(1) : Duration());
    if (stall < GetLatenessThreshold(evidence.topology.settings)) continue;
    KeepLonger(longest,
               {stall,
                {CauseKind::kSlowMachine,
                 fmt::format("{} on machine {} woke up to {:.1f} ms late during the run",
                             stall == switch_stall ? "switches" : "hosts",
                             FormatIpv4Address(machine.address), 1e3 * ToSeconds(stall))}});
  }
  return longest;
}

}  // namespace suvi
