#include "lab/campaign/scenario_run.h"

#include <algorithm>
#include <utility>

#include "lab/campaign/class_isolation_check.h"
#include "lab/campaign/crash_injector.h"
#include "lab/campaign/datagram_impairer.h"
#include "lab/campaign/final_accounts.h"
#include "lab/campaign/invariant_monitor.h"
#include "lab/campaign/lasting_faults.h"
#include "lab/campaign/loss_log.h"
#include "lab/campaign/move_check.h"
#include "lab/campaign/overload_check.h"
#include "lab/campaign/probe_fallback_check.h"
#include "lab/campaign/test_hosts.h"
#include "lab/campaign/topology_changes.h"
#include "lab/campaign/unaffected_flow_check.h"
#include "lab/campaign/violation.h"

namespace suvi {
namespace {

// A healed fabric that delivers nothing for this long, while it holds packets, is stuck. It covers
// the backoff of a retransmission timer after the longest scenario.
constexpr int kProgressTimeoutPeriods = 400;
constexpr int kConvergenceTimeoutPeriods = 200;
// Trips through the fabric until a packet whose first copy is discarded is confirmed: a timeout of
// two round trips, a request and its report, and a second copy and its report.
constexpr int kRetryTraversalCount = 8;

using PathTest = std::function<bool(const TestFlow&)>;
bool HasAnyPath(const TestFlow& /*flow*/) { return true; }

// Returns a bound on one trip through an idle `fabric`. No copy visits a switch twice, and each
// switch holds it for at most one gap of its duty cycle.
Duration GetTraversalBound(const SimulatedFabric& fabric, std::span<const DutyCycle> duty_cycles) {
  const Duration hop_time = GetLongestLinkDelay(fabric.topology()) + 2 * fabric.probe_period();
  Duration bound = hop_time * duty_cycles.size();
  for (const DutyCycle& cycle : duty_cycles) bound += cycle.period;
  return bound;
}

class ScenarioRun {
 public:
  explicit ScenarioRun(const Scenario& scenario)
      : scenario_(scenario),
        fabric_(scenario.topology, GetHealedModel(), scenario.seed),
        history_(fabric_, scenario),
        monitor_(fabric_,
                 [this](const SimulatedSwitch& process) {
                   history_.RecordBatch(process);
                   losses_.RecordLosses(process, fabric_.now());
                 }),
        impairer_(fabric_, scenario),
        hosts_(fabric_, scenario, ledger_) {}

  void Run() {
    if (scenario_.warm_up) {
      fabric_.RunFor(*scenario_.warm_up);
    } else {
      WaitUntilConverged();
    }
    if (scenario_.uptime_wrap > Duration::zero()) {
      PauseFabric(launch_time_ + scenario_.uptime_wrap - fabric_.now() -
                  choices_.DrawUniform(scenario_.duration));
    }
    RunFaults();
    WaitUntilDrained("after healing");
    WaitUntilConverged();
    // Routes can be complete before the last restart has been advertised everywhere.
    fabric_.RunFor(10 * fabric_.probe_period());
    CheckDelivery("on a healed fabric", HasAnyPath);
    if (scenario_.long_pause > Duration::zero()) CheckLongPause();
    if (choices_.DrawChance(0.4)) {
      CheckDetours();
    } else {
      RunSlowChecks(HasAnyPath, /*traversal_count=*/1);
    }
    history_.CheckSessions();
    losses_.CheckLosses(scenario_.topology, history_, ledger_);
    CheckCounters(fabric_, scenario_, ledger_);
    if (scenario_.has_topology_changes) CheckTopologyChanges();
  }

  [[nodiscard]] const PacketLedger& ledger() const { return ledger_; }
  [[nodiscard]] double GetElapsedSeconds() const { return ToSeconds(fabric_.now() - start_time_); }
  [[nodiscard]] std::string FormatSwitches() const;

