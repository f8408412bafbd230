// A connection closes if the only process that has it is killed, and its client may already have
// written frames. So a child process accepts it, and passes it to the ToR and the holders. A kill
// of the ToR does not end that process; see journal/port-holders.md.
#pragma once

#include <array>
#include <optional>

#include "core/wire/byte_io.h"
#include "daemon/holder/holder_protocol.h"

namespace suvi {

struct AcceptResult {
  // Not open if no client was waiting.
  FileDescriptor socket;
  // By the index of the channel.
  std::array<bool, kHolderCount> is_held{};
};

// Sends `message` with the connection on each of `channels` that is not null. The caller's thread
// waits for the child, which has a lock on `lock_path` while it has any of the caller's sockets.
// Returns nothing, and accepts nothing, if a limit on processes or descriptors prevents that.
std::optional<AcceptResult> AcceptInChildProcess(
    const FileDescriptor& listener, const std::array<const FileDescriptor*, kHolderCount>& channels,
    Bytes message, const std::filesystem::path& lock_path);

// A start calls it before it binds a socket or fetches from the holders.
void WaitForAcceptProcess(const std::filesystem::path& lock_path);

}  // namespace suvi
