#include "lab/check/evidence_collector.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <utility>

#include "lab/check/counter_monitor.h"
#include "lab/check/delay_monitor.h"
#include "lab/check/failover_monitor.h"
#include "lab/check/fallback_monitor.h"
#include "lab/check/load_monitor.h"
#include "lab/check/loop_monitor.h"
#include "lab/check/pause_monitor.h"
#include "lab/check/process_faults.h"
#include "lab/check/remote_send_monitor.h"
#include "lab/check/silence_monitor.h"
#include "lab/check/underlay_monitor.h"
#include "lab/check/wait_monitor.h"

namespace suvi {
namespace {

WatchedFabric MakeWatchedFabric(const Topology& topology,
                                std::vector<std::optional<SharedState>> states, TimePoint start) {
  WatchedFabric fabric{topology, std::move(states), start};
  for (size_t id = 0; id < fabric.states.size(); ++id) {
    if (!fabric.states[id]) continue;
    fabric.switches.push_back(id);
    for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
      fabric.wires.push_back(GetWire(topology, id, port));
    }
  }
  return fabric;
}

FabricState MakeInitialState(const Topology& topology, const std::vector<Fault>& faults) {
  FabricState state(topology);
  for (const Fault& fault : faults) state.Apply(fault);
  return state;
}

bool IsWellFormed(const WatchedFabric& fabric, SwitchId sender, const HeaderSample& sample) {
  const Topology& topology = fabric.topology;
  const size_t rack_count = topology.addresses.rack_count();
  return sample.port < topology.switches[sender].links.size() &&
         sample.destination_rack < rack_count && sample.visited_count >= 1 &&
         sample.visited_count <= sample.visited.size() &&
         (sample.visited[0] < rack_count || !fabric.labels.FindSwitch(sample.visited[0]));
}

bool HasUnknownSwitch(const WatchedFabric& fabric, const HeaderSample& sample) {
  return std::ranges::any_of(std::span(sample.visited).first(sample.visited_count),
                             [&](SwitchLabel label) { return !fabric.labels.FindSwitch(label); });
}

std::vector<SwitchLabel> ListUsableNeighbors(const SharedState& state) {
  std::vector<SwitchLabel> neighbors;
  for (size_t port = 0; port < state.port_count(); ++port) {
    const std::optional<SwitchLabel> neighbor = state.FindNeighbor(port);
    const WireControl& control = state.GetWireControl(port);
    if (neighbor && !control.is_outgoing_cut.Get() && !control.is_incoming_cut.Get() &&
        control.loss_fraction.Get() < 1 && !control.is_drained.Get()) {
      neighbors.push_back(*neighbor);
    }
  }
  return neighbors;
}

}  // namespace

class EvidenceCollector::Implementation {
 public:
  Implementation(const Topology& topology, std::vector<std::optional<SharedState>> states,
                 const CollectorOptions& options)
      : has_topology_changed_(options.has_topology_changed),
        fabric_(MakeWatchedFabric(topology, std::move(states), options.start_time)),
        state_(MakeInitialState(topology, options.initial_faults)),
        cursors_(topology.switches.size()),
        drains_(2 * topology.links.size()),
        counters_(fabric_, state_, options.attached_hosts),
        delays_(fabric_),
        failover_(fabric_),
        pauses_(fabric_),
        remote_sends_(fabric_),
        silences_(fabric_),
        underlay_(fabric_),
        fallback_(fabric_),
        load_(fabric_),
        waits_(fabric_),
        loops_(fabric_, options.can_duplicate_datagrams) {
    evidence_.switches = fabric_.switches;
    for (const SwitchId id : fabric_.switches) {
      cursors_[id].sample = fabric_.states[id]->samples().count();
      cursors_[id].event = fabric_.states[id]->counters().events.count();
    }
    for (const Fault& fault : options.initial_faults) evidence_.faults.push_back({fault});
    ReadWireControls(Duration::zero());
    for (FaultRecord& record : evidence_.faults) {
      record.preceded_run = true;
      record.prior_silence = GetPriorSilence(record.fault);
    }
    if (!evidence_.faults.empty()) UpdateFailovers(Duration::zero(), Duration::zero());
  }