 private:
  [[nodiscard]] MachineModel GetHealedModel() const {
    MachineModel model = scenario_.model;
    model.loss_probability = model.duplication_probability = model.delay_probability = 0;
    model.stall_probability = 0;
    model.socket_buffer_bytes.reset();
    model.duty_cycles.clear();
    model.underlay_delay.reset();
    return model;
  }

  void RunFaults() {
    start_time_ = fabric_.now();
    fabric_.model() = scenario_.model;
    history_.SetTimeZero(start_time_);
    impairer_.Start();
    hosts_.StartTraffic();
    auto handover = scenario_.handovers.begin();
    const auto run_until = [&](Duration time) {
      for (; handover != scenario_.handovers.end() && handover->time <= time; ++handover) {
        fabric_.RunUntil(start_time_ + handover->time);
        fabric_.HandOver(handover->target, handover->is_committed);
      }
      fabric_.RunUntil(start_time_ + time);
    };
    for (const Fault& fault : scenario_.faults) {
      run_until(fault.time);
      crashes_.ApplyFault(fault);
      losses_.RecordLosses(fabric_.switches()[fault.target], fabric_.now());
    }
    run_until(scenario_.duration);
    fabric_.model() = GetHealedModel();
    impairer_.Heal();
    fabric_.RunFor(GetLongestLateness(scenario_.model));
  }

  // Pauses all switches for about `duration`, each at a slightly different time.
  void PauseFabric(Duration duration) {
    const TimePoint end_time = fabric_.now() + duration;
    const Duration spread = fabric_.probe_period() * choices_.Pick({1, 10}) / 10;
    for (const FaultAction action : {FaultAction::kPause, FaultAction::kResume}) {
      if (action == FaultAction::kResume) fabric_.RunUntil(end_time);
      for (const SimulatedSwitch& process : fabric_.switches()) {
        fabric_.ApplyFault({.action = action, .target = process.config().id});
        fabric_.RunFor(choices_.DrawUniform(spread));
      }
    }
  }

  void WaitUntilConverged() {
    if (!fabric_.WaitUntil([this] { return fabric_.FindUnconvergedSwitch() == nullptr; },
                           kConvergenceTimeoutPeriods * fabric_.probe_period())) {
      throw Violation("no convergence: " + fabric_.FindUnconvergedSwitch()->config().name);
    }
  }

  [[nodiscard]] std::pair<RackId, RackId> GetRacks(const TestFlow& flow) const {
    return {GetHostLocation(scenario_.topology, flow.source).rack,
            GetHostLocation(scenario_.topology, flow.destination).rack};
  }

  [[nodiscard]] bool HasDegradedLink() const {
    return std::ranges::any_of(fabric_.switches(), [](const SimulatedSwitch& process) {
      return process.state() == ProcessState::kRunning &&
             std::ranges::any_of(process.core().Inspect().neighbors, &NeighborView::is_degraded);
    });
  }

  [[nodiscard]] uint64_t CountReleasedPackets() const {
    uint64_t count = 0;
    for (const SimulatedSwitch& process : fabric_.switches()) {
      const SwitchCounters& counters = process.shared_state().counters();
      count += counters.accepted.Get() - counters.GetInCustody() + counters.refused.GetTotal();
    }
    return count;
  }

  void WaitUntilDrained(std::string_view phase) {
    const auto is_drained = [this] { return hosts_.IsIdle() && fabric_.IsIdle(); };
    Duration timeout = kProgressTimeoutPeriods * fabric_.probe_period();
    if (!fabric_.model().duty_cycles.empty()) {
      timeout = std::max(
          timeout, kRetryTraversalCount * GetTraversalBound(fabric_, fabric_.model().duty_cycles));
    }
    for (uint64_t count = CountReleasedPackets(); !fabric_.WaitUntil(is_drained, timeout);) {
      const uint64_t previous_count = std::exchange(count, CountReleasedPackets());
      Require(count != previous_count, "no progress in {} probe periods {}",
              timeout / fabric_.probe_period(), phase);
    }
  }

