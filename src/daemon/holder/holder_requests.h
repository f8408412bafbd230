// What a starting ToR, or a command for a dead one, asks of both holders.
//
// A paused holder is resumed. One that still does not answer is killed, so that no process keeps
// descriptors that the caller does not know of.
#pragma once

#include "daemon/holder/holder_protocol.h"
#include "daemon/io/host_io_state.h"
#include "emulation/process_commits.h"

namespace suvi {

// Returns the state of each port, kMaxHostsPerRack in all. One that is not held has no descriptors.
std::vector<HostIoState> FetchHeldPorts(const std::filesystem::path& directory,
                                        const std::string& switch_name,
                                        const ProcessCommits& commits);

// Both return once the holders have closed the descriptors.
void ReleaseHeldPort(const std::filesystem::path& directory, const std::string& switch_name,
                     HostPortIndex port);
void ReleaseHeldPorts(const std::filesystem::path& directory, const std::string& switch_name);

}  // namespace suvi
