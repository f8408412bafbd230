// The part of a running fabric that is on this machine.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "base/memory_map.h"
#include "config/fault.h"
#include "config/topology.h"
#include "emulation/shared_state.h"

namespace suvi {

enum class SwitchState : uint8_t { kRunning, kPaused, kDead };
template <>
inline constexpr auto kEnumNames<SwitchState> =
    std::to_array<std::string_view>({"running", "paused", "dead"});

struct ProcessStatus {
  SwitchState state = SwitchState::kDead;
  pid_t pid = 0;  // 0 if dead.
};

// A handle: it holds no descriptor, and destroying it stops nothing. Any number of processes and
// threads may use one fabric at once. A SwitchId or HostIndex parameter must be local.
class Fabric {
 public:
  // Throws OperationError if no fabric is up in `run_directory`.
  static Fabric Open(const std::filesystem::path& run_directory);

  // The whole fabric, with probe_period, batch_interval and underlay_mtu resolved.
  [[nodiscard]] const Topology& topology() const { return topology_; }
  // In increasing order.
  [[nodiscard]] const std::vector<SwitchId>& local_switches() const { return local_switches_; }
  // Holds the switches' files; see daemon/daemon_interface.h.
  [[nodiscard]] const std::filesystem::path& directory() const { return directory_; }

  // Takes any switch of the topology.
  [[nodiscard]] bool IsLocal(SwitchId id) const { return state_maps_[id].has_value(); }
  // Valid as long as this object, whatever happens to the process.
  [[nodiscard]] SharedState GetSharedState(SwitchId id) const;
  // A snapshot of the counters, in which a dead ToR's packets in custody appear as unconfirmed with
  // the reason ingress_crash.
  [[nodiscard]] SwitchCounters ReadCounters(SwitchId id) const;
  [[nodiscard]] ProcessStatus GetProcessStatus(SwitchId id) const;
  // At most 107 bytes long, and the same across restarts.
  [[nodiscard]] std::filesystem::path GetHostSocketPath(HostIndex host) const;

  // Applies the local part of `fault` at once, whatever fault.time is, logs it, and returns when it
  // is in effect: a killed process has exited, a paused one has stopped, a restarted one accepts
  // connections. Link faults take microseconds, process faults some milliseconds, so a caller with
  // deadlines uses a thread. Returns the instant at which the fault began to act (for a restart,
  // the instant of its SIGKILL), or nothing if no target is local. A fault that is already in
  // effect, and a pause or resume of a dead switch, change nothing.
  std::optional<TimePoint> ApplyFault(const Fault& fault) const;
  // Every fault applied on this machine since the start, by any process. Fault::time is the instant
  // that ApplyFault returned, as TimePoint::time_since_epoch.
  [[nodiscard]] std::vector<Fault> ReadFaultLog() const;

 private:
  Fabric() = default;

  std::filesystem::path directory_;
  Topology topology_;
  std::vector<SwitchId> local_switches_;
  std::vector<std::optional<MemoryMap>> state_maps_;  // Indexed by SwitchId.
};

}  // namespace suvi
