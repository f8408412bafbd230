#include "lab/campaign/scenario_run.h"

#include <algorithm>
#include <utility>

#include "lab/campaign/final_accounts.h"
#include "lab/campaign/invariant_monitor.h"
#include "lab/campaign/lasting_faults.h"
#include "lab/campaign/test_hosts.h"
#include "lab/campaign/violation.h"

namespace suvi {
namespace {

// A healed fabric that delivers nothing for this long, while it holds packets, is stuck. It covers
// the backoff of a retransmission timer after the longest scenario.
constexpr int kProgressTimeoutPeriods = 400;
constexpr int kConvergenceTimeoutPeriods = 200;

class ScenarioRun {
 public:
  explicit ScenarioRun(const Scenario& scenario)
      : scenario_(scenario),
        fabric_(scenario.topology, GetHealedModel(), scenario.seed),
        monitor_(fabric_),
        hosts_(fabric_, scenario, ledger_) {}

  void Run() {
    if (scenario_.warm_up) {
      fabric_.RunFor(*scenario_.warm_up);
    } else {
      WaitUntilConverged();
    }
    RunFaults();
    WaitUntilDrained("after healing");
    WaitUntilConverged();
    // Routes can be complete before the last restart has been advertised everywhere.
    fabric_.RunFor(10 * fabric_.probe_period());
    CheckDelivery("on a healed fabric", [](const TestFlow&) { return true; });
    CheckDetours();
    CheckLosses(fabric_, scenario_, start_time_, ledger_);
    CheckCounters(fabric_, scenario_, ledger_);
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
    return model;
  }

  void RunFaults() {
    start_time_ = fabric_.now();
    fabric_.model() = scenario_.model;
    hosts_.StartTraffic();
    for (const Fault& fault : scenario_.faults) {
      fabric_.RunUntil(start_time_ + fault.time);
      fabric_.ApplyFault(fault);
    }
    fabric_.RunUntil(start_time_ + scenario_.duration);
    fabric_.model() = GetHealedModel();
    // A stall that began under the scenario's model may outlast it.
    if (scenario_.model.stall_probability > 0) fabric_.RunFor(scenario_.model.max_stall);
  }

  void WaitUntilConverged() {
    if (!fabric_.WaitUntil([this] { return fabric_.FindUnconvergedSwitch() == nullptr; },
                           kConvergenceTimeoutPeriods * fabric_.probe_period())) {
      throw Violation("no convergence: " + fabric_.FindUnconvergedSwitch()->config().name);
    }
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
    for (uint64_t count = CountReleasedPackets();
         !fabric_.WaitUntil(is_drained, kProgressTimeoutPeriods * fabric_.probe_period());) {
      const uint64_t previous_count = std::exchange(count, CountReleasedPackets());
      Require(count != previous_count, "no progress in {} probe periods {}",
              kProgressTimeoutPeriods, phase);
    }
  }

  // Packets that are sent now must arrive if a path exists, even on a channel that has been idle
  // since its destination restarted, reconnected or timed out.
  void CheckDelivery(std::string_view phase, const std::function<bool(const TestFlow&)>& has_path) {
    const size_t first_id = ledger_.entries().size();
    for (size_t flow = 0; flow < ledger_.flows().size(); ++flow) {
      if (!has_path(ledger_.flows()[flow])) continue;
      hosts_.SendPackets(flow, scenario_.traffic.flows_per_host > 3 ? 1 : 3);
    }
    WaitUntilDrained(phase);

    for (size_t id = first_id; id < ledger_.entries().size(); ++id) {
      if (ledger_.entries()[id].state == PacketState::kReceived) continue;
      throw Violation(fmt::format("lost {}: {}", phase, ledger_.DescribePacket(id)));
    }
  }

  void CheckDetours() {
    Choices choices(MixBits(scenario_.seed));
    if (!choices.DrawChance(0.4)) return;
    // A datagram that the underlay still holds can extend a dead session, or restart a live one, so
    // the deadline counts from the last of them. In half the seeds the faults begin before it.
    const MachineModel& model = scenario_.model;
    const bool has_late_datagrams = model.delay_probability + model.duplication_probability > 0;
    const TimePoint last_arrival_time = start_time_ + scenario_.duration + model.max_delay;
    if (has_late_datagrams && choices.DrawChance(0.5)) {
      fabric_.RunUntil(last_arrival_time);
      WaitUntilConverged();
    }
    LastingFaults faults(fabric_, choices);
    if (has_late_datagrams) fabric_.RunUntil(last_arrival_time);
    fabric_.RunFor(faults.GetConvergenceBound());
    // A link that the earlier faults have left degraded may rightly be avoided by a longer path.
    if (HasDegradedLink()) {
      Require(fabric_.WaitUntil([this] { return !HasDegradedLink(); },
                                kConvergenceTimeoutPeriods * fabric_.probe_period()),
              "a link stays degraded without a fault");
      fabric_.RunFor(faults.GetConvergenceBound());
    }
    faults.CheckRoutes();
    CheckDelivery("with lasting faults", [&](const TestFlow& flow) {
      return faults.HasPath(GetHostLocation(scenario_.topology, flow.source).rack,
                            GetHostLocation(scenario_.topology, flow.destination).rack);
    });
    faults.Heal();
    WaitUntilConverged();
  }

  const Scenario& scenario_;
  SimulatedFabric fabric_;
  InvariantMonitor monitor_;
  PacketLedger ledger_;
  TestHosts hosts_;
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
  std::string text;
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
  return text;
}

}  // namespace

ScenarioResult RunScenario(const Scenario& scenario, bool with_details) {
  ScenarioRun run(scenario);
  ScenarioResult result;
  try {
    run.Run();
  } catch (const Violation& violation) {
    result.violation = fmt::format("{} (at {:.6f} s)", violation.what(), run.GetElapsedSeconds());
  }
  const std::vector<LedgerEntry>& entries = run.ledger().entries();
  result.sent_count = entries.size();
  result.received_count = std::count_if(entries.begin(), entries.end(), [](const auto& entry) {
    return entry.state == PacketState::kReceived;
  });
  if (with_details) result.details = run.FormatSwitches();
  return result;
}

}  // namespace suvi