  TimePoint Poll(TimePoint time) {
    const std::scoped_lock lock(mutex_);
    const Duration now = GetRunTime(time);
    counters_.PollLosses(now);
    CheckTopology(now);
    checked_time_ = time;
    if (is_watching_wires_ && pending_faults_.empty()) {
      const size_t fault_count = evidence_.faults.size();
      ReadWireControls(now);
      if (evidence_.faults.size() > fault_count) {
        UpdateFailovers(std::max(control_time_, Duration::zero()) - Duration(1), now);
      }
      control_time_ = now;
    }
    ReadRings(now);
    waits_.Poll();
    if (!is_watching_wires_) {
      delays_.PollGaps();
      return time + kBinPeriods * fabric_.probe_period();
    }
    delays_.Poll(evidence_.faults);
    counters_.PollFlowletTables();
    silences_.Poll(state_, now);
    pauses_.Poll(state_, silences_.ListRemoteSilences(), now);
    if (const int64_t bin = now / (kBinPeriods * fabric_.probe_period()); bin > polled_bin_) {
      polled_bin_ = bin;
      bin_poll_time_ = now;
      counters_.PollProbeBytes();
      failover_.Poll();
      remote_sends_.Poll();
      fallback_.Poll(now);
      underlay_.Poll(state_, now);
    }
    return fabric_.start_time + load_.Poll(now);
  }

  // Not part of Poll, whose last call can follow a change of the topology that adds ToRs.
  void PollConfirmations() {
    const std::scoped_lock lock(mutex_);
    if (is_watching_wires_) counters_.PollConfirmations();
  }

  void PollBeforeStart(TimePoint time) {
    const std::scoped_lock lock(mutex_);
    const Duration now = time - fabric_.start_time;
    CheckTopology(GetRunTime(time));
    if (now >= Duration::zero() || control_time_ > Duration::zero() || !is_watching_wires_ ||
        !pending_faults_.empty()) {
      return;
    }
    const size_t fault_count = evidence_.faults.size();
    control_time_ = std::min(control_time_, now);
    ReadWireControls(now);
    control_time_ = now;
    if (evidence_.faults.size() > fault_count) UpdateFailovers(Duration::zero(), Duration::zero());
  }

  void BeginFault(const Fault& fault, TimePoint time) {
    const std::scoped_lock lock(mutex_);
    const Duration now = GetRunTime(time);
    pending_faults_.push_back({.fault = fault, .begin = now});
    if (IsStart(fault.action)) ++cursors_[fault.target].expected_start_count;
    // A repair is assumed from just before it is applied, and a failure from when it is in effect.
    if (IsRepair(fault)) ApplyFault(fault, now);
  }

  void EndFault(const Fault& fault, TimePoint time) {
    const std::scoped_lock lock(mutex_);
    const Duration now = GetRunTime(time);
    FaultRecord record{.fault = fault,
                       .begin = now,
                       .end = now,
                       .has_kept_state = fault.action == FaultAction::kRestart};
    const auto pending = std::ranges::find_if(pending_faults_, [&](const FaultRecord& candidate) {
      return candidate.fault.action == fault.action && candidate.fault.target == fault.target &&
             candidate.fault.peer == fault.peer;
    });
    if (pending != pending_faults_.end()) {
      record.begin = pending->begin;
      pending_faults_.erase(pending);
    }
    evidence_.faults.push_back(record);
    if (!IsRepair(fault)) ApplyFault(fault, now);
  }

  void RecordResume(SwitchId id, TimePoint earliest_time, TimePoint time) {
    const std::scoped_lock lock(mutex_);
    if (state_.GetStatus(id) != SwitchStatus::kPaused) return;
    RecordNoticedFault({.action = FaultAction::kResume, .target = id},
                       earliest_time - fabric_.start_time, time - fabric_.start_time);
    UpdateFailovers(GetRunTime(earliest_time), GetRunTime(time));
  }

  void RecordActivity(TimePoint time) {
    const std::scoped_lock lock(mutex_);
    counters_.RecordActivity(GetRunTime(time));
    underlay_.RecordActivity();
  }

  void RecordTopologyChange(TimePoint time) {
    const std::scoped_lock lock(mutex_);
    evidence_.topology_change_time = std::min(evidence_.topology_change_time, GetRunTime(time));
  }

  void StopWatchingWires(TimePoint time) {
    Poll(time);
    const std::scoped_lock lock(mutex_);
    if (!is_watching_wires_) return;
    counters_.PollProbeBytes();
    FinishWires(GetRunTime(time), GetRunTime(time));
  }

