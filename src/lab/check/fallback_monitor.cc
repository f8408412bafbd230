#include "lab/check/fallback_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "lab/check/loop_monitor.h"

namespace suvi {
namespace {

constexpr size_t kRememberedFlowCount = 400'000;

// Returns when switch `id` last began to run before `time`: after a start or after a pause.
Duration FindLastStart(std::span<const FaultRecord> faults, std::span<const UnplannedPause> pauses,
                       SwitchId id, Duration time) {
  Duration start{};
  for (const FaultRecord& record : faults) {
    const FaultAction action = record.fault.action;
    if (record.fault.target == id && record.begin <= time &&
        (IsStart(action) || action == FaultAction::kResume)) {
      start = std::max(start, record.end);
    }
  }
  for (const UnplannedPause& pause : pauses) {
    if (pause.switch_id == id && pause.begin <= time) start = std::max(start, pause.end);
  }
  return start;
}

uint64_t GetRestartHashCount(const SharedState& state) {
  return state.counters().hashed_packets[FallbackReason::kRestart].Get();
}

// Keeps the latest time of each bin.
void RecordTime(std::vector<Duration>& times, Duration time, Duration bin_width) {
  if (!times.empty() && times.back() / bin_width == time / bin_width && times.back() <= time) {
    times.pop_back();
  }
  times.push_back(time);
}

}  // namespace

FallbackMonitor::FallbackMonitor(const WatchedFabric& fabric)
    : fabric_(fabric),
      switches_(fabric.states.size()),
      hashed_ports_(kRememberedFlowCount),
      hash_times_(kRememberedFlowCount) {}

void FallbackMonitor::HandleEvent(SwitchId id, const Event& event) {
  SwitchProgress& progress = switches_[id];
  if (event.kind == EventKind::kStarted) {
    progress.restart_begin = event.time;
    progress.restart_end = kNever;
    progress.first_balanced_time = kNever;
    progress.balanced_ports.reset();
  } else if (event.kind == EventKind::kFallbackEnded) {
    progress.restart_end = event.time;
  }
}

bool FallbackMonitor::HandleSample(SwitchId sender, const HeaderSample& sample) {
  SwitchProgress& progress = switches_[sender];
  const Duration time = sample.time - fabric_.start_time;
  const Duration bin_width = kBinPeriods * fabric_.probe_period();
  if (!sample.fallback) {
    // Under `ecmp` every packet is hashed, without being in fallback.
    if (sample.time > progress.restart_begin && sample.time < progress.restart_end &&
        std::popcount(sample.usable_ports) > 1 &&
        fabric_.topology.settings.policy != PolicyKind::kEcmp) {
      violations_.Add([&] {
        return fmt::format("{} balanced a packet at {:.6f} s, before its restart fallback ended",
                           fabric_.topology.switches[sender].name, ToSeconds(time));
      });
    }
    if (sample.time >= progress.restart_end && std::popcount(sample.usable_ports) > 1) {
      progress.first_balanced_time = std::min(progress.first_balanced_time, sample.time);
      progress.balanced_ports.set(sample.port);
    }
    const TimePoint* hash_time = hash_times_.Find(sample.flow_hash);
    return hash_time != nullptr && *hash_time + bin_width > sample.time;
  }

  CheckStableHash(sender, sample);
  hash_times_.Store(sample.flow_hash, sample.time);
  if (sample.fallback == FallbackReason::kRestart) {
    // A link's data queue is FIFO. Until a balanced packet leaves it, a hashed one can have waited
    // there since before the first balanced packet on another link.
    Duration choice_time =
        progress.balanced_ports[sample.port]
            ? time
            : std::min(sample.time, progress.first_balanced_time) - fabric_.start_time;
    RecordTime(progress.possible_hash_times, choice_time, bin_width);
    // Without a balanced sample, only the counter separates the choice from the wait in the queue.
    if (!progress.balanced_ports[sample.port] &&
        progress.restart_hash_count == GetRestartHashCount(*fabric_.states[sender])) {
      // A poll takes its time before it reads the counter, and can stall in between.
      const Duration restart_time = progress.restart_begin - fabric_.start_time;
      choice_time = std::min(choice_time, std::max(progress.restart_hash_count_time, restart_time));
    }
    RecordTime(progress.restart_hash_times, choice_time, bin_width);
  }
  return true;
}

void FallbackMonitor::CheckStableHash(SwitchId sender, const HeaderSample& sample) {
  const uint64_t key =
      HashValues({sender, sample.flow_hash, sample.destination_rack, sample.usable_ports});
  if (const PortIndex* port = hashed_ports_.Find(key)) {
    ++comparison_count_;
    if (*port != sample.port) {
      violations_.Add([&] {
        const Topology& topology = fabric_.topology;
        return fmt::format(
            "{} hashed flow {:08x} to {} and, at {:.6f} s with the same usable hops, to {}",
            topology.switches[sender].name, sample.flow_hash,
            topology.switches[GetNeighbor(topology, sender, *port)].name,
            ToSeconds(sample.time - fabric_.start_time),
            topology.switches[GetNeighbor(topology, sender, sample.port)].name);
      });
    }
  }
  hashed_ports_.Store(key, sample.port);
}

void FallbackMonitor::Poll(Duration now) {
  // An entry that no packet uses expires after the flowlet gap, and must then be free for others.
  const Duration gap = fabric_.topology.settings.flowlet_gap.value_or(Duration::zero());
  const auto poll_limit =
      kSettlingPeriods / kBinPeriods + 2 + gap / (kBinPeriods * fabric_.probe_period());
  for (const SwitchId id : fabric_.switches) {
    const SharedState& state = *fabric_.states[id];
    SwitchProgress& progress = switches_[id];
    const uint64_t hash_count = GetRestartHashCount(state);
    if (std::exchange(progress.restart_hash_count, hash_count) != hash_count)
      progress.restart_hash_count_time = now;
    const uint64_t table_full = state.counters().hashed_packets[FallbackReason::kTableFull].Get();
    if (table_full == 0) continue;
    uint64_t sent = 0;
    for (size_t port = 0; port < state.port_count(); ++port) {
      sent += state.GetWireCounters(port).tx_data_packets.Get();
    }
    const uint64_t new_table_full =
        table_full - std::exchange(progress.table_full_packets, table_full);
    const uint64_t new_sent = sent - std::exchange(progress.sent_packets, sent);
    if (new_table_full == 0 || new_table_full != new_sent) {
      progress.table_unused_poll_count = 0;
    } else if (++progress.table_unused_poll_count == poll_limit) {
      violations_.Add([&] {
        return fmt::format(
            "{} still found its flowlet table full at {:.6f} s, although no packet had used an "
            "entry for {} periods",
            fabric_.topology.switches[id].name, ToSeconds(now), kSettlingPeriods);
      });
    }
  }
}

void FallbackMonitor::Finish(FabricEvidence& evidence) {
  const Duration period = fabric_.probe_period();
  const std::vector<FaultRecord> faults = ListEffectiveFaults(fabric_.topology, evidence.faults);
  for (const SwitchId id : fabric_.switches) {
    const auto find_longest = [&](const std::vector<Duration>& times) {
      Duration result{};
      for (const Duration time : times) {
        result =
            std::max(result, time - FindLastStart(faults, evidence.unplanned_pauses, id, time));
      }
      return result;
    };
    // The switch's own counter can prevent a failure, but only the wires give a pass.
    const Duration longest = find_longest(switches_[id].restart_hash_times);
    evidence.longest_restart_fallback = std::max(evidence.longest_restart_fallback,
                                                 find_longest(switches_[id].possible_hash_times));
    if (longest <= kSettlingPeriods * period) continue;
    violations_.Add([&] {
      return fmt::format("{} still hashed {:.1f} periods after its start; the limit is {}",
                         fabric_.topology.switches[id].name, ToSeconds(longest) / ToSeconds(period),
                         kSettlingPeriods);
    });
  }
  evidence.fallback_comparison_count = comparison_count_;
  evidence.fallback_violations = std::move(violations_);
}

}  // namespace suvi
