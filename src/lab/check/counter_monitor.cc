#include "lab/check/counter_monitor.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <memory>
#include <numeric>
#include <utility>

#include "base/packet_digest.h"

namespace suvi {
namespace {

// Returns the part of `stall` that follows the planned pauses within it.
UnplannedPause RemovePlannedPauses(UnplannedPause stall, const std::vector<FaultRecord>& faults) {
  for (const FaultRecord& record : faults) {
    if (record.fault.action == FaultAction::kResume && record.fault.target == stall.switch_id &&
        record.begin <= stall.end) {
      stall.begin = std::clamp(record.end, stall.begin, stall.end);
    }
  }
  return stall;
}

MachineEvidence SummarizeMachine(MachineAddress address, std::span<const SwitchTotals> switches) {
  SwitchTotals sum;
  double share_sum = 0;
  for (const SwitchTotals& totals : switches) {
    sum.Merge(totals);
    share_sum += totals.max_late_share;
  }
  return {address, share_sum / static_cast<double>(switches.size()), sum.max_late_share,
          sum.lateness};
}

template <typename Counters>
uint64_t CountLosses(const Counters& counters, LossReason reason) {
  return counters.dropped[reason].Get() + counters.unconfirmed[reason].Get();
}

// Returns a copy in which the counters of each commit have all been updated, or none. A ToR commits
// nothing while it is in a system call or asleep.
std::unique_ptr<SwitchCounters> CopyCounters(const SwitchCounters& counters) {
  constexpr int kMaxAttemptCount = 10'000;
  std::unique_ptr<SwitchCounters> copy;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const uint64_t commit_count = counters.commits.count.Get();
    std::atomic_thread_fence(std::memory_order_acquire);
    copy = std::make_unique<SwitchCounters>(counters);
    std::atomic_thread_fence(std::memory_order_acquire);
    if (counters.commits.count.Get() != commit_count) continue;
    copy->RedoLastCommit();
    return copy;
  }
  // Read last, so that a running switch cannot make the custody negative.
  copy->accepted = counters.accepted;
  return copy;
}

void AddBucketConfirmations(const SwitchCounters& counters, std::vector<uint64_t>& sums) {
  sums.resize(kCounterBucketCount);
  for (size_t bucket = 0; bucket < kCounterBucketCount; ++bucket) {
    sums[bucket] += counters.bucket_confirmations[bucket].Get();
  }
}

OtherTraffic SubtractTraffic(OtherTraffic traffic, const OtherTraffic& earlier) {
  for (const auto count :
       {&OtherTraffic::port_refused_frames, &OtherTraffic::refused, &OtherTraffic::accepted,
        &OtherTraffic::confirmed, &OtherTraffic::given_up, &OtherTraffic::delivered,
        &OtherTraffic::tap_overflow, &OtherTraffic::tap_kernel_drop, &OtherTraffic::sent_bytes,
        &OtherTraffic::received_bytes}) {
    traffic.*count -= earlier.*count;
  }
  traffic.initial_in_custody = earlier.accepted - earlier.confirmed - earlier.given_up;
  return traffic;
}

// A commit stores a loss's reason before its port's count, and the ToR can be preempted in between.
bool IsLossCommitPending(const SwitchCounters& counters) {
  const uint64_t reason_count = counters.dropped.GetTotal() + counters.unconfirmed.GetTotal();
  std::atomic_thread_fence(std::memory_order_acquire);
  uint64_t port_count = 0;
  for (const HostPortCounters& port : counters.host_ports) port_count += port.given_up.Get();
  return port_count < reason_count;
}

// See FabricEvidence::initial_delivered_custody.
int64_t CountDeliveredCustody(const SwitchTotals& totals) {
  return static_cast<int64_t>(totals.delivered - totals.confirmed - totals.unconfirmed.GetTotal());
}

bool HasAllTors(const WatchedFabric& fabric) {
  // The ToRs have the lowest ids.
  const size_t rack_count = fabric.topology.addresses.rack_count();
  return fabric.switches.size() >= rack_count && fabric.switches[rack_count - 1] == rack_count - 1;
}

}  // namespace

CounterMonitor::CounterMonitor(const WatchedFabric& fabric, const FabricState& state,
                               const std::optional<std::vector<HostIndex>>& attached_hosts)
    : fabric_(fabric),
      other_traffic_(fabric, attached_hosts),
      overload_times_(fabric.states.size()),
      count_logs_(fabric.topology.addresses.rack_count()) {
  if (HasAllTors(fabric)) initial_undelivered_count_ = ReadUndeliveredCount();
  for (const SwitchId id : fabric.switches) {
    const auto counters = CopyCounters(fabric.states[id]->counters());
    initial_totals_.push_back(ReadTotals(id, *counters, state));
    initial_other_traffic_.push_back(other_traffic_.ReadTotals(id, *counters));
    AddBucketConfirmations(*counters, initial_bucket_confirmations_);
    if (id < count_logs_.size()) {
      count_logs_[id].run_loss_count = other_traffic_.ReadRunLosses(id, *counters);
    }
  }
  PollProbeBytes();
  initial_probe_bytes_ = probe_bytes_;
}

