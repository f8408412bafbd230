// When a rollout moves each prefix. A prefix never moves with a handover, since those of one
// rollout can be over hold_timeout apart: it moves in the running processes, before the handovers
// if its new owner exists already, and otherwise after them.
#pragma once

#include "management/launch/maintenance/transaction.h"

namespace suvi {

class PrefixStages {
 public:
  // `running_plans` are those of the local ToRs and of the stored topology.
  PrefixStages(std::vector<AddressPlan> running_plans, const AddressPlan& target);

  // Returns the prefixes that a ToR with `running` has during the handovers. Each address has its
  // owner of `running` or of the target.
  [[nodiscard]] std::vector<HostPrefix> ListInterimPrefixes(const AddressPlan& running) const;
  // Whether an address passes from one host to another with those.
  [[nodiscard]] bool HasEarlyMove(const AddressPlan& running) const;
  // Gives `plan` those, and the target's sources of the hosts that exist.
  void ApplyFirstStage(AddressPlan& plan) const;

 private:
  [[nodiscard]] bool CanRouteNow(const HostPrefix& prefix) const;

  std::vector<AddressPlan> running_plans_;
  const AddressPlan& target_;
};

// Machines apply a file at different times, so its prefixes cannot wait for another machine's new
// port, and their packets cannot be recalled from its removed rack. Throws OperationError if the
// change from `running` to `target` needs that.
void RequireStagedPrefixMoves(const Topology& running, const Topology& target);

// Whether `target` lacks a host that has a prefix in `running`, and has any prefix.
bool RemovesPrefixOwner(const AddressPlan& running, const AddressPlan& target);
// Throws OperationError if the local ToR of such a host is dead while another one holds packets.
// Their recall would time out, and pin them to that host.
void RequireRunningOwnerTors(const Fabric& fabric, const AddressPlan& target);
// Both wait until no running local ToR has packets for certain hosts whose addresses have moved on,
// and throw OperationError at the timeout. The first is for the hosts that `target` lacks, and also
// waits for the dead ToRs that hold packets. The second is for the local hosts with a TAP device.
void WaitForPacketsOfRemovedOwners(Transaction& transaction, const AddressPlan& target);
void WaitForPacketsOfTapOwners(Transaction& transaction);

}  // namespace suvi
