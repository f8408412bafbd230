#pragma once

#include "daemon/io/host_io_state.h"
#include "daemon/io/port_storage.h"

namespace suvi {

// Counts the frames that begin in the sockets of a dead ToR's stream port, and leaves them there. A
// connection that no process has accepted counts as one frame. `state` is from FetchHeldPorts.
// Completes an interrupted read in `storage`.
uint64_t CountHeldFrames(const HostIoState& state, const PortStorage& storage);

// By port: whether the holders of the dead ToR `switch_name` have an open stream connection, or one
// that waits to be accepted.
std::bitset<kMaxHostsPerRack> FindHeldClients(const std::filesystem::path& directory,
                                              const std::string& switch_name,
                                              const ProcessCommits& commits);

}  // namespace suvi
