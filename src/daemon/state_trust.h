// The reasons to distrust a ToR's stored state that its checksums cannot show.
#pragma once

#include <string>

#include "emulation/process_commits.h"

namespace suvi {

// A fault this soon after the start that followed another fault is attributed to the state.
inline constexpr Duration kRepeatedFaultInterval = std::chrono::seconds(10);

// Deletes the switch's custody and input files from the working directory if they are from another
// boot, or if the switch has faulted on them twice. Only for the owner, before it opens them.
void RemoveUntrustedState(const std::string& switch_name, ProcessCommits& commits);

// Sets commits.fault_time when the process aborts or faults. The signal still ends it.
void RecordFaultSignals(ProcessCommits& commits);

}  // namespace suvi
