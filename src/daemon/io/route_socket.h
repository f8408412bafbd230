#pragma once

#include <linux/rtnetlink.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "base/file_descriptor.h"

namespace suvi {

// An rtnetlink(7) socket. It stays in the network namespace of the thread that created it, and
// keeps that alive. A request takes the kernel's RTNL lock, which other programs hold for many
// milliseconds.
class RouteSocket {
 public:
  RouteSocket();

  // Like any socket, it also takes the ioctls of netdevice(7).
  [[nodiscard]] const FileDescriptor& descriptor() const { return socket_; }

  // Returns the payload of the kernel's only response. Throws std::system_error if it is an error.
  template <typename Payload>
  std::vector<std::byte> SendRequest(uint16_t type, uint16_t flags, const Payload& payload) {
    return SendBytes(type, flags, std::as_bytes(std::span(&payload, 1)));
  }
  // Returns the payload of each entry of a table. Throws as SendRequest does.
  template <typename Payload>
  std::vector<std::vector<std::byte>> RequestDump(uint16_t type, const Payload& payload) {
    SendMessage(type, NLM_F_DUMP, std::as_bytes(std::span(&payload, 1)));
    return ReceiveDump();
  }

 private:
  void SendMessage(uint16_t type, uint16_t flags, std::span<const std::byte> payload);
  std::vector<std::vector<std::byte>> ReceiveDump();
  std::vector<std::byte> SendBytes(uint16_t type, uint16_t flags,
                                   std::span<const std::byte> payload);

  FileDescriptor socket_;
};

// Returns the payload of the attribute of `type`, or nothing.
std::span<const std::byte> FindAttribute(std::span<const std::byte> attributes, uint16_t type);

// Returns `value` if `response`, which begins with a Header, has no attribute of `type`.
template <typename Header, typename Value>
Value ReadAttribute(const std::vector<std::byte>& response, uint16_t type, Value value = {}) {
  const auto payload =
      FindAttribute(std::span(response).subspan(std::min(sizeof(Header), response.size())), type);
  if (!payload.empty()) std::memcpy(&value, payload.data(), std::min(sizeof value, payload.size()));
  return value;
}

}  // namespace suvi