  void RecordSnapshot(SwitchSnapshot snapshot) {
    const auto get_key = [](const SwitchSnapshot& value) {
      return std::tie(value.neighbors, value.is_drained, value.min_hold_timeout,
                      value.max_hold_timeout);
    };
    const std::scoped_lock lock(mutex_);
    // Another thread can have read the controls since the caller read the clock.
    snapshot.time.end = std::max(snapshot.time.end, control_time_);
    std::vector<SwitchSnapshot>& snapshots = evidence_.switch_snapshots;
    const auto [entry, is_new] = snapshot_indexes_.try_emplace(snapshot.label);
    if (!is_new && get_key(snapshots[entry->second]) == get_key(snapshot)) return;
    entry->second = snapshots.size();
    snapshots.push_back(std::move(snapshot));
  }

  FabricEvidence Finish(TimePoint time, std::span<const FaultRecord> process_faults) {
    StopWatchingWires(time);
    const std::scoped_lock lock(mutex_);
    const Duration wire_end_time = std::exchange(evidence_.duration, GetRunTime(time));
    if (wire_end_time < evidence_.duration) delays_.AddUnplannedPauses(wire_end_time, evidence_);
    AddProcessFaults(process_faults);
    counters_.Finish(state_, evidence_);
    underlay_.Finish(evidence_);
    waits_.Finish(evidence_);
    return std::move(evidence_);
  }

 private:
  struct Cursors {
    uint64_t sample = 0;
    uint64_t event = 0;
    // Announced restarts whose kStarted events are still to come.
    int expected_start_count = 0;
  };

  [[nodiscard]] Duration GetRunTime(TimePoint time) const {
    return std::max(time - fabric_.start_time, Duration::zero());
  }

  [[nodiscard]] Duration GetPriorSilence(const Fault& fault) const {
    const std::optional<SharedState>& state = fabric_.states[fault.target];
    if (!state) return {};
    TimePoint last_time = state->service().last_time.Get();
    for (size_t port = 0;
         fault.is_link_fault() && port < fabric_.topology.switches[fault.target].links.size();
         ++port) {
      if (GetNeighbor(fabric_.topology, fault.target, port) != fault.peer) continue;
      last_time = state->GetWireCounters(port).last_echo_time.Get();
    }
    return std::max(fabric_.start_time - last_time, Duration::zero());
  }

  // Sends are judged until `read_time`. The delays and pauses that can exempt them count until
  // `now`.
  void FinishWires(Duration read_time, Duration now) {
    is_watching_wires_ = false;
    evidence_.duration = read_time;
    counters_.FinishWires(evidence_);
    evidence_.failovers = failover_.Finish(evidence_.duration);
    pauses_.Finish(evidence_);
    evidence_.duration = now;
    delays_.Finish(evidence_);
    remote_sends_.Finish(evidence_);
    silences_.Finish(evidence_);
    fallback_.Finish(evidence_);
    load_.Finish(evidence_);
    loops_.Finish(evidence_);
  }

  // The change can lie at any time since the last check, so no unread sample or port counter can be
  // interpreted. A link's controls move with it, and still show the faults since the last reading.
  void CheckTopology(Duration now) {
    if (!is_watching_wires_ || !has_topology_changed_()) return;
    fabric_.is_outdated = true;
    evidence_.topology_change_time = bin_poll_time_;
    now = std::max(now, control_time_);
    ReadWireControls(now);
    control_time_ = now;
    delays_.Poll(evidence_.faults);
    FinishWires(bin_poll_time_, now);
  }

  void UpdateFailovers(Duration earliest_time, Duration now) {
    CheckTopology(now);
    if (!is_watching_wires_) return;
    failover_.Update(state_, earliest_time, now);
    pauses_.Update(state_, earliest_time, now);
  }

  void ApplyFault(const Fault& fault, Duration now) {
    const bool is_local =
        fabric_.states[fault.target] && (!fault.is_link_fault() || fabric_.states[fault.peer]);
    delays_.HandleFault(state_, fault, now);
    state_.Apply(fault);
    UpdateFailovers(is_local ? now : now - kClockSkewBound, now);
  }

  // Logs a fault that the driver did not announce, which happened between `begin` and `end`.
  void RecordNoticedFault(Fault fault, Duration begin, Duration end) {
    fault.time = end;
    delays_.HandleFault(state_, fault, end);
    state_.Apply(fault);
    evidence_.faults.push_back({fault, begin, end});
  }

