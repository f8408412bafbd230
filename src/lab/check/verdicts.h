// The five promises. docs/results.md states how each is judged.
#pragma once

#include <algorithm>
#include <array>

#include "lab/check/evidence.h"

namespace suvi {

enum class Promise : uint8_t { kOrder, kAccounting, kFailover, kFallback, kBalance };
template <>
inline constexpr auto kEnumNames<Promise> =
    std::to_array<std::string_view>({"order", "accounting", "failover", "fallback", "balance"});
inline constexpr std::array kPromises = {Promise::kOrder, Promise::kAccounting, Promise::kFailover,
                                         Promise::kFallback, Promise::kBalance};

enum class Outcome : uint8_t { kNotExercised, kPass, kFail };
template <>
inline constexpr auto kEnumNames<Outcome> = std::to_array<std::string_view>({"not_exercised",
                                                                             "pass", "fail"});

struct Verdict {
  // Sets `outcome`: a violation fails a verdict whether or not it was exercised otherwise. With
  // `needs_merge` it cannot pass, and a note is appended to `detail`.
  void Decide(bool is_exercised, bool needs_merge = false);

  Outcome outcome = Outcome::kNotExercised;
  // One line: what was checked, or why nothing was.
  std::string detail;
  Violations violations;
};

struct FailoverStatistics {
  // Wires that carried traffic when their next hop failed, and whose sender had a timely path.
  uint64_t wire_count = 0;
  // From the failure to the last data packet sent to the failed hop.
  Duration median{};
  Duration longest{};
  // Of all wires that had another path, timely or not, and with no time added for late news.
  Duration longest_without_exemption{};
  // Faults, unplanned ones included, that some wire had to leave.
  uint64_t fault_count = 0;
  uint64_t judged_fault_count = 0;
};

// A link-window is one wire in one window. It is loaded if the wire is over 90%, or leaves a ToR
// whose rack offers other racks that much.
struct BalanceStatistics {
  [[nodiscard]] double GetJudgedShare() const {
    return static_cast<double>(judged_count) / static_cast<double>(std::max(loaded_count, 1UL));
  }
  [[nodiscard]] double GetObservedShare() const {
    return static_cast<double>(loaded_count - unobserved_count) /
           static_cast<double>(std::max(loaded_count, 1UL));
  }

  uint64_t loaded_count = 0;
  // Those that lack the load of a wire or a sample of their traffic.
  uint64_t unobserved_count = 0;
  // The loaded link-windows that no exemption covers, and the windows that have one.
  uint64_t judged_count = 0;
  uint64_t steady_window_count = 0;
  // Link-windows that break the rule, whether or not a step or a fault exempts them.
  uint64_t violation_count_without_exemptions = 0;
  // Link-windows that break the rule through flows in fallback.
  uint64_t fallback_window_count = 0;
  // Those that break the rule unless their traffic took a shorter path than the usable ones.
  uint64_t undecided_count = 0;
};

struct Verdicts {
  Verdict& operator[](Promise promise) { return verdicts[static_cast<size_t>(promise)]; }
  const Verdict& operator[](Promise promise) const {
    return verdicts[static_cast<size_t>(promise)];
  }
  [[nodiscard]] bool HasBrokenPromise() const;

  std::array<Verdict, kPromises.size()> verdicts;
  FailoverStatistics failover;
  BalanceStatistics balance;
};

// With evidence of only some machines, checks that need the others' are left out, and a verdict
// that rests on such a check is kNotExercised unless another check fails.
Verdicts JudgePromises(const Evidence& evidence);

// Parts of JudgePromises.
Verdict JudgeOrder(const Evidence& evidence);
Verdict JudgeAccounting(const Evidence& evidence);
Verdict JudgeFailover(const Evidence& evidence, FailoverStatistics& statistics);
Verdict JudgeBalance(const Evidence& evidence, BalanceStatistics& statistics);

}  // namespace suvi