  // Packets that are sent now must arrive if a path exists, even on a channel that has been idle
  // since its destination restarted, reconnected or timed out.
  void CheckDelivery(
      std::string_view phase, const PathTest& has_path,
      const std::function<void()>& disturb = [] {}) {
    const size_t first_id = ledger_.entries().size();
    for (size_t flow = 0; flow < ledger_.flows().size(); ++flow) {
      if (!has_path(ledger_.flows()[flow])) continue;
      hosts_.SendPackets(flow, scenario_.traffic.flows_per_host > 3 ? 1 : 3);
    }
    disturb();
    WaitUntilDrained(phase);

    for (size_t id = first_id; id < ledger_.entries().size(); ++id) {
      if (ledger_.entries()[id].state == PacketState::kReceived) continue;
      throw Violation(fmt::format("lost {}: {}", phase, ledger_.DescribePacket(id)));
    }
  }

  void CheckLongPause() {
    CheckDelivery("across a long pause", HasAnyPath, [this] {
      fabric_.RunFor(choices_.DrawUniform(3 * fabric_.probe_period()));
      PauseFabric(scenario_.long_pause);
    });
    WaitUntilConverged();
  }

  [[nodiscard]] Duration GetLonePacketBound(const TestFlow& flow) {
    const std::vector<DutyCycle>& cycles = fabric_.model().duty_cycles;
    const auto [source, destination] = GetRacks(flow);
    // A ToR learns of a frame when it reads it, and only then starts the frame's time on the host
    // links. Within a rack, it can therefore deliver the frame only in its next run.
    if (source == destination) return 2 * GetTraversalBound(fabric_, {&cycles[source], 1});
    // When a hop first falls silent, the failover promise has its traffic wait for news of a
    // detour.
    const Duration news_time = 2 * fabric_.switches()[source].config().round_trip;
    return GetTraversalBound(fabric_, cycles) +
           std::max(news_time, kDeadIntervalPeriods * fabric_.probe_period());
  }

  // Whether each path between two racks has a switch whose gaps last for the dead interval.
  [[nodiscard]] bool IsEveryPathSilent(const TestFlow& flow) {
    const auto is_responsive = [&](SwitchId id, PortIndex /*port*/ = 0) {
      const DutyCycle& cycle = fabric_.model().duty_cycles[id];
      return cycle.period - cycle.run_time < kDeadIntervalPeriods * fabric_.probe_period();
    };
    const auto [source, destination] = GetRacks(flow);
    return source != destination &&
           !(is_responsive(destination) &&
             ComputeDistances(fabric_.topology(), source, is_responsive)[destination]);
  }

  // While a path exists whose switches all run now and then, nothing is lost, and a lone packet is
  // late by no more than their gaps explain for `traversal_count` trips.
  void CheckSlowMachines(const PathTest& has_path, int traversal_count) {
    std::vector<DutyCycle> cycles = GenerateDutyCycles(choices_, fabric_.switches().size());
    for (DutyCycle& cycle : cycles) {
      // A longer silence may end a session.
      if (2 * cycle.period > fabric_.topology().settings.hold_timeout) cycle = {};
    }
    fabric_.model().duty_cycles = cycles;
    for (int round = 0; round < 2; ++round) {
      fabric_.RunFor(
          choices_.DrawUniform(GetLongestLateness(fabric_.model()) + 10 * fabric_.probe_period()));
      const uint32_t flow = choices_.DrawBelow(ledger_.flows().size());
      if (!has_path(ledger_.flows()[flow])) continue;
      // A rack that has fallen silent may be dead, so a request and its answer precede the packet.
      const int request_traversal_count = IsEveryPathSilent(ledger_.flows()[flow]) ? 2 : 0;
      const Duration bound =
          (traversal_count + request_traversal_count) * GetLonePacketBound(ledger_.flows()[flow]);
      const size_t id = ledger_.entries().size();
      // A link learns of its size limit only by losing a large packet, which is no delay by a gap.
      const bool has_size_limit = scenario_.impairments.max_datagram_size != SIZE_MAX;
      hosts_.SendPackets(flow, 1, has_size_limit ? TestPacket::kMinSize : UINT16_MAX);
      const auto is_received = [&] {
        return id < ledger_.entries().size() &&
               ledger_.entries()[id].state == PacketState::kReceived;
      };
      Require(fabric_.WaitUntil(is_received, bound),
              "late: a lone packet of flow {} took over {} periods on slow machines {}", flow,
              bound / fabric_.probe_period(), FormatDutyCycles(fabric_.topology(), cycles));
      WaitUntilDrained("after a lone packet on slow machines");
    }
    if (choices_.DrawChance(0.5)) CheckDelivery("on slow machines", has_path);
    fabric_.model().duty_cycles.clear();
  }