  // The wires' monitors have finished, so they have judged these faults as silences.
  void AddProcessFaults(std::span<const FaultRecord> process_faults) {
    for (const FaultRecord& record : process_faults) {
      const size_t fault_count = evidence_.faults.size();
      AddProcessFault(fabric_.topology, record, evidence_.faults);
      if (evidence_.faults.size() > fault_count && record.fault.action == FaultAction::kKill) {
        unannounced_deaths_.emplace(record.fault.target, record.end);
      }
    }
    state_ = FabricState(fabric_.topology);
    // By SwitchId: when the switch's previous record ended.
    std::vector<Duration> previous_ends(cursors_.size(), Duration::min());
    for (FaultRecord& record : evidence_.faults) {
      const SwitchId id = record.fault.target;
      // A death is noticed late, so it is dated by the switch's last batch.
      if (state_.GetStatus(id) != SwitchStatus::kDead &&
          unannounced_deaths_.contains({id, record.end})) {
        record.begin = std::min(
            record.begin, std::max(delays_.FindLastService(id, record.begin), previous_ends[id]));
      }
      if (!record.fault.is_link_fault()) previous_ends[id] = record.end;
      state_.Apply(record.fault);
      // A run with --start-at can wait long for its start.
      record.preceded_run |= record.end < Duration::zero();
      record.prior_silence = std::max(record.prior_silence, -record.begin);
      record.lead_time = std::max(-record.end, Duration::zero());
      for (Duration* time : {&record.fault.time, &record.begin, &record.end}) {
        *time = std::max(*time, Duration::zero());
      }
    }
  }

  // Returns nothing if `wire` has been removed, or if a pending fault can be changing its control.
  [[nodiscard]] std::optional<WireControl> FindControl(WireIndex wire) const {
    const auto has_end = [&](SwitchId id) {
      return std::ranges::count(fabric_.topology.links[wire / 2].switches, id) > 0;
    };
    for (const FaultRecord& record : pending_faults_) {
      const Fault& fault = record.fault;
      if (has_end(fault.target) && (!fault.is_link_fault() || has_end(fault.peer))) return {};
    }
    if (!fabric_.is_outdated) return fabric_.GetControl(wire);
    const SharedState& state = fabric_.GetSenderState(wire);
    const SwitchLabel neighbor = fabric_.labels.GetLabel(GetReceiver(fabric_.topology, wire));
    std::optional<WireControl> control;
    state.AccessPorts([&] {
      const std::optional<PortIndex> port = state.FindPort(neighbor);
      control = port ? std::optional(state.GetWireControl(*port)) : std::nullopt;
    });
    return control;
  }

  // Returns the earliest time at which the link of `wire` can have been cut: a cut end records no
  // arrival. The margin of one bin leaves the time of a regular poll unchanged.
  [[nodiscard]] Duration FindEarliestCutTime(WireIndex wire, Duration now) const {
    std::optional<Duration> arrival_time;
    for (const WireIndex end : {wire, WireIndex(wire ^ 1)}) {
      const std::optional<SharedState>& state = fabric_.states[GetSender(fabric_.topology, end)];
      if (!state) continue;
      const SwitchLabel neighbor = fabric_.labels.GetLabel(GetReceiver(fabric_.topology, end));
      std::optional<Duration> time;
      state->AccessPorts([&] {
        time.reset();
        const std::optional<PortIndex> port = state->FindPort(neighbor);
        if (!port || !state->GetWireControl(*port).is_incoming_cut.Get()) return;
        // The recorded time includes the link's delay.
        const Duration delay(state->GetWireControl(*port).delay_ns.Get());
        time = state->GetWireCounters(*port).last_arrival_time.Get() - fabric_.start_time -
               std::max(delay, state_.GetLink(end).delay);
      });
      if (time) arrival_time = std::min(*time, arrival_time.value_or(now));
    }
    if (!arrival_time) return control_time_;
    return std::max(control_time_, *arrival_time - kBinPeriods * fabric_.probe_period());
  }

