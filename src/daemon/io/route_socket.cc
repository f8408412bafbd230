#include "daemon/io/route_socket.h"

#include <linux/netlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <system_error>

#include "base/errors.h"

namespace suvi {

RouteSocket::RouteSocket()
    : socket_(
          CheckSystemCall(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), "socket")) {}

std::vector<std::byte> RouteSocket::SendBytes(uint16_t type, uint16_t flags,
                                              std::span<const std::byte> payload) {
  struct Message {
    nlmsghdr header;
    std::array<std::byte, 4096> payload;
  };
  Message message{{static_cast<uint32_t>(NLMSG_LENGTH(payload.size())), type,
                   static_cast<uint16_t>(flags | NLM_F_REQUEST)}};
  std::ranges::copy(payload, message.payload.begin());
  // The kernel responds within the send.
  CheckSystemCall(static_cast<int>(send(socket_.get(), &message, message.header.nlmsg_len, 0)),
                  "send an rtnetlink request");
  const int size =
      CheckSystemCall(static_cast<int>(recv(socket_.get(), &message, sizeof message, MSG_DONTWAIT)),
                      "receive an rtnetlink response");
  int error = 0;
  if (message.header.nlmsg_type == NLMSG_ERROR) {
    std::memcpy(&error, message.payload.data(), sizeof error);
  }
  if (error != 0) throw std::system_error(-error, std::generic_category(), "rtnetlink request");
  return {message.payload.begin(), message.payload.begin() + (size - NLMSG_HDRLEN)};
}

std::span<const std::byte> FindAttribute(std::span<const std::byte> attributes, uint16_t type) {
  ssize_t size = std::ssize(attributes);
  for (const auto* attribute = reinterpret_cast<const rtattr*>(attributes.data());
       RTA_OK(attribute, size); attribute = RTA_NEXT(attribute, size)) {
    if ((attribute->rta_type & NLA_TYPE_MASK) != type) continue;
    return {static_cast<const std::byte*>(RTA_DATA(attribute)), RTA_PAYLOAD(attribute)};
  }
  return {};
}

}  // namespace suvi
