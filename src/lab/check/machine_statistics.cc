#include "lab/check/machine_statistics.h"

namespace suvi {
namespace {

// The machine set the pace if the switches spent these shares of the run waiting for a core, on
// average or in the worst case, or if this share of the hosts' wake-ups was late.
constexpr double kMeanLateShareLimit = 0.1;
constexpr double kMaxLateShareLimit = 0.25;
constexpr double kLateHostWakeUpLimit = 0.1;
constexpr double kUnderlayLossLimit = 0.01;
// A stall of the peer is a silence too, so a silence counts from the same share on.
constexpr double kSilentShareLimit = kMeanLateShareLimit;

}  // namespace

bool IsStarved(const Evidence& evidence, const MachineEvidence& machine) {
  const bool are_hosts_late = machine.host_lateness.GetQuantile(1 - kLateHostWakeUpLimit) >
                              2 * GetLatenessThreshold(evidence.GetSettings(machine.address));
  return machine.mean_late_share > kMeanLateShareLimit ||
         machine.max_late_share > kMaxLateShareLimit ||
         machine.host_late_share > kMaxLateShareLimit || are_hosts_late;
}

double ComputeSeverity(const Evidence& evidence, const UnderlayPeer& peer) {
  return std::max(
      {ToSeconds(peer.round_trip) / ToSeconds(GetLatenessThreshold(evidence.topology.settings)),
       peer.loss_fraction / kUnderlayLossLimit, peer.silent_share / kSilentShareLimit});
}

const UnderlayPeer* FindWorstPeer(const Evidence& evidence, const MachineEvidence& machine) {
  const auto worst = std::ranges::max_element(
      machine.peers, {}, [&](const UnderlayPeer& peer) { return ComputeSeverity(evidence, peer); });
  return worst == machine.peers.end() ? nullptr : &*worst;
}

}  // namespace suvi
