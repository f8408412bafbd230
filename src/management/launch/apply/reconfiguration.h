// `suvi apply`: checks a changed topology file, rolls it out, and rolls it back after a failure.
#pragma once

#include "management/launch/apply/rollout.h"
#include "management/topology/topology_change.h"

namespace suvi {

class Reconfiguration {
 public:
  // Changes nothing. Throws OperationError, with the reason, if `file` cannot be applied now.
  Reconfiguration(Transaction& transaction, const Topology& file,
                  std::optional<MachineAddress> machine, bool is_forced);

  [[nodiscard]] const TopologyChange& change() const { return change_; }
  // What the machine has after Apply.
  [[nodiscard]] uint32_t generation() const { return rollout_.revision().generation; }
  // The local switches that run another configuration than the target's.
  [[nodiscard]] size_t outdated_switch_count() const { return outdated_switch_count_; }
  // Those of them that cannot take it in their running process.
  [[nodiscard]] size_t CountNewProcesses() const;

  // If it throws, the fabric has its previous topology, unless the message says otherwise.
  void Apply(const Rollout::ProgressHandler& on_progress);

 private:
  void RequireFreeEndpoints() const;
  void RequireUnusedHosts() const;
  // Waits until each removed rack of another machine is unused or unreachable: once this machine
  // has forgotten it, its packets have no path. Only a running ToR can ask whether a rack is
  // unused. If a ToR stays here, the same holds for the removed hosts of a rack that stays.
  void WaitForUnusedRemoteRacks() const;
  // Returns a file that occupies `rollback_size` bytes until it is closed. Throws OperationError
  // unless the rollout has space beside it.
  [[nodiscard]] FileDescriptor ReserveSpace(size_t rollback_size) const;

  Transaction& transaction_;
  // With the previous topology.
  const Fabric& fabric_;
  TopologyChange change_;
  FabricKeys keys_;
  Rollout rollout_;
  size_t outdated_switch_count_ = 0;
};

}  // namespace suvi
