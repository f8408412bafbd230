#include "lab/sim/simulated_fabric.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

// Not zero, which a switch may use for "never happened".
constexpr TimePoint kStartTime{std::chrono::seconds(1000)};
// Handshakes, 15 hops of probes and the restart fallback together take under 100 periods.
constexpr int kConvergenceTimeoutPeriods = 500;

// A round lasts one link delay, so with unrelated phases it has too few switches for several
// threads. In a fabric above the first count, groups of about the second share a phase.
constexpr size_t kMaxUngroupedSwitchCount = 1024;
constexpr size_t kPhaseGroupSize = 128;

bool IsConverged(const SimulatedSwitch& process) {
  const SwitchCounters& counters = process.shared_state().counters();
  const auto links = std::span(counters.links).first(process.config().ports.size());
  return process.state() == ProcessState::kRunning &&
         counters.reachable_rack_count.Get() == process.config().addresses.rack_count() &&
         counters.is_in_restart_fallback.Get() == 0 &&
         std::all_of(links.begin(), links.end(),
                     [](const LinkCounters& link) { return link.is_up.Get() != 0; });
}

}  // namespace

Duration GetLongestLinkDelay(const Topology& topology) {
  Duration longest{};
  for (const TopologyLink& link : topology.links) longest = std::max(longest, link.delay);
  return longest;
}

SimulatedFabric::SimulatedFabric(Topology topology, MachineModel model, uint64_t seed,
                                 size_t thread_count)
    : topology_(std::move(topology)),
      model_(std::move(model)),
      underlay_(topology_, model_, ~seed),
      switch_queue_(topology_.switches.size()),
      host_queue_(topology_.addresses.host_count()),
      host_wake_times_(topology_.addresses.host_count(), kNever),
      now_(kStartTime),
      thread_pool_(thread_count) {
  topology_.settings.underlay_mtu = topology_.settings.underlay_mtu.value_or(kLoopbackMtu);
  for (const TopologyLink& link : topology_.links) {
    min_link_delay_ = std::min(min_link_delay_, link.delay);
  }
  for (HostIndex host = 0; host < topology_.addresses.host_count(); ++host)
    host_locations_.push_back(GetHostLocation(topology_, host));
  Random random(seed);
  const FabricKey key{static_cast<uint8_t>(model_.has_fabric_key)};
  for (SwitchConfig& config : MakeSwitchConfigs(topology_, key)) {
    config.is_driver_ideal = model_.is_ideal;
    // Without batches, each of the start's floods would cause a path search at every switch.
    switches_.emplace_back(std::move(config), model_, random()).SetProbesDeferred(model_.is_ideal);
    switches_.back().SetProcessTable(
        [this](SwitchId id) { return switches_[id].state() == ProcessState::kDead; });
  }
  // Processes start over one period, so that their probe timers have different phases.
  const Duration phase_step =
      switches_.size() > kMaxUngroupedSwitchCount
          ? std::max<Duration>(probe_period() / (switches_.size() / kPhaseGroupSize), Duration(1))
          : Duration(1);
  std::map<TimePoint, std::vector<SwitchId>> starts;
  for (const SimulatedSwitch& process : switches_) {
    // In the network model, a seed gives the same phases at every scale of time.
    const Duration offset =
        model_.is_ideal ? std::chrono::floor<Duration>(probe_period() * random.DrawFraction())
                        : Duration(random() % probe_period().count());
    starts[now_ + offset / phase_step * phase_step].push_back(process.config().id);
  }
  for (const auto& [time, group] : starts) {
    RunUntil(time);
    const std::vector<SwitchId>& ids = group;
    thread_pool_.ForEachIndex(ids.size(), [&](size_t index) { switches_[ids[index]].Start(now_); });
    for (const SwitchId id : ids) {
      WakeRack(id);
      switch_queue_.Cancel(id);
      ScheduleSwitch(id);
    }
  }
}

void SimulatedFabric::AttachHosts(HostDriver& hosts) {
  hosts_ = &hosts;
  for (HostIndex host = 0; host < host_locations_.size(); ++host) WakeHost(host);
}

void SimulatedFabric::WakeHost(HostIndex host) {
  if (!model_.is_ideal) return host_queue_.Schedule(host, now_);
  GetHostWakeTimes(host_locations_[host].rack)[host_locations_[host].port] = now_;
  switch_queue_.Schedule(host_locations_[host].rack, now_);
}

void SimulatedFabric::WakeRack(SwitchId id) {
  const SwitchConfig& config = switches_[id].config();
  for (size_t port = 0; port < config.host_ports.size(); ++port) {
    WakeHost(config.addresses.GetHostIndex({id, static_cast<HostPortIndex>(port)}));
  }
}

