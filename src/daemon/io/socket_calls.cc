#include "daemon/io/socket_calls.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/un.h>

#include <algorithm>
#include <vector>

namespace suvi {
namespace {

sockaddr_un MakeUnixAddress(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof(address.sun_path)) {
    throw OperationError(
        fmt::format("socket path {} is longer than {} bytes", path, sizeof(address.sun_path) - 1));
  }
  path.copy(address.sun_path, path.size());
  return address;
}

FileDescriptor BindUnixSocket(int type, const std::string& path) {
  FileDescriptor result(
      CheckSystemCall(socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  const sockaddr_un address = MakeUnixAddress(path);
  const auto bind_path = [&] {
    return bind(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  };
  // Each of the two calls takes the directory's lock, which all switches of a start need.
  if (bind_path() == 0) return result;
  unlink(path.c_str());
  CheckSystemCall(bind_path(), ("bind " + path).c_str());
  return result;
}

}  // namespace

FileDescriptor DuplicateDescriptor(int descriptor) {
  return FileDescriptor(
      CheckSystemCall(fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "duplicate a descriptor"));
}

sockaddr_in ToSocketAddress(Endpoint endpoint) {
  return {.sin_family = AF_INET,
          .sin_port = htons(endpoint.port),
          .sin_addr = {htonl(endpoint.address)}};
}

FileDescriptor ListenOnUnixSocket(const std::string& path) {
  FileDescriptor listener = BindUnixSocket(SOCK_STREAM, path);
  CheckSystemCall(listen(listener.get(), SOMAXCONN), "listen");
  return listener;
}

FileDescriptor BindUnixDatagramSocket(const std::string& path) {
  return BindUnixSocket(SOCK_DGRAM, path);
}

int ConnectUnixSocket(const FileDescriptor& socket, const std::string& path) {
  const sockaddr_un address = MakeUnixAddress(path);
  // The length delimits an abstract name.
  return connect(socket.get(), reinterpret_cast<const sockaddr*>(&address),
                 offsetof(sockaddr_un, sun_path) + path.size());
}

int ConnectUnixSocket(const FileDescriptor& socket, const std::filesystem::path& directory,
                      const std::string& name) {
  const std::string path = directory / name;
  if (path.size() < sizeof(sockaddr_un::sun_path)) return ConnectUnixSocket(socket, path);
  const FileDescriptor file(open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!file.is_open()) return -1;
  return ConnectUnixSocket(socket, fmt::format("/proc/thread-self/fd/{}/{}", file.get(), name));
}

FileDescriptor AcceptConnection(const FileDescriptor& listener) {
  return FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

iovec CopyPieces(std::span<const iovec> pieces, uint8_t* buffer) {
  uint8_t* end = buffer;
  for (const iovec& piece : pieces) {
    end = std::copy_n(static_cast<const uint8_t*>(piece.iov_base), piece.iov_len, end);
  }
  return {buffer, static_cast<size_t>(end - buffer)};
}

std::span<const iovec> JoinSmallPieces(std::span<const iovec> pieces) {
  // The kernel's fixed cost for each piece is that of copying several hundred bytes here; see
  // journal/switch-cost.md.
  constexpr size_t kMaxMeanSize = 256;
  constexpr size_t kMinPieceCount = 16;
  if (pieces.size() < kMinPieceCount) return pieces;
  size_t size = 0;
  for (const iovec& piece : pieces) size += piece.iov_len;
  if (size > kMaxMeanSize * pieces.size()) return pieces;

  thread_local std::vector<uint8_t> buffer;
  thread_local iovec copy;
  if (buffer.size() < size) buffer.resize(size);
  copy = CopyPieces(pieces, buffer.data());
  return {&copy, 1};
}

}  // namespace suvi
