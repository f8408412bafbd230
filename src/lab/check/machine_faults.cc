#include "lab/check/machine_faults.h"

#include <algorithm>
#include <functional>
#include <map>

#include "lab/check/fabric_state.h"
#include "lab/check/host_evidence.h"

namespace suvi {
namespace {

// No machine restarts faster.
constexpr Duration kMinRestartTime = std::chrono::seconds(1);

struct MissingMachine {
  std::vector<SwitchId> switches;
  // From covered switches.
  int wire_count = 0;
  // How the number of silent ones changes over time.
  std::map<Duration, int> silence_changes;
};

void AddFaults(const MissingMachine& machine, const Evidence& evidence,
               std::vector<FaultRecord>& faults) {
  int silent_count = 0;
  bool is_down = false;
  bool has_failed = false;
  for (const auto& [time, change] : machine.silence_changes) {
    silent_count += change;
    if (is_down == (2 * silent_count > machine.wire_count)) continue;
    is_down = !is_down;
    for (const SwitchId id : machine.switches) {
      // A machine that loses its result loses its traffic hosts too.
      if (has_failed && id < evidence.topology.addresses.rack_count()) continue;
      // `time` is the median of the neighbors' times, each by its own clock.
      faults.push_back({.fault = {time, is_down ? FaultAction::kKill : FaultAction::kRestart, id},
                        .begin = std::max(time - kClockSkewBound, Duration::zero()),
                        .end = time,
                        .is_inferred = true});
    }
    has_failed = true;
  }
}

}  // namespace

std::vector<FaultRecord> InferMachineFaults(const Evidence& evidence) {
  const Topology& topology = evidence.topology;
  const std::vector<bool> is_covered = ListCoveredSwitches(topology, evidence.fabric);
  std::map<MachineAddress, MissingMachine> machines;
  for (size_t id = 0; id < is_covered.size(); ++id) {
    if (is_covered[id]) continue;
    MissingMachine& machine = machines[topology.switches[id].endpoint.address];
    machine.switches.push_back(id);
    for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
      if (is_covered[GetNeighbor(topology, id, port)]) ++machine.wire_count;
    }
  }
  for (const RemoteSilence& silence : evidence.fabric.remote_silences) {
    const SwitchId receiver = GetReceiver(topology, silence.wire);
    if (is_covered[receiver] || silence.has_kept_session ||
        (silence.end != kNoTime && silence.end - silence.begin <= kMinRestartTime)) {
      continue;
    }
    MissingMachine& machine = machines[topology.switches[receiver].endpoint.address];
    ++machine.silence_changes[silence.begin];
    if (silence.end != kNoTime) --machine.silence_changes[silence.end];
  }
  std::vector<FaultRecord> faults;
  for (const auto& [address, machine] : machines) AddFaults(machine, evidence, faults);
  return faults;
}

void UpdateInferredFaults(Evidence& evidence) {
  std::vector<FaultRecord>& faults = evidence.fabric.faults;
  std::erase_if(faults, std::mem_fn(&FaultRecord::is_inferred));
  if (!evidence.is_merged) return;
  for (const FaultRecord& record : InferMachineFaults(evidence)) {
    faults.insert(std::ranges::upper_bound(faults, record.end, {}, &FaultRecord::end), record);
  }
}

bool HasAllSurvivors(const Evidence& evidence) {
  if (!evidence.is_merged) return evidence.is_complete();
  std::vector<bool> is_known = ListCoveredSwitches(evidence.topology, evidence.fabric);
  for (const FaultRecord& record : evidence.fabric.faults) {
    if (record.fault.action == FaultAction::kKill) is_known[record.fault.target] = true;
  }
  return std::ranges::count(is_known, false) == 0;
}

}  // namespace suvi
