#pragma once

#include "management/launch/lifecycle.h"

namespace suvi {

// Waits until the local switches have opened their sockets and, if `options` has a ready_timeout,
// have learned all routes. Throws OperationError, naming what is missing, on a timeout, an exit,
// or a lasting disagreement with a neighbor.
void WaitUntilReady(const Fabric& fabric, const StartOptions& options);

// Returns a phrase such as "has no link to agg-0-0"; empty if the running switch is ready.
std::string FindReadinessProblem(const Fabric& fabric, SwitchId id);

// Waits until switch `id` of a new fabric has opened its sockets or exited, for at most 0.5 s.
void WaitForSocket(const Fabric& fabric, SwitchId id);
// Waits until each local switch of a new fabric has opened its sockets. Throws as WaitUntilReady.
void WaitForSockets(const Fabric& fabric, const StartOptions& options);

}  // namespace suvi
