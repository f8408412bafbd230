#include "lab/campaign/crash_injector.h"

#include <fmt/core.h>

#include <algorithm>

namespace suvi {
namespace {

constexpr size_t kPageSize = 4096;
// A packet takes about 20 steps at each of its ToRs, and a start without drops about as many.
constexpr double kMaxBatchStepCount = 2000;
constexpr double kMaxStartStepCount = 100;

}  // namespace

void CrashInjector::ApplyFault(const Fault& fault) {
  if (fault.action > FaultAction::kWipe || !fabric_.switches()[fault.target].config().is_tor() ||
      choices_.DrawChance(0.2)) {
    return fabric_.ApplyFault(fault);
  }
  if (fault.action == FaultAction::kKill) {
    const Bytes memory = fabric_.GetProcess(fault.target).GetCustodyBytes();
    copies_[fault.target].assign(memory.begin(), memory.end());
    return ScheduleKill(fault, kMaxBatchStepCount);
  }
  fabric_.ApplyFault({.action = FaultAction::kKill, .target = fault.target});
  if (fault.action == FaultAction::kWipe) DamageMemory(fault);
  SimulatedSwitch& process = fabric_.GetProcess(fault.target);
  while (process.state() == ProcessState::kDead) {
    if (choices_.DrawChance(0.7)) ScheduleKill(fault, kMaxStartStepCount);
    fabric_.ApplyFault({.action = FaultAction::kRestart, .target = fault.target});
  }
  process.ScheduleKill(0);
}

void CrashInjector::ScheduleKill(const Fault& fault, double max_step_count) {
  const size_t step_count = std::lround(choices_.DrawLogUniform(1, max_step_count));
  fabric_.GetProcess(fault.target).ScheduleKill(step_count);
  Log(fault, fmt::format("dies at step {}", step_count));
}

void CrashInjector::DamageMemory(const Fault& fault) {
  const MutableBytes memory = fabric_.GetProcess(fault.target).GetCustodyBytes();
  // Most bytes are zero and unused, so the damage starts at the next one that is not.
  const auto position = std::find_if(memory.begin() + choices_.DrawBelow(memory.size()),
                                     memory.end() - 1, [](uint8_t byte) { return byte != 0; });
  size_t begin =
      std::min<size_t>(position - memory.begin() + choices_.DrawBelow(64), memory.size() - 1);
  if (choices_.DrawChance(0.25)) {
    memory[begin] ^= 1U << choices_.DrawBelow(8);
    return Log(fault, fmt::format("has a changed bit in byte {}", begin));
  }
  begin = choices_.Pick<size_t>({0, begin - begin % kPageSize});
  const size_t size = choices_.Pick({kPageSize, memory.size() - begin});
  const bool is_zeroed = choices_.DrawChance(0.3);
  std::vector<uint8_t> source = is_zeroed ? std::vector<uint8_t>() : copies_[fault.target];
  source.resize(memory.size());
  std::copy_n(&source[begin], size, &memory[begin]);
  Log(fault, fmt::format("has {} {} bytes from {} on", size, is_zeroed ? "zero" : "old", begin));
}

void CrashInjector::Log(const Fault& fault, std::string_view text) {
  log_ += fmt::format("{:.6f} s: at its {}, {} {}\n", ToSeconds(fault.time), GetName(fault.action),
                      fabric_.switches()[fault.target].config().name, text);
}

}  // namespace suvi