void CounterMonitor::HandleEvent(SwitchId id, const Event& event) {
  const Duration end = event.time - fabric_.start_time;
  if (end <= Duration::zero()) return;
  if (event.kind == EventKind::kOverload) overload_times_[id] += std::min(event.duration, end);
  if (event.kind == EventKind::kStall) stalls_.push_back({id, end - event.duration, end});
}

void CounterMonitor::PollLosses(Duration now) {
  for (size_t index = 0; index < fabric_.switches.size(); ++index) {
    const SwitchId id = fabric_.switches[index];
    if (id >= count_logs_.size()) break;
    const SwitchCounters& counters = fabric_.states[id]->counters();
    const SwitchTotals& initial = initial_totals_[index];
    TorCountLogs& logs = count_logs_[id];
    // The run's ports are read before and after the reasons, so `run_gain` is a lower bound.
    const uint64_t run_count = other_traffic_.ReadRunLosses(id, counters);
    const uint64_t run_gain = run_count - std::min(run_count, logs.run_loss_count);
    std::atomic_thread_fence(std::memory_order_acquire);
    std::array<uint64_t, kEnumNames<LossReason>.size()> gains{};
    for (size_t number = 0; number < gains.size(); ++number) {
      const auto reason = static_cast<LossReason>(number);
      gains[number] = UpdateCountLog(
          logs.losses[number], CountLosses(counters, reason) - CountLosses(initial, reason), now);
    }
    std::atomic_thread_fence(std::memory_order_acquire);
    const uint64_t pending_count = IsLossCommitPending(counters) ? 1 : 0;
    std::atomic_thread_fence(std::memory_order_acquire);
    logs.run_loss_count = other_traffic_.ReadRunLosses(id, counters) + pending_count;
    const uint64_t total_gain = std::reduce(gains.begin(), gains.end());
    const uint64_t other_gain = total_gain - std::min(total_gain, run_gain);
    for (size_t number = 0; number < gains.size(); ++number) {
      CountLog& log = logs.run_losses[number];
      UpdateCountLog(log, log.count + gains[number] - std::min(gains[number], other_gain), now);
    }
    UpdateCountLog(logs.input_losses,
                   counters.refused[RefusalReason::kInputLost].Get() -
                       initial.refused[RefusalReason::kInputLost].Get(),
                   now);
  }
  loss_poll_time_ = now;
}

uint64_t CounterMonitor::UpdateCountLog(CountLog& log, uint64_t count, Duration now) const {
  // A counter is read after `now`, so only the next poll's time is an upper bound.
  if (!log.times.empty()) log.times.back().end = std::min(log.times.back().end, now);
  const uint64_t gain = count - std::min(count, log.count);
  log.count = count;
  if (gain == 0) return 0;
  if (log.times.empty() || now - log.times.back().end > kSettlingPeriods * fabric_.probe_period()) {
    log.times.push_back({loss_poll_time_, kOpenEnd});
    log.gains.push_back(0);
  }
  log.gains.back() += gain;
  return gain;
}

int64_t CounterMonitor::ReadUndeliveredCount() const {
  const auto sum_counts = [&](Counter SwitchCounters::*total, Counter HostPortCounters::*part) {
    uint64_t sum = 0;
    for (size_t rack = 0; rack < fabric_.topology.addresses.rack_count(); ++rack) {
      sum += other_traffic_.ReadRunCount(rack, fabric_.states[rack]->counters(), total, part);
    }
    return sum;
  };
  // A ToR counts a delivery before it acknowledges it, so the deliveries are read last.
  const uint64_t confirmed = sum_counts(&SwitchCounters::confirmed, &HostPortCounters::confirmed);
  std::atomic_thread_fence(std::memory_order_acquire);
  return static_cast<int64_t>(confirmed -
                              sum_counts(&SwitchCounters::delivered, &HostPortCounters::delivered));
}

void CounterMonitor::PollConfirmations() {
  if (!HasAllTors(fabric_)) return;
  peak_undelivered_confirmations_ = std::max(peak_undelivered_confirmations_,
                                             ReadUndeliveredCount() - initial_undelivered_count_);
}

