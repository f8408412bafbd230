#pragma once

#include <endian.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "base/file_descriptor.h"
#include "base/ip_address.h"

namespace suvi {

// The payload of a request whose size depends on the family of its addresses.
class NetlinkRequest {
 public:
  template <typename Header>
  explicit NetlinkRequest(const Header& header) {
    Append(&header, sizeof header);
  }

  template <typename Value>
  NetlinkRequest& AddAttribute(uint16_t type, const Value& value) {
    const rtattr header{RTA_LENGTH(sizeof value), type};
    Append(&header, sizeof header);
    Append(&value, sizeof value);
    return *this;
  }
  NetlinkRequest& AddAddress(uint16_t type, IpAddress address);
  [[nodiscard]] std::span<const std::byte> bytes() const { return bytes_; }

 private:
  void Append(const void* data, size_t size);

  std::vector<std::byte> bytes_;
};

// AF_INET or AF_INET6.
uint8_t GetAddressFamily(IpAddress address);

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
  std::vector<std::byte> SendRequest(uint16_t type, uint16_t flags, const NetlinkRequest& request) {
    return SendBytes(type, flags, request.bytes());
  }
  // For an entry of RequestDump.
  std::vector<std::byte> SendRequest(uint16_t type, uint16_t flags,
                                     const std::vector<std::byte>& entry) {
    return SendBytes(type, flags, entry);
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

// Returns the unspecified address of `family` if `response` has no attribute of `type`.
template <typename Header>
IpAddress ReadAddress(const std::vector<std::byte>& response, uint16_t type, uint8_t family) {
  const auto word = ReadAttribute<Header, uint32_t>(response, type);
  if (family == AF_INET) return be32toh(word);
  const auto halves = ReadAttribute<Header, std::array<uint64_t, 2>>(response, type);
  return IpAddress::FromHalves(be64toh(halves[0]), be64toh(halves[1]));
}

}  // namespace suvi
