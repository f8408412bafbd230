// The steps of a rollout that keep a host's frames valid while it gains or loses a source address;
// see SourcePermits.
#pragma once

#include "management/launch/fabric.h"

namespace suvi {

// Lets each host of the local ToR that has `config` send from its addresses in both that and
// `next`. Returns whether an attached host loses one, now or by a move that has yet to end.
bool BeginPrefixMove(const Fabric& fabric, const SwitchConfig& config, const AddressPlan& next);
// Revokes those permits for the frames that hosts send from now on.
void EndPrefixMoves(const Fabric& fabric);

}  // namespace suvi
