// The part of a running fabric that is on this machine.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "base/memory_map.h"
#include "daemon/control/query_messages.h"
#include "emulation/control_change.h"
#include "emulation/shared_state.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/launcher.h"
#include "management/launch/start_lock.h"
#include "management/launch/wait_until.h"
#include "management/topology/switch_labels.h"

namespace suvi {

// A fault or a maintenance step that was applied on this machine.
struct LoggedAction {
  TimePoint time;
  // The name of a FaultAction, "drain", "undrain", "handover", or an action of the Supervisor.
  std::string action;
  SwitchId target = 0;
  std::optional<SwitchId> peer;  // Set for a link.
  double value = 0;
};

struct LinkEndSnapshot {
  SwitchId neighbor = 0;
  WireControl control;
  WireCounters wire;
  LinkCounters link;
};

// For a dead switch. Before its next start, the gauges would show the new process as ready.
void ClearGauges(SwitchCounters& counters);

// FormatTopologyJson of a fabric's topology, and of the file that it was derived from. On a large
// fabric each conversion takes longer than most commands, so the texts are passed on.
struct TopologyTexts {
  std::string topology;
  std::string file;
};

// A handle: it holds no descriptor, and destroying it stops nothing. Any number of processes and
// threads may use one fabric at once. A SwitchId or HostIndex parameter must be local, or, for
// a method that only reads, *visible*: local or with a report; see inspect/inspector.h.
class Fabric {
 public:
  // Throws OperationError if no fabric is up in `run_directory`.
  static Fabric Open(const std::filesystem::path& run_directory);
  // The directory() of that fabric, without its cost.
  static std::filesystem::path GetDirectory(const std::filesystem::path& run_directory);

  // Writes the files of a new fabric into the empty `directory`, and starts no process. `cpus`
  // lists the processors of each local switch. `file` is `topology` with its `auto` settings
  // unresolved.
  static Fabric Create(const std::filesystem::path& directory, const Topology& topology,
                       const Topology& file, std::span<const SwitchConfig> local_configs,
                       const std::vector<std::vector<int>>& cpus);

  // Makes `topology` that of the fabric in one atomic step, and returns the new handle.
  // It creates the files of new local switches and enlarges the state
  // files of the others, but touches no process. A switch that still runs or has its custody file
  // is not new. The caller must hold the DirectoryLock.
  [[nodiscard]] Fabric StoreTopology(const Topology& topology, const TopologyTexts& texts,
                                     std::span<const SwitchConfig> local_configs) const;
  [[nodiscard]] const TopologyTexts& texts() const { return texts_; }
  // Parses texts().file.
  [[nodiscard]] Topology ReadAppliedFile() const;
  // For a supervisor, which outlasts upgrades: opens the current topology without the settings that
  // this release does not know. If it throws, the handle is unchanged, but no longer outdated.
  void Reopen();
  // Returns another handle, with the topology that Reopen would read.
  [[nodiscard]] Fabric OpenCurrent() const {
    return ReadManifest(directory_, /*skips_unknown_settings=*/true);
  }
  // Returns the fabric as it was before StoreTopology, until ForgetPreviousTopology: its links may
  // still carry traffic. A switch whose files are gone is not local in the result.
  [[nodiscard]] std::optional<Fabric> FindPreviousFabric() const;
  [[nodiscard]] bool HasPreviousTopology() const;
  // Call it when every local switch has the stored topology. `previous` has the topology that
  // FindPreviousFabric would return.
  void ForgetPreviousTopology(const Fabric& previous) const;
  // Whether the fabric has got another topology since this handle was opened.
  [[nodiscard]] bool IsOutdated() const;

  // The whole fabric, with probe_period, batch_interval and underlay_mtu resolved.
  [[nodiscard]] const Topology& topology() const { return topology_; }
  [[nodiscard]] const SwitchLabels& labels() const { return labels_; }
  // In increasing order.
  [[nodiscard]] const std::vector<SwitchId>& local_switches() const { return local_switches_; }
  // Holds the switches' files; see daemon/daemon_interface.h.
  [[nodiscard]] const std::filesystem::path& directory() const { return directory_; }

