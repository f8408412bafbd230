// `suvi apply`: checks a changed topology file, rolls it out, and rolls it back after a failure.
#pragma once

#include "management/launch/apply/rollout.h"
#include "management/launch/maintenance/maintenance.h"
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
  void RequireUnusedRacks(bool is_forced);
  // Returns a file that occupies `rollback_size` bytes until it is closed. Throws OperationError
  // unless the rollout has space beside it.
  [[nodiscard]] FileDescriptor ReserveSpace(size_t rollback_size) const;

  Transaction& transaction_;
  // With the stored topology, and with the last one that a rollout has finished. They differ after
  // a killed command, and all plans and checks start from the second.
  const Fabric& fabric_;
  const Fabric& finished_;
  TopologyChange change_;
  FabricKeys keys_;
  Rollout rollout_;
  size_t outdated_switch_count_ = 0;
  // The moved ToRs that have answered that they are unused.
  std::vector<RackId> unused_racks_;
  std::vector<DrainTarget> inherited_drains_;
};

}  // namespace suvi