void CounterMonitor::PollFlowletTables() {
  for (size_t index = 0; index < fabric_.switches.size(); ++index) {
    const SwitchCounters& counters = fabric_.states[fabric_.switches[index]]->counters();
    // The switch's peak is of its whole life, so it is this run's only if it has risen.
    if (const uint64_t peak = counters.peak_flowlet_entries.Get();
        peak > initial_totals_[index].peak_flowlet_entries) {
      peak_flowlet_entries_ = std::max(peak_flowlet_entries_, peak);
    } else if (counters.flowlet_sample_time.Get() > fabric_.start_time) {
      peak_flowlet_entries_ = std::max(peak_flowlet_entries_, counters.flowlet_entries.Get());
    }
  }
}

void CounterMonitor::RecordActivity(Duration now) {
  // Delays of more than one period are stalls.
  const auto sum_delays = [&](const DurationHistogram& lateness) {
    return SumDurations(lateness, GetLatenessThreshold(fabric_.topology.settings),
                        fabric_.probe_period());
  };
  activity_time_ = now;
  active_overload_times_ = overload_times_;
  wake_up_delays_.clear();
  for (size_t index = 0; index < fabric_.switches.size(); ++index) {
    const SwitchCounters& counters = fabric_.states[fabric_.switches[index]]->counters();
    wake_up_delays_.push_back(sum_delays(counters.lateness) -
                              sum_delays(initial_totals_[index].lateness));
  }
}

void CounterMonitor::Finish(const FabricState& state, FabricEvidence& evidence) {
  if (!activity_time_) RecordActivity(evidence.duration);
  evidence.active_duration = activity_time_.value();
  const Duration period = fabric_.probe_period();
  const Duration threshold = GetLatenessThreshold(fabric_.topology.settings);

  evidence.accepted_packets.resize(fabric_.topology.addresses.rack_count());
  evidence.delivered_packets = evidence.initial_custody_packets = evidence.accepted_packets;
  std::vector<Duration> stall_times(fabric_.states.size());
  for (const UnplannedPause& reported : stalls_) {
    const UnplannedPause stall = RemovePlannedPauses(reported, evidence.faults);
    const Duration length = stall.end - stall.begin;
    if (length > threshold) {
      stall_times[stall.switch_id] +=
          std::clamp(stall.end, Duration::zero(), evidence.active_duration) -
          std::clamp(stall.begin, Duration::zero(), evidence.active_duration);
    }
  }

  std::map<MachineAddress, std::vector<SwitchTotals>> machines;
  for (size_t index = 0; index < fabric_.switches.size(); ++index) {
    const SwitchId id = fabric_.switches[index];
    const SwitchTotals& initial = initial_totals_[index];
    const auto counters = CopyCounters(fabric_.states[id]->counters());
    SwitchTotals totals = ReadTotals(id, *counters, state);
    AddBucketConfirmations(*counters, evidence.bucket_confirmations);
    const OtherTraffic other_traffic =
        SubtractTraffic(other_traffic_.ReadTotals(id, *counters), initial_other_traffic_[index]);
    // ARP alone is no traffic.
    if (other_traffic != OtherTraffic{.rack = id,
                                      .sent_bytes = other_traffic.sent_bytes,
                                      .received_bytes = other_traffic.received_bytes}) {
      evidence.other_traffic.push_back(other_traffic);
    }
    // A link that is removed takes its counters with it.
    for (const auto count : {&SwitchTotals::link_down_count, &SwitchTotals::suspicion_count,
                             &SwitchTotals::session_reset_count}) {
      totals.*count = std::max(totals.*count, initial.*count);
    }
    evidence.initial_delivered_custody += CountDeliveredCustody(initial);
    totals.Subtract(initial);
    totals.initial_in_custody = initial.final_in_custody + initial.paused_in_custody;
    totals.final_in_custody += initial.final_in_custody;
    totals.paused_in_custody += initial.paused_in_custody;
    uint64_t held_count = 0;
    if (state.GetStatus(id) == SwitchStatus::kDead) {
      // This run cannot know what becomes of them.
      held_count = std::min(std::exchange(totals.paused_in_custody, 0),
                            totals.accepted - other_traffic.accepted);
      totals.unconfirmed[LossReason::kIngressCrash].Add(held_count);
    }
    const Duration late_time =
        std::max(stall_times[id] + wake_up_delays_[index], active_overload_times_[id]);
    totals.late_time_ns = late_time.count();
    totals.max_late_share =
        ToSeconds(late_time) / ToSeconds(std::max(evidence.active_duration, period));
    evidence.totals.Merge(totals);
    machines[GetMachine(fabric_.topology, id)].push_back(totals);
    if (id < evidence.accepted_packets.size()) {
      evidence.initial_custody_packets[id] = totals.initial_in_custody;
      evidence.accepted_packets[id] = totals.accepted;
      evidence.delivered_packets[id] = totals.delivered;
      if (totals.final_in_custody != 0) evidence.custody_racks.push_back(id);
    }
    if (id < count_logs_.size() && totals.refused[RefusalReason::kInputLost].Get() > 0) {
      evidence.input_loss_racks.push_back(id);
      evidence.input_losses.push_back({id, count_logs_[id].input_losses.times,
                                       totals.refused[RefusalReason::kInputLost].Get()});
    }
    AddLosses(id, totals, held_count, evidence.losses);
  }
  for (size_t bucket = 0; bucket < initial_bucket_confirmations_.size(); ++bucket) {
    evidence.bucket_confirmations[bucket] -= initial_bucket_confirmations_[bucket];
  }
  evidence.bucket_digests = ExtractDigests(evidence.bucket_confirmations);
  evidence.peak_undelivered_confirmations = peak_undelivered_confirmations_;
  evidence.totals.peak_flowlet_entries = peak_flowlet_entries_;
  for (const auto& [address, switches] : machines) {
    evidence.machines.push_back(SummarizeMachine(address, switches));
  }
}

