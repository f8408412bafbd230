#include "lab/check/evidence_collector.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <utility>

#include "lab/check/control_history.h"
#include "lab/check/counter_monitor.h"
#include "lab/check/delay_monitor.h"
#include "lab/check/failover_monitor.h"
#include "lab/check/fallback_monitor.h"
#include "lab/check/flow_sampler.h"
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

LinkStatus GetLinkStatus(const WireControl& control) {
  return {control.is_outgoing_cut.Get() || control.is_incoming_cut.Get(), control.rate_bps.Get(),
          control.loss_fraction.Get(), Duration(control.delay_ns.Get())};
}

}  // namespace

class EvidenceCollector::Implementation {
 public:
  Implementation(const Topology& topology, std::vector<std::optional<SharedState>> states,
                 const CollectorOptions& options)
      : read_changes_(options.read_changes),
        fabric_(MakeWatchedFabric(topology, std::move(states), options.start_time)),
        state_(MakeInitialState(topology, options.initial_faults)),
        cursors_(topology.switches.size()),
        controls_(fabric_, evidence_),
        counters_(fabric_, state_, options.attached_hosts),
        delays_(fabric_),
        failover_(fabric_),
        pauses_(fabric_),
        remote_sends_(fabric_),
        silences_(fabric_),
        underlay_(fabric_),
        fallback_(fabric_),
        load_(fabric_),
        classes_(fabric_),
        waits_(fabric_, classes_),
        loops_(fabric_, options.can_duplicate_datagrams) {
    if (options.samples_flows) flows_.emplace(fabric_);
    evidence_.switches = fabric_.switches;
    for (const SwitchId id : fabric_.switches) {
      cursors_[id].sample = fabric_.states[id]->samples().count();
      cursors_[id].event = fabric_.states[id]->counters().events.count();
    }
    for (const Fault& fault : options.initial_faults) evidence_.faults.push_back({fault});
    ReadInitialLinkFaults();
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
    const std::vector<Duration> effective_times = ListUnfinishedFaultsInEffect();
    ReadChanges(now);
    RecordUnfinishedFaults(effective_times);
    checked_time_ = time;
    ReadRings(now);
    waits_.Poll();
    classes_.PollLoad(now);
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

  void BeginFault(const Fault& fault, TimePoint time) {
    const std::scoped_lock lock(mutex_);
    const Duration now = GetRunTime(time);
    ReadChanges(now);
    if (fault.is_link_fault()) ForgetUnfinishedFaults(fault);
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
    ReadChanges(now);
    evidence_.faults.push_back(record);
    ControlChange change{.action = fault.action,
                         .target = fabric_.labels.GetLabel(fault.target),
                         .value = fault.value};
    if (fault.is_link_fault()) change.peer = fabric_.labels.GetLabel(fault.peer);
    controls_.Apply(change, {record.begin, record.end});
    if (!IsRepair(fault)) ApplyFault(fault, now);
  }

  void RecordResume(SwitchId id, TimePoint earliest_time, TimePoint time) {
    const std::scoped_lock lock(mutex_);
    if (state_.GetStatus(id) != SwitchStatus::kPaused) return;
    ReadChanges(GetRunTime(time));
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
    classes_.PollLinks();
    FinishWires(GetRunTime(time), GetRunTime(time));
  }

  void RecordSwitch(SwitchLabel label, const SharedState& state, bool is_running,
                    std::pair<Duration, Duration> hold_timeouts, Interval time) {
    const std::scoped_lock lock(mutex_);
    if (time.end > change_read_time_) ReadChanges(time.end);
    controls_.RecordSwitch(label, state, is_running, hold_timeouts, time);
  }

  FabricEvidence Finish(TimePoint time, std::span<const FaultRecord> process_faults) {
    StopWatchingWires(time);
    const std::scoped_lock lock(mutex_);
    const Duration wire_end_time = std::exchange(evidence_.duration, GetRunTime(time));
    if (wire_end_time < evidence_.duration) delays_.AddUnplannedPauses(wire_end_time, evidence_);
    RecordUnfinishedFaults(ListUnfinishedFaultsInEffect());
    for (const auto& [begin, fault] : effective_faults_) {
      evidence_.faults.push_back({fault, begin, begin});
    }
    std::ranges::stable_sort(evidence_.faults, {}, [](const FaultRecord& record) {
      return record.preceded_run ? Duration::min() : record.end;
    });
    AddProcessFaults(process_faults);
    counters_.Finish(state_, evidence_);
    underlay_.Finish(evidence_);
    waits_.Finish(evidence_);
    classes_.Finish(evidence_);
    if (flows_) evidence_.largest_flows = flows_->ListLargestFlows(kMaxSampledFlowCount);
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

  // A new topology makes every unread sample and port counter meaningless.
  void ReadChanges(Duration now) {
    const std::vector<ControlChange> changes = read_changes_();
    const bool stops_watching =
        is_watching_wires_ &&
        std::ranges::count(changes, ChangeKind::kTopologyStored, &ControlChange::kind) > 0;
    if (stops_watching) fabric_.is_outdated = true;
    for (const ControlChange& change : changes) HandleChange(change);
    controls_.Advance(now);
    change_read_time_ = now;
    if (!stops_watching) return;
    evidence_.topology_change_time = bin_poll_time_;
    delays_.Poll(evidence_.faults);
    FinishWires(bin_poll_time_, std::max(now, bin_poll_time_));
  }

  // Returns nothing unless `change` is a fault of a link that the run's topology has.
  [[nodiscard]] std::optional<Fault> FindLinkFault(const ControlChange& change) const {
    if (change.kind != ChangeKind::kFault || !change.peer) return std::nullopt;
    const std::optional<SwitchId> target = fabric_.labels.FindSwitch(change.target);
    const std::optional<SwitchId> peer = fabric_.labels.FindSwitch(*change.peer);
    if (!target || !peer || !FindLink(fabric_.topology, *target, *peer)) return std::nullopt;
    return Fault{change.end.value_or(change.begin) - fabric_.start_time, change.action, *target,
                 *peer, change.value};
  }

  // As for an announced fault, a repair counts from its first entry, and a failure from its second.
  void HandleChange(const ControlChange& change) {
    const Interval time{change.begin - fabric_.start_time,
                        change.end.value_or(change.begin) - fabric_.start_time};
    if (const std::optional<Fault> fault = FindLinkFault(change)) {
      ForgetUnfinishedFaults(*fault);
      if (change.end) {
        effective_faults_.erase(time.begin);
        evidence_.faults.push_back({*fault, time.begin, time.end});
      } else {
        unfinished_faults_.emplace(time.begin, *fault);
      }
      if (change.end || IsRepair(*fault)) {
        delays_.HandleFault(state_, *fault, time.end);
        state_.Apply(*fault);
        UpdateFailovers(std::max(time.begin, Duration::zero()) - Duration(1),
                        std::max(time.end, Duration::zero()));
      }
    }
    if (change.end) controls_.Apply(change, time);
  }

  // A command was killed or stopped between its two entries, so only the controls show whether its
  // fault has taken effect. Returns the keys of those that have.
  [[nodiscard]] std::vector<Duration> ListUnfinishedFaultsInEffect() const {
    std::vector<Duration> times;
    for (const auto& [time, fault] : unfinished_faults_) {
      const bool is_target_end = fabric_.states[fault.target].has_value();
      const std::optional<SharedState>& state =
          fabric_.states[is_target_end ? fault.target : fault.peer];
      const SwitchLabel neighbor =
          fabric_.labels.GetLabel(is_target_end ? fault.peer : fault.target);
      const std::optional<PortIndex> port = state ? state->FindPort(neighbor) : std::nullopt;
      if (!port) continue;
      WireControl control = state->GetWireControl(*port);
      const LinkStatus status = GetLinkStatus(control);
      ApplyLinkFault(fault, is_target_end, control);
      if (GetLinkStatus(control) == status) times.push_back(time);
    }
    return times;
  }

  // The log must have been read after the controls, since a later fault can have set them.
  void RecordUnfinishedFaults(std::span<const Duration> times) {
    for (const Duration time : times) effective_faults_.insert(unfinished_faults_.extract(time));
  }

  // From now on, the controls show `fault` instead of the earlier ones of its link and kind.
  void ForgetUnfinishedFaults(const Fault& fault) {
    std::erase_if(unfinished_faults_, [&](const auto& entry) {
      const Fault& earlier = entry.second;
      return earlier.action == fault.action &&
             std::minmax(earlier.target, earlier.peer) == std::minmax(fault.target, fault.peer);
    });
  }

  void UpdateFailovers(Duration earliest_time, Duration now) {
    if (!is_watching_wires_ || fabric_.is_outdated) return;
    update_time_ = std::max(update_time_, now);
    failover_.Update(state_, earliest_time, update_time_);
    pauses_.Update(state_, earliest_time, update_time_);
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

  void ReadInitialLinkFaults() {
    const Topology& topology = fabric_.topology;
    for (const WireIndex wire : fabric_.wires) {
      // Only one end of a link is read, since the two are not written at the same instant.
      const SwitchId receiver = GetReceiver(topology, wire);
      if (wire % 2 == 1 && fabric_.states[receiver]) continue;
      const auto record = [&](FaultAction action, double value) {
        RecordNoticedFault({{}, action, GetSender(topology, wire), receiver, value}, {}, {});
      };
      const LinkStatus configured = state_.GetLink(wire);
      const LinkStatus link = GetLinkStatus(fabric_.GetControl(wire));
      if (link.is_cut) record(FaultAction::kCut, 0);
      if (link.rate_bps != configured.rate_bps) record(FaultAction::kSetRate, link.rate_bps);
      if (link.loss_fraction != 0) record(FaultAction::kSetLoss, link.loss_fraction);
      if (link.delay != configured.delay) record(FaultAction::kSetDelay, ToSeconds(link.delay));
    }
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
        ReadChanges(GetRunTime(checked_time_));
      }
      for (const HeaderSample& sample : samples_) {
        if (flows_) flows_->HandleSample(sample);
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
    ReadChanges(now);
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
  const std::function<std::vector<ControlChange>()> read_changes_;
  // Samples until then precede the last call of `read_changes_`.
  TimePoint checked_time_;
  bool is_watching_wires_ = true;
  WatchedFabric fabric_;
  FabricState state_;
  // Indexed by SwitchId.
  std::vector<Cursors> cursors_;
  // Begun and not yet ended.
  std::vector<FaultRecord> pending_faults_;
  // The switch and the `end` of each kill or restart that the driver did not announce.
  std::set<std::pair<SwitchId, Duration>> unannounced_deaths_;
  // The logged link faults that lack their second entry, by their begin, until the controls
  // show them; and those that they have shown.
  std::map<Duration, Fault> unfinished_faults_;
  std::map<Duration, Fault> effective_faults_;
  Duration change_read_time_{};
  // Of the last UpdateFailovers.
  Duration update_time_{};
  int64_t polled_bin_ = 0;
  // When all monitors last read the wires.
  Duration bin_poll_time_{};
  std::vector<HeaderSample> samples_;
  FabricEvidence evidence_;

  ControlHistory controls_;
  CounterMonitor counters_;
  DelayMonitor delays_;
  FailoverMonitor failover_;
  PauseMonitor pauses_;
  RemoteSendMonitor remote_sends_;
  SilenceMonitor silences_;
  UnderlayMonitor underlay_;
  FallbackMonitor fallback_;
  LoadMonitor load_;
  ClassMonitor classes_;
  WaitMonitor waits_;
  std::optional<FlowSampler> flows_;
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
  implementation_->RecordSwitch(label, state, is_running, hold_timeouts, time);
}

FabricEvidence EvidenceCollector::Finish(TimePoint now,
                                         std::span<const FaultRecord> process_faults) {
  return implementation_->Finish(now, process_faults);
}

}  // namespace suvi
