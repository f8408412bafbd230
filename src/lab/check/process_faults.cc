#include "lab/check/process_faults.h"

#include "lab/check/fabric_state.h"

namespace suvi {

void AddProcessFault(const Topology& topology, const FaultRecord& record,
                     std::vector<FaultRecord>& faults) {
  const Fault& fault = record.fault;
  FabricState state(topology);
  // The switch's first record that had not ended before this one.
  FaultRecord* next = nullptr;
  for (FaultRecord& other : faults) {
    if (other.fault.is_link_fault() || other.fault.target != fault.target) continue;
    if (!other.preceded_run && other.end >= record.begin) {
      next = &other;
      break;
    }
    state.Apply(other.fault);
  }

  if (IsStart(fault.action)) {
    if (next == nullptr || next->is_handover) return;
    // The command begins with a kill.
    if (IsStart(next->fault.action) || next->fault.action == FaultAction::kKill) {
      next->begin = std::min(next->begin, record.begin);
    } else if (next->fault.action == FaultAction::kPause && record.begin < next->begin) {
      const FaultRecord kill{
          {next->begin, FaultAction::kKill, fault.target}, record.begin, next->begin};
      next = &*faults.insert(faults.begin() + (next - faults.data()), kill);
    }
    if (!IsStart(next->fault.action)) {
      // A kill or pause overlaps the command, so a later record has the start.
      const auto start = std::find_if(
          faults.begin() + (next - faults.data()), faults.end(), [&](const FaultRecord& other) {
            return IsStart(other.fault.action) && other.fault.target == fault.target;
          });
      if (start == faults.end() || start->is_handover) return;
      next = &*start;
    }
    // Only the log shows a wipe; a ToR that drops its state by itself has no exemption.
    if (fault.action == FaultAction::kWipe) {
      next->fault.action = FaultAction::kWipe;
      next->has_kept_state = false;
    }
    return;
  }
  // A switch can seem dead while one process replaces another.
  if (next != nullptr &&
      (next->begin <= record.end || (next->is_handover && fault.action == FaultAction::kKill))) {
    return;
  }
  const SwitchStatus status = state.GetStatus(fault.target);
  state.Apply(fault);
  if (state.GetStatus(fault.target) == status) return;
  // An initial fault has the time zero, but also precedes the records from before the start.
  const auto is_later = [&](const FaultRecord& other) {
    return !other.preceded_run && other.end > record.end;
  };
  const auto last = next == nullptr ? faults.rbegin() : faults.rend() - (next - faults.data());
  faults.insert(std::find_if_not(last, faults.rend(), is_later).base(), record);
}

}  // namespace suvi