  // Takes any switch of the topology.
  [[nodiscard]] bool IsLocal(SwitchId id) const { return state_maps_[id].has_value(); }
  [[nodiscard]] std::optional<SwitchId> FindLocalSwitch(SwitchLabel label) const {
    const std::optional<SwitchId> id = labels_.FindSwitch(label);
    return id && IsLocal(*id) ? id : std::nullopt;
  }
  [[nodiscard]] bool IsVisible(SwitchId id) const { return IsLocal(id) || reports_.contains(id); }
  // In increasing order.
  [[nodiscard]] std::vector<SwitchId> ListVisibleSwitches() const;
  // Only for a remote switch.
  void SetReport(SwitchId id, std::optional<SwitchReport> report);
  [[nodiscard]] const std::map<SwitchId, SwitchReport>& reports() const { return reports_; }
  // The clocks of the switch's machine: now, or when its report was made.
  [[nodiscard]] MachineTime GetMachineTime(SwitchId id) const;
  // Valid as long as this object and any report, whatever happens to the process.
  [[nodiscard]] SharedState GetSharedState(SwitchId id) const;
  // The port at which `id` now has its link to `neighbor`; nothing before `suvi apply` has added
  // it.
  [[nodiscard]] std::optional<PortIndex> FindPort(SwitchId id, SwitchId neighbor) const {
    return GetSharedState(id).FindPort(labels_.GetLabel(neighbor));
  }
  // The neighbor that `id` now has at `port`; nothing if `suvi apply` has removed that switch.
  [[nodiscard]] std::optional<SwitchId> FindNeighbor(SwitchId id, size_t port) const;
  // Its name, or "(removed)".
  [[nodiscard]] std::string GetNeighborName(SwitchId id, size_t port) const;
  // Those of the topology's links that the switch already has. A dead switch's gauges are zero.
  [[nodiscard]] std::vector<LinkEndSnapshot> ReadLinkEnds(SwitchId id) const;
  // A snapshot of the counters. A dead switch's gauges are zero, but its packets stay in custody.
  [[nodiscard]] SwitchCounters ReadCounters(SwitchId id) const;
  // Only for a local switch.
  [[nodiscard]] SwitchProcess GetProcess(SwitchId id) const;
  [[nodiscard]] ProcessStatus GetProcessStatus(SwitchId id) const;
  [[nodiscard]] bool IsAlive(SwitchId id) const;
  // Returns the release that the switch's process runs; nothing if it is dead.
  [[nodiscard]] std::optional<std::string> FindVersion(SwitchId id) const;
  // In increasing order.
  [[nodiscard]] std::vector<HostIndex> ListHosts(std::span<const SwitchId> ids) const;
  [[nodiscard]] std::vector<HostIndex> ListLocalHosts() const { return ListHosts(local_switches_); }
  [[nodiscard]] bool IsHostConnected(HostIndex host) const;
  // At most 107 bytes long, and the same across restarts.
  [[nodiscard]] std::filesystem::path GetHostSocketPath(HostIndex host) const;

  // Applies the local part of `fault` at once, whatever fault.time is, logs it, and returns when it
  // is in effect: a killed process has exited, a paused one has stopped, a restarted one accepts
  // connections. Link faults take microseconds, process faults some milliseconds, so a caller with
  // deadlines uses a thread. Returns the instant at which the fault began to act (for a restart,
  // the instant of its SIGKILL), or nothing if no target is local. A fault that is already in
  // effect, and a pause or resume of a dead switch, change nothing.
  std::optional<TimePoint> ApplyFault(const Fault& fault) const;
  // Applies kills and pauses together, as when a machine fails: every process gets its signal
  // before any is waited for. `on_signaled` is called for each fault, local or not.
  void StopSwitches(std::span<const Fault> faults,
                    const std::function<void(const Fault&)>& on_signaled) const;

