#include "lab/run/run.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <malloc.h>
#include <sys/file.h>

#include <condition_variable>
#include <random>

#include "base/errors.h"
#include "base/random.h"
#include "base/system_time.h"
#include "daemon/holder/holder_protocol.h"
#include "lab/check/evidence_collector.h"
#include "lab/check/fabric_state.h"
#include "lab/check/result_files.h"
#include "lab/run/drain_monitor.h"
#include "lab/run/process_monitor.h"
#include "lab/run/topology_monitor.h"
#include "management/launch/action_log.h"
#include "management/topology/fault_file.h"

namespace suvi {
namespace {

// Two runs would take the host ports from each other. The lock lasts as long as the descriptor.
FileDescriptor LockHostPorts(const Fabric& fabric) {
  const std::filesystem::path path = fabric.directory() / "run.lock";
  FileDescriptor file(
      CheckSystemCall(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), path.c_str()));
  if (flock(file.get(), LOCK_EX | LOCK_NB) < 0) {
    throw OperationError("another `suvi run` is using this fabric");
  }
  return file;
}

uint64_t ChooseRunId(const Fabric& fabric, const RunOptions& options) {
  if (options.start_unix_time) return MixBits(options.start_unix_time->count());
  if (fabric.local_switches().size() < fabric.topology().switches.size()) {
    throw InputError("the fabric spans several machines, so the run needs --start-at");
  }
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

TimePoint ChooseStartTime(const Fabric& fabric, const RunOptions& options) {
  const TimePoint now = GetMonotonicTime();
  // The hosts connect and announce themselves in this time.
  if (!options.start_unix_time) return now + 20 * fabric.topology().settings.probe_period.value();
  const Duration delay = *options.start_unix_time - GetUnixTime();
  if (delay < Duration::zero()) {
    throw OperationError(
        fmt::format("--start-at passed {:.3f} s before the run was ready", -ToSeconds(delay)));
  }
  return now + delay;
}

CollectorOptions ReadCollectorOptions(const Fabric& fabric, TimePoint start_time) {
  CollectorOptions options{.start_time = start_time};
  for (const SwitchId id : fabric.local_switches()) {
    const SwitchState state = fabric.GetProcessStatus(id).state;
    if (state == SwitchState::kRunning) continue;
    options.initial_faults.push_back(
        {.action = state == SwitchState::kDead ? FaultAction::kKill : FaultAction::kPause,
         .target = id});
  }
  return options;
}

// Returns CollectorOptions::read_changes. Call it before the collector reads the present controls.
std::function<std::vector<ControlChange>()> OpenChanges(const Fabric& fabric) {
  const auto log = std::make_shared<ActionLogReader>(fabric.directory());
  std::vector<ControlChange> backlog = log->ReadChanges();
  const bool is_outdated = fabric.IsOutdated();
  std::erase_if(backlog, [&](const ControlChange& change) {
    return change.kind != ChangeKind::kLease && change.kind != ChangeKind::kRenewal &&
           change.kind != ChangeKind::kRelease &&
           (change.kind != ChangeKind::kTopologyStored || !is_outdated);
  });
  return [log, backlog]() mutable {
    std::ranges::move(log->ReadChanges(), std::back_inserter(backlog));
    return std::exchange(backlog, {});
  };
}

EvidenceCollector CreateCollector(const Fabric& fabric, const CollectorOptions& options) {
  std::vector<std::optional<SharedState>> states(fabric.topology().switches.size());
  for (const SwitchId id : fabric.local_switches()) states[id] = fabric.GetSharedState(id);
  return {fabric.topology(), std::move(states), options};
}

// Returns false at once if a stop is requested.
bool SleepUntil(TimePoint time, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop_token, time, [] { return false; });
  return !stop_token.stop_requested();
}

// Returns the leading kills and pauses that have the time of the first fault.
std::span<const Fault> GetSimultaneousStops(std::span<const Fault> faults) {
  const auto end = std::ranges::find_if_not(faults, [&](const Fault& fault) {
    return fault.time == faults.front().time &&
           (fault.action == FaultAction::kKill || fault.action == FaultAction::kPause);
  });
  return {faults.begin(), end};
}

// Leaves out, with a warning, the faults whose switch or link `suvi apply` has removed.
std::vector<Fault> ListApplicableFaults(const Fabric& fabric, std::span<const Fault> faults) {
  std::vector<Fault> applicable(faults.begin(), faults.end());
  if (!fabric.IsOutdated()) return applicable;
  const Fabric current = fabric.OpenCurrent();
  const auto find_switch = [&](SwitchId id) {
    return current.labels().FindSwitch(fabric.labels().GetLabel(id));
  };
  std::erase_if(applicable, [&](const Fault& fault) {
    const std::optional<SwitchId> target = find_switch(fault.target);
    if (target && !fault.is_link_fault()) return false;
    const std::optional<SwitchId> peer = find_switch(fault.peer);
    // An unfinished `suvi apply` has stored a link before the switches have it.
    const auto has_end = [&](SwitchId id, SwitchId neighbor) {
      return !current.IsLocal(id) || current.FindPort(id, neighbor);
    };
    if (target && peer && FindLink(current.topology(), *target, *peer) && has_end(*target, *peer) &&
        has_end(*peer, *target))
      return false;
    PrintWarning(fmt::format(
        "skipped the fault `{} {}` at {:.3f} s: `suvi apply` removed its target",
        GetName(fault.action), FormatFaultTarget(fault, fabric.topology()), ToSeconds(fault.time)));
    return true;
  });
  return applicable;
}

// A switch that `suvi apply` has removed and added again has new files, which `fabric` lacks.
void ApplyCurrentFault(const Fabric& fabric, Fault fault) {
  if (!fabric.IsOutdated()) return static_cast<void>(fabric.ApplyFault(fault));
  const Fabric current = fabric.OpenCurrent();
  const auto target = current.labels().FindSwitch(fabric.labels().GetLabel(fault.target));
  const auto peer = fault.is_link_fault()
                        ? current.labels().FindSwitch(fabric.labels().GetLabel(fault.peer))
                        : target;
  if (!target || !peer) return;
  fault.target = *target;
  fault.peer = *peer;
  current.ApplyFault(fault);
}

void ApplyFaults(const Fabric& fabric, std::span<const Fault> faults, TimePoint start_time,
                 EvidenceCollector& collector, ProcessMonitor& process_monitor,
                 const std::stop_token& stop_token) {
  const auto begin_fault = [&](const Fault& fault) {
    collector.BeginFault(fault, GetMonotonicTime());
  };
  const auto end_fault = [&](const Fault& fault) { collector.EndFault(fault, GetMonotonicTime()); };
  const auto poll_target = [&](const Fault& fault) {
    if (!fault.is_link_fault()) process_monitor.PollSwitch(fault.target);
  };
  while (!faults.empty() && SleepUntil(start_time + faults.front().time, stop_token)) {
    // Other machines date a fault by its row, so it must not wait for the exits of earlier rows.
    const std::span<const Fault> stops = GetSimultaneousStops(faults);
    const size_t row_count = std::max<size_t>(stops.size(), 1);
    const std::vector<Fault> batch = ListApplicableFaults(fabric, faults.first(row_count));
    std::ranges::for_each(batch, poll_target);
    std::ranges::for_each(batch, begin_fault);
    if (!stops.empty()) {
      fabric.StopSwitches(batch, end_fault);
    } else if (!batch.empty()) {
      ApplyCurrentFault(fabric, batch.front());
      end_fault(batch.front());
    }
    std::ranges::for_each(batch, poll_target);
    faults = faults.subspan(row_count);
  }
}

// A machine without hosts must not mistake an idle period before this time for the end.
Duration GetLastStart(const FlowTable& flows) {
  Duration last_start{};
  for (const Flow& flow : flows.flows()) last_start = std::max(last_start, flow.start);
  return last_start;
}

Duration GetLastRepairTime(std::span<const Fault> faults) {
  const auto repair = std::find_if(faults.rbegin(), faults.rend(), IsRepair);
  return repair == faults.rend() ? Duration::zero() : repair->time;
}

std::string FormatStatus(Duration elapsed, const TrafficProgress& progress,
                         std::string_view activity) {
  if (elapsed < Duration::zero()) return fmt::format("starts in {:.0f} s", -ToSeconds(elapsed));
  std::string status = fmt::format("{:.0f} s, {} of {} flows completed", ToSeconds(elapsed),
                                   progress.completed_count, progress.flow_count);
  if (progress.incomplete_count > 0) {
    status += fmt::format(", {} incomplete", progress.incomplete_count);
  }
  return status.append(activity);
}

// Returns the intervals since `start_time` in which the process did not run. The calling thread
// must do nothing else, since a wait for a lock or for output is no stall of the hosts.
std::vector<Interval> RecordStalls(TimePoint start_time, const std::stop_token& stop_token) {
  constexpr Duration kWakeInterval = kMinStallDuration / 3;
  std::vector<Interval> stalls;
  TimePoint previous_time = start_time;
  for (bool is_running = true; is_running;) {
    is_running = SleepUntil(previous_time + kWakeInterval, stop_token);
    const TimePoint now = GetMonotonicTime();
    if (now - previous_time > kMinStallDuration) {
      stalls.push_back({previous_time - start_time, now - start_time});
    }
    previous_time = now;
  }
  return stalls;
}

// A holder that is not running has the id 0.
std::array<pid_t, kHolderCount> ListHolderPids(const Fabric& fabric) {
  std::array<pid_t, kHolderCount> pids{};
  for (size_t index = 0; index < pids.size(); ++index) {
    pids[index] = SwitchProcess(fabric.directory(), GetHolderName(index)).GetStatus().pid;
  }
  return pids;
}

// See PortFailure::was_held.
bool HasSurvivingHolder(const Fabric& fabric, const std::array<pid_t, kHolderCount>& initial_pids) {
  return std::ranges::any_of(ListHolderPids(fabric), [&](pid_t pid) {
    return pid != 0 && std::ranges::count(initial_pids, pid) > 0;
  });
}

struct Observations {
  FabricEvidence evidence;
  HostRecords records;
};

Observations RunTraffic(const Fabric& fabric, const FlowTable& flows, const RunOptions& options,
                        uint64_t run_id) {
  constexpr Duration kCheckInterval = std::chrono::milliseconds(20);
  // Keeps one short stall from deciding cpu_limited in a very short run.
  constexpr Duration kActivityMargin = std::chrono::seconds(1);
  HostRunner hosts(fabric, flows, run_id, GetLastRepairTime(options.faults));
  const auto holder_pids = ListHolderPids(fabric);
  DrainMonitor drain_monitor(fabric, hosts);
  const TimePoint start_time = ChooseStartTime(fabric, options);
  const TimePoint earliest_end_time = start_time + GetLastStart(flows);
  const TimePoint read_time = GetMonotonicTime();
  CollectorOptions collector_options = ReadCollectorOptions(fabric, start_time);
  collector_options.attached_hosts = hosts.session().GetActiveHosts();
  collector_options.samples_flows = flows.size() == 0;
  collector_options.read_changes = OpenChanges(fabric);
  EvidenceCollector collector = CreateCollector(fabric, collector_options);
  ProcessMonitor process_monitor(fabric, collector, collector_options, read_time);
  TopologyMonitor topology_monitor(fabric, collector, start_time);
  std::vector<Interval> stalls;
  WorkerThreads stall_thread;
  stall_thread.Start(
      [&](const std::stop_token& stop_token) { stalls = RecordStalls(start_time, stop_token); });
  hosts.Start(start_time);

  WorkerThreads threads;
  threads.Start([&](const std::stop_token& stop_token) {
    ApplyFaults(fabric, options.faults, start_time, collector, process_monitor, stop_token);
  });
  threads.Start([&](const std::stop_token& stop_token) {
    TimePoint poll_time = start_time;
    while (SleepUntil(poll_time, stop_token)) poll_time = collector.Poll(GetMonotonicTime());
  });

  for (bool is_drained = false; !is_drained;) {
    const TimePoint sleep_time = GetMonotonicTime();
    std::this_thread::sleep_until(
        std::min(sleep_time + kCheckInterval, sleep_time < start_time ? start_time : kNever));
    const TimePoint now = GetMonotonicTime();
    hosts.CheckThreads();
    process_monitor.Poll();
    topology_monitor.Poll();
    hosts.RecordHoldTimeout(topology_monitor.max_hold_timeout());
    const bool has_pending_faults = threads.CountRunning() > 1;
    std::string_view activity;
    if (options.poll_application) {
      const ApplicationState state =
          now < start_time ? ApplicationState::kRunning : options.poll_application();
      is_drained = state == ApplicationState::kInterrupted ||
                   (state == ApplicationState::kExited && !has_pending_faults);
    } else if (hosts.session().IsFinished() && now >= earliest_end_time) {
      activity = has_pending_faults ? ", waiting for the last fault" : ", draining";
      is_drained = !has_pending_faults && drain_monitor.IsDrained(now);
      if (now - drain_monitor.last_activity_time() < kActivityMargin) collector.RecordActivity(now);
    }
    options.on_progress(FormatStatus(now - start_time, hosts.session().GetProgress(), activity));
  }

  threads.Stop();
  // Before the hosts leave, because a disconnection can make a ToR give up packets.
  const std::vector<FaultRecord> process_faults = process_monitor.ListFaults();
  FabricEvidence evidence = collector.Finish(GetMonotonicTime(), process_faults);
  stall_thread.Stop();
  evidence.capacity_increase = topology_monitor.capacity_increase();
  HostRecords records = hosts.Stop();
  // A saturated core can starve a busy thread, and still run one that only sleeps.
  std::ranges::copy(hosts.ListStalls(start_time), std::back_inserter(stalls));
  for (MachineEvidence& machine : evidence.machines) machine.host_stalls = stalls;
  if (!HasSurvivingHolder(fabric, holder_pids)) {
    for (PortFailure& failure : records.port_failures) failure.was_held = false;
  }
  evidence.added_rack_packets = topology_monitor.CountAddedRackPackets();
  return {std::move(evidence), std::move(records)};
}

}  // namespace

RunResult RunFlows(const Fabric& fabric, const FlowTable& flows, const RunOptions& options) {
  const uint64_t run_id = ChooseRunId(fabric, options);
  const FileDescriptor lock = options.poll_application ? FileDescriptor() : LockHostPorts(fabric);
  auto [evidence, records] = RunTraffic(fabric, flows, options, run_id);
  // The evaluation's large tables cannot reuse the small blocks that the collector has freed.
  malloc_trim(0);
  // Its temporary tables must return to the system, rather than to the arena of one thread.
  mallopt(M_MMAP_THRESHOLD, 4 << 20);
  options.on_evaluation();
  RunResult result = EvaluateRun(fabric.topology(), flows, std::move(records), std::move(evidence),
                                 {.run_id = run_id, .keeps_packets_after_downtime = true});
  WriteRunResult(result, flows, options.output_directory);
  return result;
}

}  // namespace suvi
