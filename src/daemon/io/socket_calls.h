#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <filesystem>
#include <span>
#include <string>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "core/config/switch_config.h"

namespace suvi {

template <typename Value>
void SetSocketOption(const FileDescriptor& socket, int level, int option, const Value& value) {
  CheckSystemCall(setsockopt(socket.get(), level, option, &value, sizeof(value)), "setsockopt");
}

FileDescriptor DuplicateDescriptor(int descriptor);
inline FileDescriptor DuplicateDescriptor(const FileDescriptor& descriptor) {
  return DuplicateDescriptor(descriptor.get());
}

sockaddr_in ToSocketAddress(Endpoint endpoint);

// Returns a nonblocking stream listener at `path`, replacing any file there.
FileDescriptor ListenOnUnixSocket(const std::string& path);
// Returns a nonblocking datagram socket at `path`, replacing any file there.
FileDescriptor BindUnixDatagramSocket(const std::string& path);
// Connects `socket` to `path`, which is an abstract name if it starts with '\0'. Returns the result
// of connect(2).
int ConnectUnixSocket(const FileDescriptor& socket, const std::string& path);
// The same for the file `name` in a `directory` whose path may have any length.
int ConnectUnixSocket(const FileDescriptor& socket, const std::filesystem::path& directory,
                      const std::string& name);
// Returns a nonblocking connection, which is not open if none was waiting.
FileDescriptor AcceptConnection(const FileDescriptor& listener);

inline msghdr MakeMessage(sockaddr_in& destination, std::span<const iovec> pieces) {
  return {.msg_name = &destination,
          .msg_namelen = sizeof(destination),
          .msg_iov = const_cast<iovec*>(pieces.data()),
          .msg_iovlen = pieces.size()};
}

// Copies the bytes of all `pieces` to `buffer`, and returns the copy.
iovec CopyPieces(std::span<const iovec> pieces, uint8_t* buffer);
// Returns a gather list with the bytes of `pieces`: one copy of them all if they are many and
// small, and otherwise `pieces`. The copy is valid until the thread's next call.
std::span<const iovec> JoinSmallPieces(std::span<const iovec> pieces);

}  // namespace suvi
