#include "lab/check/verdicts.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/fabric_state.h"

namespace suvi {
namespace {

Verdict JudgeFallback(const Evidence& evidence) {
  const FabricEvidence& fabric = evidence.fabric;
  const uint64_t table_full_count = fabric.totals.hashed_packets[FallbackReason::kTableFull].Get();
  const uint64_t restart_count = fabric.totals.hashed_packets[FallbackReason::kRestart].Get();
  // The hashing that follows the fabric's own start is checked, but is no test of a restart.
  const bool has_fallback =
      table_full_count > 0 ||
      (restart_count > 0 && std::ranges::any_of(fabric.faults, [](const FaultRecord& record) {
         return IsStart(record.fault.action);
       }));

  Verdict verdict{.violations = fabric.fallback_violations};
  if (has_fallback && evidence.hosts.packets.reordered > 0) {
    verdict.violations.Add([&] {
      return fmt::format("{} packets were reordered in a run with fallback",
                         evidence.hosts.packets.reordered);
    });
  }
  for (const EvidencePart& part : evidence.ListParts()) {
    if (part.peak_flowlet_entries <= part.settings.flowlet_table_size) continue;
    verdict.violations.Add([&] {
      return fmt::format("a flowlet table held {} entries; flowlet_table_size is {}",
                         part.peak_flowlet_entries, part.settings.flowlet_table_size);
    });
  }
  const bool has_ended_in_time =
      fabric.longest_restart_fallback <= kSettlingPeriods * evidence.probe_period();
  verdict.Decide(has_fallback && fabric.fallback_comparison_count > 0 && has_ended_in_time);
  verdict.detail =
      has_fallback
          ? fmt::format(
                "{} packets hashed for a full table and {} for a restart (up to {:.1f} periods "
                "after it); {} sampled choices compared",
                table_full_count, restart_count,
                ToSeconds(fabric.longest_restart_fallback) / ToSeconds(evidence.probe_period()),
                fabric.fallback_comparison_count)
          : "no packet was hashed for a restart or a full flowlet table";
  if (verdict.outcome == Outcome::kNotExercised && !has_ended_in_time) {
    verdict.detail += "; only the switch's own counter shows that the later ones waited in a queue";
  }
  return verdict;
}

}  // namespace

void Verdict::Decide(bool is_exercised, bool needs_merge) {
  if (needs_merge) detail += "; the rest needs every machine's result: merge them with suvi report";
  if (violations.count > 0) {
    outcome = Outcome::kFail;
  } else {
    outcome = is_exercised && !needs_merge ? Outcome::kPass : Outcome::kNotExercised;
  }
}

bool Verdicts::HasBrokenPromise() const {
  return std::ranges::count(verdicts, Outcome::kFail, &Verdict::outcome) > 0;
}

Verdicts JudgePromises(const Evidence& evidence) {
  Verdicts verdicts;
  verdicts[Promise::kOrder] = JudgeOrder(evidence);
  verdicts[Promise::kAccounting] = JudgeAccounting(evidence);
  verdicts[Promise::kFailover] = JudgeFailover(evidence, verdicts.failover);
  verdicts[Promise::kFallback] = JudgeFallback(evidence);
  verdicts[Promise::kBalance] = JudgeBalance(evidence, verdicts.balance);
  return verdicts;
}

}  // namespace suvi
