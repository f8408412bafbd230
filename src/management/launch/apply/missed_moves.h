// A machine that was away while all its neighbors moved reaches nobody at the addresses that it
// knows. It may move no switch, but the moves that are in force already need no permission.
#pragma once

#include "management/launch/maintenance/transaction.h"

namespace suvi {

// If this machine reaches too few racks, briefly connects the links that are down to the addresses
// that `target` gives their far ends, so that the local switches learn the flooded moves. The links
// are drained meanwhile, since the instances there may never be in force. `finished` is as in
// switch_moves.h.
void FetchMissedMoves(Transaction& transaction, const Fabric& finished, const Topology& target);

}  // namespace suvi
