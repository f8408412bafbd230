// Planned work on a running fabric. It moves traffic away first, so no flow waits for a dead
// interval.
#pragma once

#include <string_view>

#include "management/launch/maintenance/transaction.h"

namespace suvi {

// The switch `id`, or its link to `peer`.
struct DrainTarget {
  SwitchId id = 0;
  std::optional<SwitchId> peer;
};

// The time in which a withdrawal reaches the neighbors and their last packets cross the links.
Duration GetSettleTime(const Fabric& fabric, const std::vector<uint32_t>& links);

// Accepts a switch's name or "A:B". Throws InputError if it is unknown or no part of it is local.
DrainTarget ParseDrainTarget(const Fabric& fabric, std::string_view name);

// Drains the local ends of `links` until the transaction's EndDrains. Returns the time in which the
// traffic leaves them.
Duration LeaseLinkDrains(Transaction& transaction, const Fabric& fabric,
                         const std::vector<uint32_t>& links);

// Withdraws the routes through `target`, and returns when transit traffic has left it. Throws
// OperationError, and changes nothing, if that would disconnect two racks or times out.
void DrainTraffic(Transaction& transaction, const DrainTarget& target);
// Is safe at any time, and so needs no transaction. It does not end the drain of a running one.
void UndrainTraffic(const Fabric& fabric, std::span<const DrainTarget> targets);

// Returns the local switches without hosts. Throws OperationError if there is none.
std::vector<DrainTarget> ListTransitTargets(const Fabric& fabric);
// As DrainTraffic for all of those. If it throws, it has undone its drains.
void DrainMachine(Transaction& transaction);

// For one switch after another: drains it, hands it over to a new process, waits until that is
// ready, restores the previous drain state, and checks that it survives its first traffic.
void RestartGracefully(Transaction& transaction, std::span<const SwitchId> ids,
                       const std::function<void(SwitchId)>& on_restarted);

}  // namespace suvi
