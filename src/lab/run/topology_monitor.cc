#include "lab/run/topology_monitor.h"

#include <fmt/format.h>

#include <system_error>

#include "base/errors.h"

namespace suvi {

void TopologyMonitor::Poll() {
  // In this order, `now` follows the change even if the process is stopped in between.
  const bool is_first_change = !current_fabric_ && fabric_.IsOutdated();
  const TimePoint now = GetMonotonicTime();
  if (is_first_change) {
    collector_.StopWatchingWires(now);
    PrintWarning(
        fmt::format("the topology changed at {:.3f} s; after that, only the hosts' packets and "
                    "the switches' totals are judged",
                    ToSeconds(now - start_time_)));
    AddSwitches({std::shared_ptr<void>(), &fabric_});
  }
  if (current_fabric_) {
    Reopen();
    RecordSwitches(now);
  }
  poll_time_ = now;
}

uint64_t TopologyMonitor::CountAddedRackPackets() const {
  uint64_t count = 0;
  for (const auto& [label, local_switch] : switches_) {
    if (fabric_.labels().FindSwitch(label)) continue;
    count += local_switch.fabric->GetSharedState(local_switch.id).counters().accepted.Get();
  }
  return count;
}

void TopologyMonitor::AddSwitches(std::shared_ptr<const Fabric> fabric) {
  for (const SwitchId id : fabric->local_switches()) {
    switches_[fabric->labels().GetLabel(id)] = {fabric, id};
  }
  current_fabric_ = std::move(fabric);
}

void TopologyMonitor::Reopen() {
  // In this order, a finished `suvi apply` has stored its topology before that is read.
  const bool is_apply_finished = !fabric_.HasPreviousTopology();
  if (current_fabric_->IsOutdated()) {
    try {
      AddSwitches(std::make_shared<Fabric>(fabric_.OpenCurrent()));
    } catch (const std::system_error&) {
      return;  // A rollback has removed a switch's files. The next poll reads its topology.
    }
    RecordCapacity(*current_fabric_);
  }
  const Duration timeout = current_fabric_->topology().settings.hold_timeout;
  if (is_apply_finished && !fabric_.HasPreviousTopology()) hold_timeouts_ = {timeout, timeout};
  hold_timeouts_ = {std::min(hold_timeouts_.first, timeout),
                    std::max(hold_timeouts_.second, timeout)};
}

void TopologyMonitor::RecordCapacity(const Fabric& current) {
  const Topology& initial = fabric_.topology();
  const auto find_initial = [&](SwitchId id) {
    return fabric_.labels().FindSwitch(current.labels().GetLabel(id));
  };
  bool has_increase = std::ranges::any_of(current.topology().links, [&](const TopologyLink& link) {
    const std::optional<SwitchId> first = find_initial(link.switches[0]);
    const std::optional<SwitchId> second = find_initial(link.switches[1]);
    const auto index = first && second ? FindLink(initial, *first, *second) : std::nullopt;
    return !index || link.rate > initial.links[*index].rate ||
           link.delay < initial.links[*index].delay;
  });
  const size_t rack_count =
      std::min(initial.addresses.rack_count(), current.topology().addresses.rack_count());
  for (size_t rack = 0; rack < rack_count; ++rack) {
    const std::vector<HostPortConfig>& initial_ports = initial.switches[rack].host_ports;
    const std::vector<HostPortConfig>& ports = current.topology().switches[rack].host_ports;
    for (size_t port = 0; port < std::min(initial_ports.size(), ports.size()); ++port) {
      if (ports[port].rate <= initial_ports[port].rate) continue;
      has_increase = true;
      capacity_increase_.max_raised_host_rate =
          std::max(capacity_increase_.max_raised_host_rate, ports[port].rate);
    }
  }
  if (has_increase) {
    capacity_increase_.time = std::min(capacity_increase_.time, poll_time_ - start_time_);
  }
}

void TopologyMonitor::RecordSwitches(TimePoint now) {
  const Duration period = fabric_.topology().settings.probe_period.value();
  for (auto& [label, local_switch] : switches_) {
    const auto& [fabric, id] = local_switch;
    const SharedState state = fabric->GetSharedState(id);
    const TimePoint gap_begin = state.service().GetGapBegin(period);
    const bool is_running = now - gap_begin <= 2 * period ||
                            fabric->GetProcessStatus(id).state == SwitchState::kRunning;
    // A stop is noticed within two periods and a poll. A longer gap began as a stall.
    const TimePoint begin =
        is_running ? poll_time_ : std::clamp(gap_begin, poll_time_ - 2 * period, poll_time_);
    collector_.RecordSwitch(label, state, is_running, hold_timeouts_,
                            {begin - start_time_, now - start_time_});
  }
}

}  // namespace suvi
