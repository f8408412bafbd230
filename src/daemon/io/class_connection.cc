#include "daemon/io/class_connection.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/errors.h"

namespace suvi {
namespace {

constexpr size_t kPathOffset = offsetof(sockaddr_un, sun_path);

std::string GetAddressSuffix(TrafficClass traffic_class) {
  return fmt::format("suvi-class={}", kTrafficClassNames[traffic_class]);
}

}  // namespace

void BindClassAddress(const FileDescriptor& socket, TrafficClass traffic_class) {
  // No other open socket has the same inode.
  struct stat status {};
  CheckSystemCall(fstat(socket.get(), &status), "fstat");
  const std::string name = fmt::format("{}-{}", status.st_ino, GetAddressSuffix(traffic_class));
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t size = kPathOffset + 1 + name.copy(&address.sun_path[1], name.size());
  CheckSystemCall(bind(socket.get(), reinterpret_cast<sockaddr*>(&address), size),
                  "bind a class connection");
}

TrafficClass GetConnectionClass(const FileDescriptor& socket) {
  sockaddr_un address{};
  socklen_t size = sizeof address;
  if (getpeername(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return kDefaultClass;
  }
  std::string_view name(address.sun_path, std::min<size_t>(size, sizeof address) - kPathOffset);
  // A path ends with a null byte, and some libraries pad an abstract name.
  while (name.ends_with('\0')) name.remove_suffix(1);
  for (TrafficClass traffic_class = 0; traffic_class < kTrafficClassCount; ++traffic_class) {
    if (name.ends_with(GetAddressSuffix(traffic_class))) return traffic_class;
  }
  return kDefaultClass;
}

}  // namespace suvi
