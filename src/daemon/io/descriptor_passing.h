// Messages with descriptors on Unix sockets (SCM_RIGHTS).
#pragma once

#include <span>
#include <vector>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace suvi {

// SCM_MAX_FD; see unix(7).
inline constexpr size_t kMaxDescriptorsPerMessage = 253;

struct ReceivedMessage {
  // As from recvmsg(2).
  ssize_t size = 0;
  std::vector<FileDescriptor> descriptors;
  // RLIMIT_NOFILE or a security module has denied the receiver some.
  bool has_lost_descriptors = false;
};

// Returns whether all `bytes` were sent, and otherwise sets errno. Descriptors that were sent stay
// open in the receiver's queue, even if the sender dies.
bool SendWithDescriptors(const FileDescriptor& socket, Bytes bytes,
                         std::span<const FileDescriptor> descriptors, int flags = 0);
ReceivedMessage ReceiveWithDescriptors(const FileDescriptor& socket, MutableBytes buffer,
                                       int flags = 0);

// Returns whether `descriptor` became readable. A negative `timeout_ms` means no limit.
bool WaitForInput(const FileDescriptor& descriptor, int timeout_ms);

}  // namespace suvi