std::shared_ptr<SimulatedConnection> SimulatedFabric::ConnectHost(HostIndex host) {
  const HostLocation location = host_locations_[host];
  return switches_[location.rack].AcceptConnection(location.port);
}

void SimulatedFabric::SetBatchObserver(std::function<void(const SimulatedSwitch&)> observer) {
  batch_observer_ = std::move(observer);
}

void SimulatedFabric::ApplyFault(const Fault& fault) {
  if (!fault.is_link_fault()) {
    ApplySwitchFault(fault);
    return;
  }
  if (fault.action == FaultAction::kSetDelay) {
    min_link_delay_ = std::min(min_link_delay_, FromSeconds(fault.value));
  }
  const std::vector<PortConfig>& ports = switches_[fault.target].config().ports;
  for (size_t port = 0; port < ports.size(); ++port) {
    if (ports[port].neighbor != fault.peer) continue;
    ApplyLinkFault(fault, true, switches_[fault.target].shared_state().GetWireControl(port));
    ApplyLinkFault(fault, false,
                   switches_[fault.peer].shared_state().GetWireControl(ports[port].neighbor_port));
  }
}

void SimulatedFabric::ApplySwitchFault(const Fault& fault) {
  SimulatedSwitch& process = switches_[fault.target];
  EndQueuedBatch(fault.target);
  if (fault.action == FaultAction::kPause || fault.action == FaultAction::kResume) {
    process.SetPaused(fault.action == FaultAction::kPause);
  } else {
    process.Kill();
    if (fault.action == FaultAction::kWipe) process.Wipe();
    if (fault.action != FaultAction::kKill) process.Start(now_);
    WakeRack(fault.target);
  }
  switch_queue_.Cancel(fault.target);
  ScheduleSwitch(fault.target);
}

void SimulatedFabric::Reconfigure(const SwitchConfig& config) {
  EndQueuedBatch(config.id);
  switches_[config.id].Reconfigure(now_, config);
  WakeRack(config.id);
  ScheduleSwitch(config.id);
}

void SimulatedFabric::UpdateConfig(const SwitchConfig& config) {
  switches_[config.id].UpdateConfig(config);
}

void SimulatedFabric::HandOver(SwitchId id, bool is_committed) {
  EndQueuedBatch(id);
  switches_[id].HandOver(now_, is_committed);
  if (switches_[id].state() == ProcessState::kDead) {
    WakeRack(id);
    switch_queue_.Cancel(id);
  }
  ScheduleSwitch(id);
}

TimePoint SimulatedFabric::GetNextTime() {
  return std::min({switch_queue_.GetNextTime(), host_queue_.GetNextTime(),
                   cores_ ? cores_->GetNextTime() : kNever});
}

void SimulatedFabric::RunUntil(TimePoint end_time) {
  if (model_.cpu && !cores_) cores_.emplace(topology_, *model_.cpu);
  for (TimePoint time = GetNextTime(); time < end_time; time = GetNextTime()) {
    now_ = time;
    if (model_.is_ideal) {
      RunIdealRound(end_time);
      continue;
    }
    cores_ ? RunCores() : RunSwitches(std::min(time + model_.datagram_latency, end_time));
    RunHosts();
  }
  now_ = std::max(now_, end_time);
}

bool SimulatedFabric::WaitUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!condition()) {
    if (now_ >= deadline) return false;
    RunFor(probe_period());
  }
  return true;
}

void SimulatedFabric::WaitUntilConverged() {
  if (!WaitUntil([this] { return FindUnconvergedSwitch() == nullptr; },
                 (probe_period() + GetLongestLinkDelay(topology_)) * kConvergenceTimeoutPeriods)) {
    throw OperationError(fmt::format(
        "the simulated fabric did not converge in {} probe periods: {} lacks a link or a route",
        kConvergenceTimeoutPeriods, FindUnconvergedSwitch()->config().name));
  }
  for (SimulatedSwitch& process : switches_) process.SetProbesDeferred(false);
}

const SimulatedSwitch* SimulatedFabric::FindUnconvergedSwitch() const {
  const auto found = std::find_if_not(switches_.begin(), switches_.end(), IsConverged);
  return found == switches_.end() ? nullptr : &*found;
}

bool SimulatedFabric::IsIdle() const {
  return std::all_of(switches_.begin(), switches_.end(), [](const SimulatedSwitch& process) {
    return process.state() != ProcessState::kRunning || process.core().IsIdle();
  });
}

void SimulatedFabric::RunSwitches(TimePoint round_end) {
  due_switches_.clear();
  while (switch_queue_.GetNextTime() < round_end) {
    now_ = switch_queue_.GetNextTime();
    due_switches_.push_back({static_cast<SwitchId>(switch_queue_.PopActor()), now_});
  }
  thread_pool_.ForEachIndex(due_switches_.size(), [this](size_t index) {
    switches_[due_switches_[index].id].RunBatch(due_switches_[index].time);
  });
  for (const DueSwitch& due : due_switches_) DeliverEffects(switches_[due.id]);
}

