// Brings this machine's switches to a changed topology while they forward.
#pragma once

#include "management/launch/fabric.h"
#include "management/topology/topology_change.h"

namespace suvi {

// Each switch's configuration file says what that switch runs, and every step compares it with the
// target. So a reconfiguration that stopped anywhere is completed by the next one.
class Reconfiguration {
 public:
  // `action` is "started", "stopped" or "reconfigured". It may throw to end the reconfiguration.
  using ProgressHandler =
      std::function<void(const std::string& switch_name, std::string_view action)>;

  // Changes nothing. Throws OperationError, with the reason, if `file` cannot be applied now.
  Reconfiguration(const std::filesystem::path& run_directory, Topology file,
                  std::optional<Ipv4Address> machine);

  [[nodiscard]] const TopologyChange& change() const { return change_; }
  // The local switches that run another configuration than the target's.
  [[nodiscard]] size_t CountOutdatedSwitches() const;

  // Stores the target as the fabric's topology, drains the links that it lacks, stops and
  // starts switches, and hands each outdated one over to a new process. `timeout` limits each wait.
  void Apply(Duration timeout, const ProgressHandler& on_progress);

 private:
  void RequireFreeEndpoints() const;
  void RequireUnusedHosts() const;
  void RequireRemainingPaths() const;
  [[nodiscard]] Duration DrainRemovedLinks(const Fabric& previous) const;

  FileDescriptor lock_;
  Fabric fabric_;
  Topology file_;
  TopologyChange change_;
  std::vector<uint32_t> removed_links_;
  // Of the target's local switches.
  std::vector<SwitchConfig> configs_;
};

}  // namespace suvi