void CounterMonitor::AddLosses(SwitchId id, const SwitchTotals& totals, uint64_t held_count,
                               std::vector<LossRecord>& losses) const {
  for (size_t number = 0; number < kEnumNames<LossReason>.size(); ++number) {
    const auto reason = static_cast<LossReason>(number);
    LossRecord loss{id, reason, CountLosses(totals, reason)};
    if (loss.packet_count == 0) continue;
    if (reason == LossReason::kIngressCrash) loss.held_count = held_count;
    if (id < count_logs_.size()) {
      loss.count_times = count_logs_[id].losses[number].times;
      const CountLog& log = count_logs_[id].run_losses[number];
      for (size_t rise = 0; rise < log.times.size(); ++rise) {
        loss.run_rises.push_back({log.times[rise], log.gains[rise]});
      }
    }
    losses.push_back(loss);
  }
}

void CounterMonitor::FinishWires(FabricEvidence& evidence) const {
  const Duration duration = std::max(evidence.duration, fabric_.probe_period());
  for (size_t index = 0; index < fabric_.wires.size(); ++index) {
    const WireIndex wire = fabric_.wires[index];
    const uint64_t bytes = probe_bytes_[index] - initial_probe_bytes_[index];
    const double capacity = fabric_.topology.links[wire / 2].rate.GetBytesIn(duration);
    evidence.totals.probe_bytes += bytes;
    evidence.totals.max_probe_share =
        std::max(evidence.totals.max_probe_share, static_cast<double>(bytes) / capacity);
  }
}

SwitchTotals CounterMonitor::ReadTotals(SwitchId id, const SwitchCounters& counters,
                                        const FabricState& state) const {
  const bool is_tor = id < fabric_.topology.addresses.rack_count();
  SwitchTotals totals{
      .accepted = counters.accepted.Get(),
      .accepted_bytes = counters.accepted_bytes.Get(),
      .confirmed = counters.confirmed.Get(),
      .delivered = counters.delivered.Get(),
      .dropped = counters.dropped,
      .unconfirmed = counters.unconfirmed,
      .refused = counters.refused,
      .discarded = counters.discarded,
      .hashed_packets = counters.hashed_packets,
      .retransmitted = counters.retransmitted.Get(),
      .retransmitted_bytes = counters.retransmitted_bytes.Get(),
      .ingress_flowlets = is_tor ? counters.flowlets.Get() : 0,
      .split_flowlets = counters.split_flowlets.Get(),
      .flowlet_packets = counters.flowlet_packets.Get(),
      .flowlet_bytes = counters.flowlet_bytes.Get(),
      .split_flowlet_bytes = counters.split_flowlet_bytes.Get(),
      .first_hop_choices = counters.first_hop_choices.Get(),
      .resequenced = counters.resequenced.Get(),
      .resequencing_wait = counters.resequencing_wait,
      .lateness = counters.lateness,
      .peak_flowlet_entries = counters.peak_flowlet_entries.Get(),
  };
  for (size_t port = 0; port < fabric_.states[id]->port_count(); ++port) {
    totals.link_down_count += counters.links[port].down_count.Get();
    totals.suspicion_count += counters.links[port].suspicion_count.Get();
    totals.session_reset_count += counters.links[port].session_reset_count.Get();
  }

  const OtherTraffic other = other_traffic_.ReadTotals(id, counters);
  const uint64_t in_custody =
      counters.GetInCustody() - (other.accepted - other.confirmed - other.given_up);
  (state.IsRunning(id) ? totals.final_in_custody : totals.paused_in_custody) = in_custody;
  return totals;
}

void CounterMonitor::PollProbeBytes() {
  probe_bytes_.clear();
  for (const WireIndex wire : fabric_.wires) {
    probe_bytes_.push_back(fabric_.GetLinkCounters(wire).tx_probe_bytes.Get());
  }
}

}  // namespace suvi
