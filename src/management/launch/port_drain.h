// Finds the packets that a TAP host has sent and its ToR has yet to accept, and waits for them.
#pragma once

#include "daemon/io/tap_device.h"
#include "management/launch/fabric.h"

namespace suvi {

// Whether a ToR or a holder has the device of `record` open.
bool IsDeviceOpen(const TapRecord& record);

// Whether the ToR is dead, and its next start would forward packets of the host.
bool HasPacketsForDeadTor(const Fabric& fabric, HostLocation location, const TapRecord& record);

// Waits until the ToR has accepted what the host has sent, for as long as the backlog shrinks. If
// that has not happened for hold_timeout, it throws OperationError, unless the host keeps adding to
// a backlog that the ToR reads, or only a closed TCP socket has data that its peer does not take.
// Behind a SendBarrier, no such socket `can_send`.
void WaitForSentPackets(const Fabric& fabric, HostLocation location, const TapRecord& record,
                        bool can_send = true);

}  // namespace suvi
