// A ToR that was stopped at the start of a run can have frames of earlier clients in its sockets,
// which no counter has until it accepts them. They are packets from before the run, like those in
// custody. A packet of the run that it accepted twice would arrive as a duplicate.
#pragma once

#include "lab/check/outage_log.h"

namespace suvi {

// Counts what such a ToR has accepted beyond the packets of its hosts as held at the start.
void CountEarlierInput(Evidence& evidence);

// That count is too low by the packets of the run that the ToR of `rack` has left unread, since
// each hides an earlier one. Returns whether there can be any.
bool CanHaveHiddenInput(const Evidence& evidence, const OutageLog& outages, RackId rack);

// Returns how many such packets, of `rack` or of all racks, were seen to reach a host, or to be
// given up toward a failed rack that the run does not use.
int64_t CountHiddenInput(const Evidence& evidence, OutageLog& outages,
                         std::optional<RackId> rack = std::nullopt);

}  // namespace suvi