  // Sorts the cuts from `first_index` on by `begin`, since the last one starts an outage. The other
  // faults keep their indexes.
  void SortCuts(size_t first_index) {
    auto records = std::span(evidence_.faults).subspan(first_index);
    const auto is_cut = [](const FaultRecord& record) {
      return record.fault.action == FaultAction::kCut;
    };
    std::vector<FaultRecord> cuts;
    std::ranges::copy_if(records, std::back_inserter(cuts), is_cut);
    std::ranges::stable_sort(cuts, {}, &FaultRecord::begin);
    auto next_cut = cuts.begin();
    for (FaultRecord& record : records) {
      if (is_cut(record)) record = *next_cut++;
    }
  }

  void ReadWireControls(Duration now) {
    const size_t fault_count = evidence_.faults.size();
    const Topology& topology = fabric_.topology;
    for (const WireIndex wire : fabric_.wires) {
      const std::optional<WireControl> found_control = FindControl(wire);
      if (!found_control) continue;
      const WireControl& control = *found_control;
      const bool is_link_drained = control.is_drained.Get();
      const bool is_drained = is_link_drained || fabric_.GetSenderState(wire).is_drained().Get();
      if (DrainChange& drain = drains_[wire];
          now >= Duration::zero() &&
          (is_drained != drain.is_drained || is_link_drained != drain.is_link_drained)) {
        drain = {now, wire, is_drained, is_link_drained};
        evidence_.drains.push_back(drain);
      }

      // Only one end of a link is read, since the two are not written at the same instant.
      const SwitchId receiver = GetReceiver(topology, wire);
      if (wire % 2 == 1 && fabric_.states[receiver]) continue;
      const auto record = [&](FaultAction action, double value) {
        const Duration begin =
            action == FaultAction::kCut ? FindEarliestCutTime(wire, now) : control_time_;
        RecordNoticedFault({{}, action, GetSender(topology, wire), receiver, value}, begin, now);
      };
      const LinkStatus& link = state_.GetLink(wire);
      const bool is_cut = control.is_outgoing_cut.Get() || control.is_incoming_cut.Get();
      const double rate_bps = control.rate_bps.Get();
      const double loss_fraction = control.loss_fraction.Get();
      const Duration delay(control.delay_ns.Get());
      if (is_cut != link.is_cut) record(is_cut ? FaultAction::kCut : FaultAction::kHeal, 0);
      // The new topology can have another rate and delay, which are no faults.
      const bool has_same_topology = !fabric_.is_outdated;
      if (has_same_topology && rate_bps != link.rate_bps) record(FaultAction::kSetRate, rate_bps);
      if (loss_fraction != link.loss_fraction) record(FaultAction::kSetLoss, loss_fraction);
      if (has_same_topology && delay != link.delay)
        record(FaultAction::kSetDelay, ToSeconds(delay));
    }
    SortCuts(fault_count);
  }

  void ReadRings(Duration now) {
    for (const SwitchId id : fabric_.switches) {
      const SharedState& state = *fabric_.states[id];
      Cursors& cursors = cursors_[id];
      // The samples are copied first, so that every event that preceded one is handled before it.
      samples_.clear();
      const uint64_t end = state.samples().ReadFrom(
          cursors.sample, [&](const HeaderSample& sample) { samples_.push_back(sample); });
      evidence_.sample_count += samples_.size();
      evidence_.missed_sample_count += end - std::exchange(cursors.sample, end) - samples_.size();
      cursors.event = state.counters().events.ReadFrom(
          cursors.event, [&](const Event& event) { HandleEvent(id, event, now); });
      // The process can also have been stopped during this poll.
      if (!samples_.empty() && samples_.back().time > checked_time_) {
        checked_time_ = samples_.back().time;
        CheckTopology(GetRunTime(checked_time_));
      }
      if (!is_watching_wires_) continue;
      for (const HeaderSample& sample : samples_) HandleSample(id, sample);
    }
  }

  void HandleEvent(SwitchId id, const Event& event, Duration now) {
    counters_.HandleEvent(id, event);
    if (is_watching_wires_) fallback_.HandleEvent(id, event);
    if (event.kind != EventKind::kStarted) return;
    if (cursors_[id].expected_start_count > 0) {
      --cursors_[id].expected_start_count;
      return;
    }
    const Duration time = event.time - fabric_.start_time;
    RecordNoticedFault({.action = FaultAction::kRestart, .target = id}, time, time);
    evidence_.faults.back().is_handover = StartKind(event.subject) == StartKind::kHandover;
    evidence_.faults.back().has_kept_state = true;
    if (!evidence_.faults.back().is_handover) unannounced_deaths_.emplace(id, time);
    UpdateFailovers(GetRunTime(event.time), now);
  }

