#include "lab/check/verdicts.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/fabric_state.h"

namespace suvi {
namespace {

Verdict JudgeOrder(const Evidence& evidence) {
  const HostEvidence& hosts = evidence.hosts;
  Verdict verdict{.violations = hosts.order_violations};
  verdict.Decide(hosts.packets.received > 0);
  verdict.detail = fmt::format("{} packets received: {} reordered, {} duplicated, {} corrupted",
                               hosts.packets.received, hosts.packets.reordered,
                               hosts.packets.duplicated, hosts.packets.corrupted);
  if (hosts.excused_flow_count > 0) {
    verdict.detail += fmt::format("; {} flows lost packets to a ToR crash or to hold_timeout",
                                  hosts.excused_flow_count);
  }
  return verdict;
}

// Returns the time of the last fault that the sender had to react to. An unplanned pause counts as
// one if it begins before the deadline: of the sender, or of any switch if the hop is alive.
Duration FindFailureTime(const Evidence& evidence, const FailoverRecord& record) {
  const SwitchId sender = GetSender(evidence.topology, record.wire);
  Duration time = record.since;
  for (const UnplannedPause& pause : evidence.fabric.unplanned_pauses) {
    if (pause.begin >
        std::min(time + kFailoverPeriods * evidence.probe_period(), record.last_send)) {
      break;
    }
    if (pause.switch_id == sender || !record.is_hop_dead) time = std::max(time, pause.end);
  }
  return time;
}

Verdict JudgeFailover(const Evidence& evidence, FailoverFigures& figures) {
  const Topology& topology = evidence.topology;
  const Duration limit = kFailoverPeriods * evidence.probe_period();
  const auto format_time = [&](Duration time) {
    return fmt::format("{:.1f} periods ({:.1f} ms)",
                       ToSeconds(time) / ToSeconds(evidence.probe_period()), ToSeconds(time) * 1e3);
  };
  Verdict verdict;
  std::vector<Duration> times;
  for (const FailoverRecord& record : evidence.fabric.failovers) {
    if (record.until - record.since <= limit) continue;
    const Duration failure_time = FindFailureTime(evidence, record);
    times.push_back(std::max(record.last_send - failure_time, Duration::zero()));
    if (times.back() <= limit) continue;
    verdict.violations.Add([&] {
      return fmt::format("{} carried data for {} {} after its next hop {} at {:.6f} s",
                         FormatWire(topology, record.wire), topology.switches[record.rack].name,
                         format_time(times.back()),
                         record.is_hop_dead ? "failed" : "lost its last path there",
                         ToSeconds(failure_time));
    });
  }
  verdict.Decide(!times.empty());
  if (times.empty()) {
    verdict.detail =
        fmt::format("no next hop in use failed for {} periods with a path left", kFailoverPeriods);
    return verdict;
  }
  std::ranges::sort(times);
  figures = {times.size(), times[times.size() / 2], times.back()};
  verdict.detail =
      fmt::format("{} links left a failed hop within {}, median {}; longest delivery gap {:.1f} ms",
                  times.size(), format_time(figures.longest), format_time(figures.median),
                  ToSeconds(evidence.hosts.longest_delivery_gap) * 1e3);
  return verdict;
}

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
  if (const uint32_t size = evidence.topology.settings.flowlet_table_size;
      fabric.totals.peak_flowlet_entries > size) {
    verdict.violations.Add([&] {
      return fmt::format("a flowlet table held {} entries; flowlet_table_size is {}",
                         fabric.totals.peak_flowlet_entries, size);
    });
  }
  verdict.Decide(has_fallback && fabric.fallback_comparison_count > 0);
  verdict.detail =
      has_fallback
          ? fmt::format(
                "{} packets hashed for a full table and {} for a restart (up to {:.1f} periods "
                "after it); {} sampled choices compared",
                table_full_count, restart_count,
                ToSeconds(fabric.longest_restart_fallback) / ToSeconds(evidence.probe_period()),
                fabric.fallback_comparison_count)
          : "no packet was hashed for a restart or a full flowlet table";
  return verdict;
}

}  // namespace

void Verdict::Decide(bool is_exercised) {
  if (violations.count > 0) {
    outcome = Outcome::kFail;
  } else {
    outcome = is_exercised ? Outcome::kPass : Outcome::kNotExercised;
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
