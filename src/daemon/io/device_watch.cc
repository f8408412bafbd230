#include "daemon/io/device_watch.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

// After <netinet/in.h>, whose definitions it would otherwise repeat.
#include <linux/if_bridge.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "daemon/io/route_socket.h"

namespace suvi {
namespace {

constexpr int kMaxReadsPerPoll = 64;

}  // namespace

DeviceWatch::DeviceWatch(int device_index, const MacAddress& known_address)
    : socket_(CheckSystemCall(
          socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE), "socket")),
      device_index_(device_index),
      address_(known_address) {
  const sockaddr_nl groups{
      .nl_family = AF_NETLINK,
      .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR | RTMGRP_TC};
  CheckSystemCall(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups),
                  "subscribe to device changes");
  if (address_ == MacAddress{}) address_ = ReadAddress().value_or(address_);
}

// Unlike an rtnetlink request, these calls do not take the RTNL lock.
std::optional<MacAddress> DeviceWatch::ReadAddress() const {
  ifreq request{};
  request.ifr_ifindex = device_index_;
  if (ioctl(socket_.get(), SIOCGIFNAME, &request) != 0 ||
      ioctl(socket_.get(), SIOCGIFHWADDR, &request) != 0) {
    return std::nullopt;
  }
  MacAddress address;
  std::memcpy(address.data(), request.ifr_hwaddr.sa_data, address.size());
  return address;
}

void DeviceWatch::ReadChanges(Changes& changes) {
  events_ = 0;
  static_assert(offsetof(ifinfomsg, ifi_index) == offsetof(ifaddrmsg, ifa_index) &&
                offsetof(ifinfomsg, ifi_index) == offsetof(tcmsg, tcm_ifindex));
  struct Notification {
    nlmsghdr header;
    ifinfomsg device;
    std::array<std::byte, 1024> attributes;
  };
  for (int count = 0; count < kMaxReadsPerPoll; ++count) {
    Notification notification;
    const ssize_t size = recv(socket_.get(), &notification, sizeof notification, 0);
    if (size < 0) {
      // ENOBUFS stands for notifications that were dropped.
      changes.has_left |= errno == ENOBUFS;
      return;
    }
    const ssize_t attribute_size = size - ssize_t{offsetof(Notification, attributes)};
    const uint16_t type = notification.header.nlmsg_type;
    // The ToR itself causes RTM_NEWQDISC whenever it renews a credit.
    if (attribute_size < 0 || notification.device.ifi_index != device_index_ ||
        type == RTM_NEWQDISC) {
      continue;
    }
    changes.has_changed = true;
    if (notification.device.ifi_family != AF_BRIDGE) {
      changes.has_left |= type == RTM_DELLINK;
      continue;
    }
    const auto state = FindAttribute(
        FindAttribute(std::span(notification.attributes).first(attribute_size), IFLA_PROTINFO),
        IFLA_BRPORT_STATE);
    if (type == RTM_NEWLINK && !state.empty()) {
      changes.is_forwarding = state[0] == std::byte{BR_STATE_FORWARDING};
    }
  }
}

bool DeviceWatch::UpdateAddress() {
  const MacAddress address = ReadAddress().value_or(address_);
  if (address == address_) return false;
  address_ = address;
  return true;
}

}  // namespace suvi