  // Throws if the log's file cannot take the entry, which is then in its ring; see action_log.h.
  void LogAction(const LoggedAction& action) const;
  // For a step that must go on in a full file system.
  void LogActionOrWarn(const LoggedAction& action) const;
  // Logs `change`, calls `apply`, and logs its end. The times of `change` are
  // ignored. If neither the log's file nor its ring takes the first entry, it throws instead.
  void ApplyChange(ControlChange change, const std::function<void()>& apply) const;
  // For a change that has taken effect now, and cannot be refused.
  void LogChange(ControlChange change) const;
  // Returns what any process has logged since the fabric started, about switches that it still has.
  [[nodiscard]] std::vector<LoggedAction> ReadActionLog() const;
  // The same for the lines of another machine's log. It skips those that are malformed.
  [[nodiscard]] std::vector<LoggedAction> ParseActions(std::span<const std::string> lines) const;

  // Returns the switch's response to a request of daemon/daemon_interface.h. Throws at once if the
  // switch is remote, dead or paused. `request` must be idempotent: if a handover interrupts it,
  // it is repeated for up to `timeout`.
  nlohmann::json SendRequest(SwitchId id, const nlohmann::json& request,
                             Duration timeout = std::chrono::seconds(5)) const;

  // Throws InputError unless the switch, which may be any of the topology, is local.
  void RequireLocal(SwitchId id) const;
  // Throws OperationError, with the switch's own message, if its process has ended.
  void RequireAlive(SwitchId id) const;
  [[nodiscard]] SpawnOptions MakeSpawnOptions(SwitchId id) const;
  // The fault `restart` or `wipe`, with `program` as the new process. The launcher must be ready.
  // `lock` is the switch's and held, and is released before the wait for the start.
  // `previous_program` is as in Launcher::SpawnSwitch.
  TimePoint RestartSwitch(const Fault& fault, SwitchProgram program, StartLock& lock,
                          const WaitFunction& wait_until,
                          const PreviousProgram& previous_program = {}) const;

 private:
  Fabric(std::filesystem::path directory, Topology topology, std::vector<SwitchId> local_switches,
         const std::vector<std::vector<int>>& cpus);

  static Fabric ReadManifest(const std::filesystem::path& directory,
                             bool skips_unknown_settings = false);

  // The processors that `suvi up` was allowed to use.
  [[nodiscard]] std::vector<int> ListCpus() const;
  void ApplyLinkEndFault(const Fault& fault, bool is_target_end) const;
  void RequireLinkEnd(SwitchId id, SwitchId neighbor) const;
  [[nodiscard]] ControlChange MakeChange(const Fault& fault) const;
  [[nodiscard]] nlohmann::json FormatAction(const LoggedAction& action) const;
  // As ApplyChange. The second entry is also a LoggedAction, whose time it returns.
  TimePoint ApplyLoggedFault(const Fault& fault, const std::function<void()>& apply) const;
  // Logs ChangeKind::kPorts for each switch that `previous` has with other links, or has alone.
  void LogPorts(const Fabric& previous) const;
  TimePoint StopSwitch(const Fault& fault) const;
  FileDescriptor SendStopSignal(const Fault& fault) const;
  void WaitForStop(const Fault& fault, const FileDescriptor& pidfd) const;

  std::filesystem::path directory_;
  Topology topology_;
  SwitchLabels labels_;
  std::vector<SwitchId> local_switches_;
  // Both are indexed by SwitchId.
  std::vector<std::optional<MemoryMap>> state_maps_;
  std::vector<std::vector<int>> cpus_;
  std::string manifest_id_;
  TopologyTexts texts_;
  std::map<SwitchId, SwitchReport> reports_;
};

}  // namespace suvi