  void HandleSample(SwitchId sender, const HeaderSample& sample) {
    const auto format_violation = [&] {
      return fmt::format("{} sent a header with {} visited switches or an unknown switch",
                         fabric_.topology.switches[sender].name, sample.visited_count);
    };
    if (!IsWellFormed(fabric_, sender, sample)) return evidence_.loops.Add(format_violation);
    loops_.HandleSample(sender, sample);
    if (HasUnknownSwitch(fabric_, sample)) {
      if (fabric_.switches.size() == fabric_.states.size()) {
        return evidence_.loops.Add(format_violation);
      }
      evidence_.unknown_switch_time =
          std::min(evidence_.unknown_switch_time, GetRunTime(sample.time));
      return;
    }
    const bool is_hashed = fallback_.HandleSample(sender, sample);
    load_.HandleSample(GetWire(fabric_.topology, sender, sample.port),
                       sample.time - fabric_.start_time,
                       {sample.visited[0], sample.destination_rack, is_hashed});
  }

  std::mutex mutex_;
  const std::function<bool()> has_topology_changed_;
  // Samples until then precede the last call of `has_topology_changed_`.
  TimePoint checked_time_;
  bool is_watching_wires_ = true;
  WatchedFabric fabric_;
  FabricState state_;
  std::vector<Cursors> cursors_;     // Indexed by SwitchId.
  std::vector<DrainChange> drains_;  // Indexed by WireIndex.
  // Begun and not yet ended.
  std::vector<FaultRecord> pending_faults_;
  // The switch and the `end` of each kill or restart that the driver did not announce.
  std::set<std::pair<SwitchId, Duration>> unannounced_deaths_;
  // Of each switch's latest entry in FabricEvidence::switch_snapshots.
  std::map<SwitchLabel, size_t> snapshot_indexes_;
  // When the wires' controls were last read.
  Duration control_time_{};
  int64_t polled_bin_ = 0;
  // When all monitors last read the wires.
  Duration bin_poll_time_{};
  std::vector<HeaderSample> samples_;
  FabricEvidence evidence_;

  CounterMonitor counters_;
  DelayMonitor delays_;
  FailoverMonitor failover_;
  PauseMonitor pauses_;
  RemoteSendMonitor remote_sends_;
  SilenceMonitor silences_;
  UnderlayMonitor underlay_;
  FallbackMonitor fallback_;
  LoadMonitor load_;
  WaitMonitor waits_;
  LoopMonitor loops_;
};

EvidenceCollector::EvidenceCollector(const Topology& topology,
                                     std::vector<std::optional<SharedState>> states,
                                     const CollectorOptions& options)
    : implementation_(std::make_unique<Implementation>(topology, std::move(states), options)) {}

EvidenceCollector::~EvidenceCollector() = default;

TimePoint EvidenceCollector::Poll(TimePoint now) {
  implementation_->PollConfirmations();
  return implementation_->Poll(now);
}

void EvidenceCollector::PollBeforeStart(TimePoint now) { implementation_->PollBeforeStart(now); }

void EvidenceCollector::BeginFault(const Fault& fault, TimePoint now) {
  implementation_->BeginFault(fault, now);
}

void EvidenceCollector::EndFault(const Fault& fault, TimePoint now) {
  implementation_->EndFault(fault, now);
}

void EvidenceCollector::RecordResume(SwitchId id, TimePoint earliest_time, TimePoint now) {
  implementation_->RecordResume(id, earliest_time, now);
}

void EvidenceCollector::RecordActivity(TimePoint now) { implementation_->RecordActivity(now); }

void EvidenceCollector::StopWatchingWires(TimePoint now) {
  implementation_->RecordTopologyChange(now);
  implementation_->StopWatchingWires(now);
}

void EvidenceCollector::RecordSwitch(SwitchLabel label, const SharedState& state, bool is_running,
                                     std::pair<Duration, Duration> hold_timeouts, Interval time) {
  implementation_->RecordSnapshot(
      {time, label, is_running ? ListUsableNeighbors(state) : std::vector<SwitchLabel>(),
       is_running && state.is_drained().Get(), hold_timeouts.first, hold_timeouts.second});
}

FabricEvidence EvidenceCollector::Finish(TimePoint now,
                                         std::span<const FaultRecord> process_faults) {
  return implementation_->Finish(now, process_faults);
}

}  // namespace suvi
