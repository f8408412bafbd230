#include "lab/campaign/stale_state.h"

#include <algorithm>

namespace suvi {
namespace {

// Appends faults and packets for one pair of hosts to a scenario, at a time that only advances.
class SequenceBuilder {
 public:
  SequenceBuilder(Choices& choices, Scenario& scenario)
      : choices_(choices), scenario_(scenario), topology_(scenario.topology) {
    const size_t rack_count = topology_.addresses.rack_count();
    ingress_ = choices.DrawBelow(rack_count);
    egress_ =
        rack_count == 1 ? 0 : (ingress_ + choices.DrawBetween(1, rack_count - 1)) % rack_count;
    source_ = DrawHost(ingress_);
    destination_ = DrawHost(egress_);
  }

  [[nodiscard]] Duration time() const { return time_; }

  void AddSequence() {
    AddPackets(source_, destination_);
    AdvanceTime(5, 20);
    (this->*choices_.Pick({&SequenceBuilder::AddSequenceGap, &SequenceBuilder::AddHiddenRestart,
                           &SequenceBuilder::AddHostReturn, &SequenceBuilder::AddRackReturn}))();
    AdvanceTime(10, 30);
  }

 private:
  HostIndex DrawHost(RackId rack) {
    const AddressPlan& addresses = topology_.addresses;
    return addresses.GetHostIndex(
        {rack, static_cast<HostPortIndex>(choices_.DrawBelow(addresses.GetHostCount(rack)))});
  }

  Duration DrawDuration(double min_periods, double max_periods) {
    return FromSeconds(choices_.DrawLogUniform(min_periods, max_periods) *
                       ToSeconds(topology_.settings.probe_period.value()));
  }

  void AdvanceTime(double min_periods, double max_periods) {
    time_ += DrawDuration(min_periods, max_periods);
  }

  void AddFault(FaultAction action, SwitchId target) {
    scenario_.faults.push_back({time_, action, target});
  }

  void AddFaults(std::span<const Fault> faults) {
    for (const Fault& fault : faults) scenario_.faults.emplace_back(fault).time = time_;
  }

  void AddPackets(HostIndex source, HostIndex destination, Duration duration = {}) {
    scenario_.packet_series.push_back(
        {source, destination, time_, duration, choices_.Pick<uint32_t>({1, 3, 20})});
    scenario_.duration = std::max(scenario_.duration, time_ + duration);
  }

  // Pauses the ToR `rack`, or cuts its links, or pauses or kills its neighbors. Returns the faults
  // that undo that.
  std::vector<Fault> IsolateRack(RackId rack) {
    if (choices_.DrawChance(0.3)) {
      AddFault(FaultAction::kPause, rack);
      return {{.action = FaultAction::kResume, .target = rack}};
    }
    const auto [action, repair] = choices_.Pick<std::pair<FaultAction, FaultAction>>(
        {{FaultAction::kPause, FaultAction::kResume},
         {FaultAction::kKill, FaultAction::kRestart},
         {FaultAction::kCut, FaultAction::kHeal}});
    std::vector<Fault> faults;
    for (size_t port = 0; port < topology_.switches[rack].links.size(); ++port) {
      Fault fault{.action = action, .target = GetNeighbor(topology_, rack, port)};
      if (fault.is_link_fault()) fault.peer = rack;
      faults.push_back(fault);
    }
    AddFaults(faults);
    for (Fault& fault : faults) fault.action = repair;
    return faults;
  }

  // Kills the egress ToR, often with its neighbors. Returns the faults that start them.
  std::vector<Fault> KillEgressMachine(FaultAction start) {
    std::vector<Fault> faults = {{.action = FaultAction::kKill, .target = egress_}};
    const double probability = choices_.Pick({0.0, 0.5, 1.0});
    for (size_t port = 0; port < topology_.switches[egress_].links.size(); ++port) {
      const SwitchId neighbor = GetNeighbor(topology_, egress_, port);
      if (neighbor == ingress_ || !choices_.DrawChance(probability)) continue;
      faults.push_back({.action = FaultAction::kKill, .target = neighbor});
    }
    AddFaults(faults);
    for (Fault& fault : faults) fault.action = start;
    return faults;
  }

  // Sends packets to the failed destination, and waits until they can have been given up.
  void AddExpiry() {
    AddPackets(source_, destination_, DrawDuration(1, 10));
    time_ += topology_.settings.hold_timeout;
    AdvanceTime(15, 80);
  }

