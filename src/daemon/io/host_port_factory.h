#pragma once

#include <memory>

#include "core/config/switch_config.h"
#include "daemon/io/host_port_io.h"
#include "daemon/io/tap_input_queue.h"

namespace suvi {

// Opens a port of the inherited kind, or else a TAP port if the port has a TAP record, and a stream
// port otherwise. With `is_start`, which is false for a reload, a stream port ignores the record of
// a namespace, and any other port also uses the hidden record of a device that still exists. The
// working directory must be the run directory.
std::unique_ptr<HostPortIo> OpenHostPort(const SwitchConfig& config, const PortStorage& storage,
                                         FlowFilter can_accept_flow, bool is_start,
                                         HostIoState inherited_state, RunPolicy run_policy = {});

// Counts the frames of a TAP device that has disappeared or been replaced while the ToR was dead,
// and then clears a recovered `state` of it. Call it at the start of a process, before
// OpenHostPort.
void CountFramesOfMissingDevice(const SwitchConfig& config, const PortStorage& storage,
                                HostIoState& state);

}  // namespace suvi
