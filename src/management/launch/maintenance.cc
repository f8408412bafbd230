#include "management/launch/maintenance.h"

#include <fmt/format.h>

#include "base/system_time.h"
#include "core/config/values.h"
#include "daemon/daemon_interface.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/handover.h"
#include "management/launch/machine.h"
#include "management/launch/wait_until.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

// Routes settle within the failover promise's 10 probe periods.
constexpr int kSettlePeriods = 10;

struct LinkEnd {
  SwitchId id;
  PortIndex port;
};

std::string FormatTarget(const Topology& topology, const DrainTarget& target) {
  return target.peer ? FormatLinkName(topology, target.id, *target.peer)
                     : topology.switches[target.id].name;
}

std::vector<uint32_t> ListLinks(const Topology& topology, const DrainTarget& target) {
  if (!target.peer) return topology.switches[target.id].links;
  return {FindLink(topology, target.id, *target.peer).value()};
}

std::vector<LinkEnd> ListLocalEnds(const Fabric& fabric, const std::vector<uint32_t>& links) {
  std::vector<LinkEnd> ends;
  for (const uint32_t index : links) {
    const TopologyLink& link = fabric.topology().links[index];
    for (const SwitchId id : link.switches) {
      if (!fabric.IsLocal(id)) continue;
      const SwitchId neighbor = GetNeighbor(fabric.topology(), id, link.GetPort(id));
      if (const auto port = fabric.FindPort(id, neighbor)) ends.push_back({id, *port});
    }
  }
  return ends;
}

bool IsRunning(const Fabric& fabric, SwitchId id) {
  return fabric.GetProcessStatus(id).state == SwitchState::kRunning;
}

// Whether a session can exist on the link. Of a remote end, only the local end's view is known.
bool IsLinkIntact(const Fabric& fabric, uint32_t index) {
  const std::vector<LinkEnd> ends = ListLocalEnds(fabric, {index});
  return std::all_of(ends.begin(), ends.end(), [&](LinkEnd end) {
    const SharedState state = fabric.GetSharedState(end.id);
    const WireControl& control = state.GetWireControl(end.port);
    return !control.is_outgoing_cut.Get() && !control.is_incoming_cut.Get() &&
           control.loss_fraction.Get() < 1 &&
           (ends.size() == 2 || state.counters().links[end.port].is_up.Get() != 0);
  });
}

void RequireAlternatePaths(const Fabric& fabric, const DrainTarget& target) {
  const Topology& topology = fabric.topology();
  const UsableGraph before = ReadUsableGraph(fabric);
  UsableGraph after = before;
  if (target.peer) {
    after.is_link_usable[ListLinks(topology, target).front()] = false;
  } else {
    after.can_forward[target.id] = false;
  }
  if (const auto racks = FindDisconnectedRacks(topology, before, after)) {
    throw OperationError(
        fmt::format("refusing to drain {}: it is on the last path between {} and {}",
                    FormatTarget(topology, target), topology.switches[(*racks)[0]].name,
                    topology.switches[(*racks)[1]].name));
  }
}

// Returns the previous value.
bool SetDrained(const Fabric& fabric, const DrainTarget& target, bool is_drained) {
  bool was_drained = false;
  const auto exchange = [&](SharedValue<bool>& flag) {
    was_drained = flag.Get();
    flag.Set(is_drained);
  };
  if (target.peer) {
    for (const LinkEnd end : ListLocalEnds(fabric, ListLinks(fabric.topology(), target))) {
      exchange(fabric.GetSharedState(end.id).GetWireControl(end.port).is_drained);
    }
  } else {
    exchange(fabric.GetSharedState(target.id).is_drained());
  }
  if (was_drained != is_drained) {
    fabric.LogAction({.time = GetMonotonicTime(),
                      .action = is_drained ? "drain" : "undrain",
                      .target = target.id,
                      .peer = target.peer});
  }
  return was_drained;
}

// The time in which a withdrawal reaches the neighbors and their last packets cross the links.
Duration GetSettleTime(const Fabric& fabric, const std::vector<LinkEnd>& ends) {
  Duration delay{};
  for (const LinkEnd end : ends) {
    const WireControl& control = fabric.GetSharedState(end.id).GetWireControl(end.port);
    delay = std::max(delay, Duration(control.delay_ns.Get()));
  }
  return kSettlePeriods * fabric.topology().settings.probe_period.value() + 2 * delay;
}

// Waits until the target's links have carried no data for the settle time. A ToR's own hosts keep
// using its links, so for a ToR it waits only for the settle time.
bool WaitForTrafficToLeave(const Fabric& fabric, const DrainTarget& target, Duration timeout) {
  std::vector<LinkEnd> ends = ListLocalEnds(fabric, ListLinks(fabric.topology(), target));
  const Duration settle_time = GetSettleTime(fabric, ends);
  if (!target.peer && target.id < fabric.topology().addresses.rack_count()) ends.clear();
  uint64_t previous_packet_count = 0;
  TimePoint last_activity_time = GetMonotonicTime();
  return WaitUntil(timeout + settle_time, [&] {
    const TimePoint now = GetMonotonicTime();
    uint64_t packet_count = 0;
    for (const LinkEnd end : ends) {
      const SharedState state = fabric.GetSharedState(end.id);
      packet_count += state.GetWireCounters(end.port).tx_data_packets.Get();
      if (state.counters().links[end.port].queue_bytes.Get() > 0 && IsRunning(fabric, end.id)) {
        last_activity_time = now;
      }
    }
    if (std::exchange(previous_packet_count, packet_count) != packet_count)
      last_activity_time = now;
    return now - last_activity_time >= settle_time;
  });
}