  void AddIngressPause() {
    AdvanceTime(0.001, 3);
    AddFault(FaultAction::kPause, ingress_);
    time_ += choices_.DrawUniform(topology_.settings.hold_timeout);
    AddFault(FaultAction::kResume, ingress_);
  }

  // Each restart of the ingress ToR skips sequences of its idle channel. The next packet waits at
  // a blocked port during a handover, and the egress ToR restarts again before it is confirmed.
  void AddSequenceGap() {
    for (uint32_t count = choices_.DrawBetween(1, 24); count > 0; --count) {
      AddFault(FaultAction::kRestart, ingress_);
      AddPackets(source_, source_);
      AdvanceTime(1, 4);
    }
    const Duration outage_begin = time_;
    for (uint32_t count = choices_.DrawBetween(1, 3); count > 0; --count) {
      scenario_.packet_series.push_back({destination_, destination_, time_});
    }
    AdvanceTime(5, 15);
    AddPackets(source_, destination_);
    AdvanceTime(3, 15);
    scenario_.handovers.push_back({time_, egress_});
    const std::vector<Fault> repairs = IsolateRack(ingress_);
    AdvanceTime(0.1, 3);
    scenario_.outages.push_back({destination_, outage_begin, time_});
    AdvanceTime(0.5, 5);
    AddFault(FaultAction::kRestart, egress_);
    AddFaults(repairs);
  }

  // The egress ToR is dead for long and starts empty, often while the ingress ToR is isolated.
  void AddHiddenRestart() {
    AddPackets(source_, destination_, DrawDuration(1, 5));
    AdvanceTime(0.5, 5);
    std::vector<Fault> first_repairs;
    if (choices_.DrawChance(0.7)) first_repairs = IsolateRack(ingress_);
    AdvanceTime(1, 60);
    std::vector<Fault> last_repairs = KillEgressMachine(FaultAction::kWipe);
    if (choices_.DrawChance(0.5)) std::swap(first_repairs, last_repairs);
    AdvanceTime(55, 100);
    for (const std::vector<Fault>& repairs : {first_repairs, last_repairs}) {
      AdvanceTime(0.1, 40);
      AddFaults(repairs);
      const HostIndex host = DrawHost(egress_);
      AddPackets(source_, host, DrawDuration(3, 30));
    }
  }

  // A host returns after it was given up. Before the ingress ToR learns that, it pauses, or the
  // egress ToR starts empty and the host connects late.
  void AddHostReturn() {
    const Duration outage_begin = time_;
    AddExpiry();
    scenario_.outages.push_back({destination_, outage_begin, time_, choices_.DrawChance(0.7)});
    AdvanceTime(0.1, 80);
    if (choices_.DrawChance(0.5)) {
      AddPackets(source_, destination_, DrawDuration(0.1, 10));
      return AddIngressPause();
    }
    const Duration wipe_time = time_;
    AddFault(FaultAction::kWipe, egress_);
    AdvanceTime(3, 30);
    AddPackets(source_, destination_, DrawDuration(0.1, 10));
    AdvanceTime(3, 10);
    scenario_.outages.push_back({destination_, wipe_time, time_, /*is_disconnected=*/true});
  }

  // A rack returns after it was given up, often as the ingress ToR pauses.
  void AddRackReturn() {
    const std::vector<Fault> repairs =
        choices_.DrawChance(0.5) ? IsolateRack(egress_) : KillEgressMachine(FaultAction::kRestart);
    AddExpiry();
    AddFaults(repairs);
    AddPackets(source_, destination_, DrawDuration(1, 150));
    if (choices_.DrawChance(0.5)) AddIngressPause();
  }

  Choices& choices_;
  Scenario& scenario_;
  const Topology& topology_;
  RackId ingress_ = 0;
  RackId egress_ = 0;
  HostIndex source_ = 0;
  HostIndex destination_ = 0;
  Duration time_{};
};

}  // namespace

void AddStaleStateFaults(Choices& choices, Scenario& scenario) {
  Settings& settings = scenario.topology.settings;
  settings.hold_timeout = settings.probe_period.value() * choices.Pick({40, 100, 300});
  if (choices.DrawChance(0.7)) {
    scenario.faults.clear();
    scenario.outages.clear();
  }
  // Other packets would keep the ToRs' knowledge current.
  if (choices.DrawChance(0.6)) scenario.traffic.packet_count = 0;
  SequenceBuilder builder(choices, scenario);
  for (uint32_t count = choices.DrawBetween(1, 3); count > 0; --count) builder.AddSequence();
  scenario.duration = std::max(scenario.duration, builder.time());
  std::ranges::stable_sort(scenario.faults, {}, &Fault::time);
}

}  // namespace suvi
