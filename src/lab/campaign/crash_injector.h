#pragma once

#include <map>

#include "lab/campaign/choices.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Applies faults, and makes most crashes of ToRs harder than a fault file can:
// - A kill waits for a random step between two stores of a commit, at most until the restart.
// - A start is killed at such steps too, and repeated.
// - A wipe damages the custody memory, or replaces it or one page by an older copy.
class CrashInjector {
 public:
  CrashInjector(SimulatedFabric& fabric, uint64_t seed) : fabric_(fabric), choices_(seed) {}

  void ApplyFault(const Fault& fault);
  // One line for each of the above.
  [[nodiscard]] const std::string& log() const { return log_; }

 private:
  void ScheduleKill(const Fault& fault, double max_step_count);
  void DamageMemory(const Fault& fault);
  void Log(const Fault& fault, std::string_view text);

  SimulatedFabric& fabric_;
  Choices choices_;
  // Of each ToR's memory, from an earlier fault.
  std::map<SwitchId, std::vector<uint8_t>> copies_;
  std::string log_;
};

}  // namespace suvi