// Whether the switch has left restart fallback, with a session to each running local neighbor.
bool IsReady(const Fabric& fabric, SwitchId id) {
  fabric.RequireAlive(id);
  const SwitchCounters& counters = fabric.GetSharedState(id).counters();
  const std::vector<uint32_t>& links = fabric.topology().switches[id].links;
  for (size_t port = 0; port < links.size(); ++port) {
    const SwitchId neighbor = GetNeighbor(fabric.topology(), id, port);
    if (counters.links[port].is_up.Get() == 0 && fabric.IsLocal(neighbor) &&
        IsRunning(fabric, neighbor) && IsLinkIntact(fabric, links[port])) {
      return false;
    }
  }
  return counters.is_in_restart_fallback.Get() == 0;
}

void StartProcess(const Fabric& fabric, SwitchId id, const std::filesystem::path& program,
                  Duration timeout, const std::filesystem::path& config_file = {}) {
  const std::string& name = fabric.topology().switches[id].name;
  if (fabric.GetProcess(id).IsAlive()) {
    HandOverSwitch(fabric, id, timeout, config_file, program);
  } else {
    if (!config_file.empty()) {
      std::filesystem::rename(fabric.directory() / config_file,
                              fabric.directory() / GetConfigFileName(name));
    }
    fabric.RestartSwitch({.action = FaultAction::kRestart, .target = id}, program);
  }
  if (WaitUntil(timeout, [&] { return IsReady(fabric, id); })) return;
  throw OperationError(
      fmt::format("{} is not ready {} after its restart", name, FormatDuration(timeout)));
}

// If the installed program fails after it has taken over, the previous one runs again.
void ReplaceProcess(const Fabric& fabric, SwitchId id, Duration timeout,
                    const std::filesystem::path& config_file) {
  const SwitchProcess process = fabric.GetProcess(id);
  const FileDescriptor maintenance_lock = process.BeginMaintenance();
  const FileDescriptor previous_program = process.OpenProgram();
  const pid_t previous_pid = process.GetStatus().pid;
  try {
    StartProcess(fabric, id, GetSwitchProgramPath(), timeout, config_file);
  } catch (const std::exception& error) {
    const ProcessStatus status = process.GetStatus();
    if (!previous_program.is_open() || status.pid == previous_pid ||
        status.state == SwitchState::kPaused || process.IsKeptDead()) {
      throw;
    }
    StartProcess(fabric, id, fmt::format("/proc/{}/fd/{}", getpid(), previous_program.get()),
                 timeout);
    throw OperationError(fmt::format("{}; it now runs its previous program again", error.what()));
  }
}

}  // namespace

UsableGraph ReadUsableGraph(const Fabric& fabric) {
  const Topology& topology = fabric.topology();
  UsableGraph graph = {std::vector(topology.switches.size(), true),
                       std::vector(topology.links.size(), true)};
  for (const SwitchId id : fabric.local_switches()) {
    const SharedState state = fabric.GetSharedState(id);
    graph.can_forward[id] = IsRunning(fabric, id) && !state.is_drained().Get();
    const std::vector<uint32_t>& links = topology.switches[id].links;
    for (size_t index = 0; index < links.size(); ++index) {
      const std::optional<PortIndex> port = fabric.FindPort(id, GetNeighbor(topology, id, index));
      if (!port || state.GetWireControl(*port).is_drained.Get() ||
          !IsLinkIntact(fabric, links[index])) {
        graph.is_link_usable[links[index]] = false;
      }
    }
  }
  return graph;
}

DrainTarget ParseDrainTarget(const Fabric& fabric, std::string_view name) {
  const NameIndex names(fabric.topology());
  DrainTarget target;
  if (name.find(':') == std::string_view::npos) {
    target.id = names.GetSwitch(name);
  } else {
    const LinkReference link = names.GetLink(name);
    target = {link.from, link.to};
  }
  if (!target.peer || !fabric.IsLocal(*target.peer)) fabric.RequireLocal(target.id);
  return target;
}

bool DrainTraffic(const Fabric& fabric, const DrainTarget& target, Duration timeout) {
  // Two concurrent drains could each leave a path that the other removes.
  const DirectoryLock lock(fabric.directory());
  RequireAlternatePaths(fabric, target);
  const bool was_drained = SetDrained(fabric, target, true);
  lock.Release();
  if (WaitForTrafficToLeave(fabric, target, timeout)) return was_drained;
  SetDrained(fabric, target, was_drained);
  throw OperationError(fmt::format("{} still carries traffic after {}",
                                   FormatTarget(fabric.topology(), target),
                                   FormatDuration(timeout)));
}

void UndrainTraffic(const Fabric& fabric, const DrainTarget& target) {
  SetDrained(fabric, target, false);
  const auto ends = ListLocalEnds(fabric, ListLinks(fabric.topology(), target));
  // The routes must converge before a script's next drain.
  std::this_thread::sleep_for(GetSettleTime(fabric, ends));
}

void RestartGracefully(const Fabric& fabric, SwitchId id, Duration timeout,
                       const std::filesystem::path& config_file) {
  const std::string& name = fabric.topology().switches[id].name;
  if (fabric.GetProcessStatus(id).state == SwitchState::kPaused) {
    throw OperationError(fmt::format("{0} is paused; run `suvi fault resume {0}` first", name));
  }
  // A limit that is too low must be reported while the switch still runs.
  RaiseDescriptorLimit(CountRequiredDescriptors(fabric.topology(), {&id, 1}));
  CheckSwitchProgram(fabric.directory(), name, timeout);
  const bool was_drained = DrainTraffic(fabric, {id}, timeout);
  try {
    ReplaceProcess(fabric, id, timeout, config_file);
  } catch (...) {
    SetDrained(fabric, {id}, was_drained);
    throw;
  }
  if (!was_drained) UndrainTraffic(fabric, {id});
}

}  // namespace suvi
