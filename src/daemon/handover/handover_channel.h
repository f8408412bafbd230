// The handover of a running switch to a successor process, over one control connection.
//
//   successor                          owner
//   {"command": "hand_over",     ->    stops between two batches
//    "ready_timeout_ns": T}
//                                <-    'S' with the state file
//   tries the import, 'R'        ->    without it in T: closes, and goes on
//                                <-    'D' with host descriptors, as often as needed
//   after any 'D', has all, 'R'  ->    without it in T / 2: closes, and goes on
//                                <-    deletes the permit, sends 'C', and exits
//   ends the owner, and starts
//
// The one commit is the sending of 'C', which either queues the byte or fails. Until then the
// successor writes to no host, link or counter, and the owner can go on. Afterwards the owner does
// nothing. Descriptors follow 'R', so a successor that hangs before it keeps no connection open.
#pragma once

#include <functional>

#include "daemon/handover/process_state.h"

namespace suvi {

// The first T. It keeps the gap that hosts see under 0.5 s, even if the successor hangs. One that
// was only slow asks again, for a time that would have sufficed.
inline constexpr Duration kReadyTimeout = std::chrono::milliseconds(300);

// The owner's side, on the nonblocking `socket`. Returns whether it has committed, which it does
// only after it has deleted the file `permit_path`. That file's modification time, read as a time
// of CLOCK_MONOTONIC, is the deadline of the commit. A Unix time is decades beyond that clock.
bool OfferState(const FileDescriptor& socket, ProcessState state, const std::string& permit_path,
                Duration ready_timeout);
// Whether the owner could still commit.
bool IsPermitValid(const std::string& permit_path);

// The successor's side. `check_state` throws to refuse. Returns after the commit, once the owner
// has exited, or nothing if the owner has timed out or died.
std::optional<ProcessState> RequestState(
    const std::string& control_socket_path, Duration ready_timeout,
    const std::function<void(const ProcessState&)>& check_state);

}  // namespace suvi