void SimulatedFabric::RunCores() {
  while (switch_queue_.GetNextTime() <= now_) {
    const SwitchId id = switch_queue_.PopActor();
    SimulatedSwitch& process = switches_[id];
    if (const Duration cost = process.RunHeartbeatIfDue(now_); cost > Duration::zero()) {
      cores_->Preempt(id, now_, cost);
    }
    if (process.QueueBatchIfDue(now_)) cores_->AddBatch(id, now_);
    DeliverEffects(process);
  }
  cores_->Advance(now_, *this);
}

void SimulatedFabric::CompleteBatch(SwitchId id) {
  switches_[id].CompleteBatch(now_);
  DeliverEffects(switches_[id]);
}

void SimulatedFabric::EndQueuedBatch(SwitchId id) {
  if (!switches_[id].has_queued_batch()) return;
  cores_->RemoveBatch(id, now_);
  CompleteBatch(id);
}

void SimulatedFabric::CarryTrains(SimulatedSwitch& process) {
  for (DatagramTrain& train : process.effects().trains) {
    // As with real sockets, the source selects the link if the receiver numbers its ports
    // otherwise.
    const std::vector<PortConfig>& ports = switches_[train.destination].config().ports;
    if (train.port >= ports.size() || ports[train.port].neighbor != process.config().id) {
      train.port =
          std::ranges::find(ports, process.config().id, &PortConfig::neighbor) - ports.begin();
      if (train.port == ports.size()) continue;
    }
    underlay_.Carry(process.config().id, std::move(train), arrivals_);
  }
  process.effects().trains.clear();
}

void SimulatedFabric::DeliverEffects(SimulatedSwitch& process) {
  BatchEffects& effects = process.effects();
  CarryTrains(process);
  for (DatagramTrain& train : arrivals_) DeliverTrain(std::move(train));
  for (const HostIndex host : effects.woken_hosts) WakeHost(host);
  for (const Reception& reception : effects.receptions) {
    if (reception_observer_) reception_observer_(process.config().id, reception);
  }
  effects.receptions.clear();
  arrivals_.clear();
  effects.woken_hosts.clear();
  ScheduleSwitch(process.config().id);
  if (batch_observer_ && effects.has_batch) batch_observer_(process);
}

void SimulatedFabric::DeliverTrain(DatagramTrain train) {
  const SwitchId destination = train.destination;
  switches_[destination].Receive(std::move(train));
  ScheduleSwitch(destination);
}

void SimulatedFabric::RunHosts() {
  due_hosts_.clear();
  while (host_queue_.GetNextTime() <= now_) due_hosts_.push_back({host_queue_.PopActor()});
  if (hosts_ == nullptr || due_hosts_.empty()) return;
  std::sort(due_hosts_.begin(), due_hosts_.end(),
            [this](const DueHost& left, const DueHost& right) {
              return host_locations_[left.index] < host_locations_[right.index];
            });
  const auto get_rack = [this](size_t index) {
    return host_locations_[due_hosts_[index].index].rack;
  };
  rack_starts_.clear();
  for (size_t index = 0; index < due_hosts_.size(); ++index) {
    if (index == 0 || get_rack(index) != get_rack(index - 1)) rack_starts_.push_back(index);
  }

  if (hosts_->AreRacksIndependent()) {
    thread_pool_.ForEachIndex(rack_starts_.size(),
                              [this](size_t index) { RunRackHosts(rack_starts_[index]); });
  } else {
    for (const size_t first : rack_starts_) RunRackHosts(first);
  }
  // Virtual time must advance even if a host keeps returning a past deadline.
  for (const DueHost& due : due_hosts_) {
    host_queue_.Schedule(due.index, std::max(due.deadline, now_ + Duration(1)));
  }
  for (const size_t first : rack_starts_) ScheduleSwitch(get_rack(first));
}

void SimulatedFabric::RunRackHosts(size_t first) {
  const RackId rack = host_locations_[due_hosts_[first].index].rack;
  for (DueHost& due : std::span(due_hosts_).subspan(first)) {
    const HostLocation location = host_locations_[due.index];
    if (location.rack != rack) break;
    due.deadline = hosts_->RunHost(due.index, now_);
    switches_[rack].NoticeHostActivity(location.port, now_);
  }
}

void SimulatedFabric::ScheduleSwitch(SwitchId id) {
  switch_queue_.Schedule(
      id, model_.is_ideal ? GetIdealWakeTime(id, now_) : switches_[id].GetWakeTime(now_));
}

}  // namespace suvi