  void RunSlowChecks(const PathTest& has_path, int traversal_count) {
    const int check_count = scenario_.slow_check_count.value_or(choices_.DrawChance(0.2) ? 1 : 0);
    for (int index = 0; index < check_count; ++index) CheckSlowMachines(has_path, traversal_count);
  }

  void CheckDetours() {
    // In half the seeds, the faults begin while the underlay can still hold datagrams.
    const MachineModel& model = scenario_.model;
    const bool has_late_datagrams = model.delay_probability + model.duplication_probability > 0;
    const TimePoint last_arrival_time =
        start_time_ + scenario_.duration + model.max_delay + GetLongestLateness(model);
    if (has_late_datagrams && choices_.DrawChance(0.5)) {
      fabric_.RunUntil(last_arrival_time);
      WaitUntilConverged();
    }
    LastingFaults faults(fabric_, choices_);
    fabric_.RunFor(faults.GetConvergenceBound());
    faults.CheckFailover();
    // A link that the earlier faults have left degraded may rightly be avoided by a longer path.
    if (HasDegradedLink()) {
      Require(fabric_.WaitUntil([this] { return !HasDegradedLink(); },
                                kConvergenceTimeoutPeriods * fabric_.probe_period()),
              "a link stays degraded without a fault");
      fabric_.RunFor(faults.GetConvergenceBound());
    }
    faults.CheckRoutes();
    const auto has_path = [&](const TestFlow& flow) {
      const auto [source, destination] = GetRacks(flow);
      return faults.HasPath(source, destination);
    };
    CheckDelivery("with lasting faults", has_path);
    // A cut link looks like a slow one until it has been silent for far longer, and may take a
    // copy.
    RunSlowChecks(has_path, kRetryTraversalCount);
    faults.Heal();
    WaitUntilConverged();
  }

  void CheckTopologyChanges() {
    TopologyChanges& changes = topology_changes_.emplace(fabric_, ledger_, choices_);
    // With a short hold_timeout, the underlay's faults could silence a link for longer.
    if (!changes.CanTimeOut() && choices_.DrawChance(0.5)) fabric_.model() = scenario_.model;
    const Duration max_interval = choices_.Pick({1, 5, 50}) * fabric_.probe_period();
    changes.Run([&] {
      // The next change comes while the last burst is on its way.
      for (const Duration interval : {max_interval, fabric_.probe_period()}) {
        for (int count = 0; count < 3; ++count) {
          const uint32_t flow = choices_.DrawBelow(ledger_.flows().size());
          hosts_.SendPackets(flow, choices_.DrawBetween(1, 10));
        }
        fabric_.RunFor(choices_.DrawUniform(interval));
      }
    });
    fabric_.model() = GetHealedModel();
    fabric_.RunFor(GetLongestLateness(scenario_.model));
    WaitUntilConverged();
    fabric_.RunFor(10 * fabric_.probe_period());
    // An egress ToR holds the copies of a removed channel until its next packet or hold_timeout, so
    // the fabric need not be idle before this.
    CheckDelivery("after changes of topology", HasAnyPath);
    changes.CheckLosses();
  }

