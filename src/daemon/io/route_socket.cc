#include "daemon/io/route_socket.h"

#include <linux/netlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <system_error>

#include "base/errors.h"

namespace suvi {
namespace {

struct Message {
  nlmsghdr header;
  // NLMSG_GOODSIZE is at most this.
  std::array<std::byte, 8192> payload;
};

// The kernel responds within the send, and continues a dump within each read. Returns the size.
int ReceiveMessages(const FileDescriptor& socket, Message& message) {
  const int size =
      CheckSystemCall(static_cast<int>(recv(socket.get(), &message, sizeof message, MSG_DONTWAIT)),
                      "receive an rtnetlink response");
  int error = 0;
  if (message.header.nlmsg_type == NLMSG_ERROR) {
    std::memcpy(&error, message.payload.data(), sizeof error);
  }
  if (error != 0) throw std::system_error(-error, std::generic_category(), "rtnetlink request");
  return size;
}

}  // namespace

void NetlinkRequest::Append(const void* data, size_t size) {
  const size_t offset = bytes_.size();
  bytes_.resize(offset + RTA_ALIGN(size));
  std::memcpy(&bytes_[offset], data, size);
}

NetlinkRequest& NetlinkRequest::AddAddress(uint16_t type, IpAddress address) {
  return address.is_ipv4()
             ? AddAttribute(type, htobe32(address.ipv4()))
             : AddAttribute(type, std::array{htobe64(address.high), htobe64(address.low)});
}

uint8_t GetAddressFamily(IpAddress address) { return address.is_ipv4() ? AF_INET : AF_INET6; }

RouteSocket::RouteSocket()
    : socket_(
          CheckSystemCall(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), "socket")) {}

void RouteSocket::SendMessage(uint16_t type, uint16_t flags, std::span<const std::byte> payload) {
  Message message{{static_cast<uint32_t>(NLMSG_LENGTH(payload.size())), type,
                   static_cast<uint16_t>(flags | NLM_F_REQUEST)}};
  std::ranges::copy(payload, message.payload.begin());
  CheckSystemCall(static_cast<int>(send(socket_.get(), &message, message.header.nlmsg_len, 0)),
                  "send an rtnetlink request");
}

std::vector<std::byte> RouteSocket::SendBytes(uint16_t type, uint16_t flags,
                                              std::span<const std::byte> payload) {
  SendMessage(type, flags, payload);
  Message message{};
  const int size = ReceiveMessages(socket_, message);
  return {message.payload.begin(), message.payload.begin() + (size - NLMSG_HDRLEN)};
}

std::vector<std::vector<std::byte>> RouteSocket::ReceiveDump() {
  std::vector<std::vector<std::byte>> entries;
  for (Message message{};;) {
    int64_t size = ReceiveMessages(socket_, message);
    for (const nlmsghdr* header = &message.header; NLMSG_OK(header, size);
         header = NLMSG_NEXT(header, size)) {
      if (header->nlmsg_type == NLMSG_DONE) return entries;
      const auto* payload = static_cast<const std::byte*>(NLMSG_DATA(header));
      entries.emplace_back(payload, payload + NLMSG_PAYLOAD(header, 0));
    }
  }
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
