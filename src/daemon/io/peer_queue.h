#pragma once

#include <cstdint>
#include <optional>

#include "base/file_descriptor.h"

namespace suvi {

// Returns the number of bytes that the peer of the Unix stream `socket` has yet to read.
//
// SIOCOUTQ and the free buffer space change only when the peer finishes a whole write of up to
// 32 KB; sock_diag(7) is exact. The result is empty if the kernel lacks CONFIG_UNIX_DIAG, if the
// peer connected from another network namespace, or if no descriptor is free.
std::optional<uint32_t> QueryPeerUnreadSize(const FileDescriptor& socket);

// Whether QueryPeerUnreadSize can find the peer of the accepted `socket`. Unlike that, it does not
// make the kernel walk all Unix sockets of the network namespace.
bool IsPeerVisible(const FileDescriptor& socket);

// Returns the memory of the writes to `socket` that its peer has not read to their end (SIOCOUTQ).
std::optional<uint32_t> QueryUnfinishedWriteSize(const FileDescriptor& socket);

}  // namespace suvi