  const Scenario& scenario_;
  SimulatedFabric fabric_;
  OutageHistory history_;
  LossLog losses_{scenario_.topology.addresses.rack_count()};
  InvariantMonitor monitor_;
  DatagramImpairer impairer_;
  PacketLedger ledger_;
  TestHosts hosts_;
  Choices choices_{MixBits(scenario_.seed)};
  CrashInjector crashes_{fabric_, ~MixBits(scenario_.seed)};
  std::optional<TopologyChanges> topology_changes_;
  const TimePoint launch_time_ = fabric_.now();
  TimePoint start_time_ = fabric_.now();
};

template <typename Reason>
std::string FormatReasons(std::string_view label, const ReasonCounters<Reason>& reasons) {
  std::string text;
  for (size_t index = 0; index < reasons.counters.size(); ++index) {
    const uint64_t count = reasons.counters[index].Get();
    if (count > 0) text += fmt::format(", {}.{} {}", label, kEnumNames<Reason>[index], count);
  }
  return text;
}

std::string ScenarioRun::FormatSwitches() const {
  std::string text = crashes_.log() + (topology_changes_ ? topology_changes_->log() : "");
  for (const SimulatedSwitch& process : fabric_.switches()) {
    const SwitchCounters& counters = process.shared_state().counters();
    text += fmt::format("{}: accepted {}, confirmed {}, delivered {}, retransmitted {}{}{}{}{}\n",
                        process.config().name, counters.accepted.Get(), counters.confirmed.Get(),
                        counters.delivered.Get(), counters.retransmitted.Get(),
                        FormatReasons("dropped", counters.dropped),
                        FormatReasons("unconfirmed", counters.unconfirmed),
                        FormatReasons("discarded", counters.discarded),
                        FormatReasons("ignored", counters.ignored_datagrams));
    counters.events.ReadFrom(0, [&](const Event& event) {
      const Duration time = event.time - process.clock_offset() - start_time_;
      // Earlier processes had other clock offsets.
      if (time < Duration::zero() || time > fabric_.now() - start_time_) return;
      text +=
          fmt::format("  {:.6f} s: {} {}\n", ToSeconds(time), GetName(event.kind), event.subject);
    });
    if (process.state() == ProcessState::kDead) continue;
    for (const ChannelView& channel : process.core().Inspect().channels) {
      text += fmt::format("  channel to host {}: {} queued, {} unresolved, window {:.0f} bytes\n",
                          channel.destination, channel.queued_packets, channel.unresolved_packets,
                          channel.window_bytes);
    }
  }
  return text + losses_.FormatEvents(scenario_.topology, start_time_) +
         ledger_.FormatMissingPackets(start_time_) + monitor_.FormatRecentCopies(start_time_);
}

}  // namespace

ScenarioResult RunScenario(const Scenario& scenario, bool with_details) {
  if (scenario.has_moves) return RunMoves(scenario);
  ScenarioRun run(scenario);
  ScenarioResult result;
  std::string overload_details;
  try {
    run.Run();
    CheckUnaffectedFlows(scenario);
    CheckClassIsolation(scenario);
    CheckProbeFallback(scenario);
    if (scenario.has_overload_check) {
      const OverloadResult overload = MeasureOverload(GenerateOverloadScenario(scenario.seed));
      overload_details = fmt::format("best: {}\noverloaded: {}\n", FormatLoadResult(overload.best),
                                     FormatLoadResult(overload.overloaded));
      CheckOverload(overload);
    }
  } catch (const Violation& violation) {
    result.violation = fmt::format("{} (at {:.6f} s)", violation.what(), run.GetElapsedSeconds());
  }
  const std::vector<LedgerEntry>& entries = run.ledger().entries();
  result.sent_count = entries.size();
  result.received_count = std::count_if(entries.begin(), entries.end(), [](const auto& entry) {
    return entry.state == PacketState::kReceived;
  });
  if (with_details) result.details = run.FormatSwitches() + overload_details;
  return result;
}

}  // namespace suvi
