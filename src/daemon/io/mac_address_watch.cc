#include "daemon/io/mac_address_watch.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace suvi {
namespace {

constexpr size_t kMaxFormerAddressCount = 16;
constexpr int kMaxReadsPerPoll = 64;

}  // namespace

MacAddressWatch::MacAddressWatch(int device_index, const MacAddress& known_address)
    : socket_(CheckSystemCall(
          socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE), "socket")),
      device_index_(device_index),
      address_(known_address) {
  const sockaddr_nl groups{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR};
  CheckSystemCall(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups),
                  "subscribe to device changes");
  if (address_ == MacAddress{}) address_ = ReadAddress().value_or(address_);
}

// Unlike an rtnetlink request, these calls do not take the RTNL lock.
std::optional<MacAddress> MacAddressWatch::ReadAddress() const {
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

bool MacAddressWatch::PollDeviceEvent() {
  if (std::exchange(events_, 0) == 0) return false;
  static_assert(offsetof(ifinfomsg, ifi_index) == offsetof(ifaddrmsg, ifa_index));
  struct Notification {
    nlmsghdr header;
    ifinfomsg device;
  };
  bool has_event = false;
  for (int count = 0; count < kMaxReadsPerPoll; ++count) {
    Notification notification{};
    // ENOBUFS stands for notifications that were dropped.
    if (recv(socket_.get(), &notification, sizeof notification, 0) < 0)
      return has_event || errno == ENOBUFS;
    has_event |= notification.device.ifi_index == device_index_;
  }
  return has_event;
}

bool MacAddressWatch::UpdateAddress() {
  const MacAddress address = ReadAddress().value_or(address_);
  if (address == address_) return false;
  std::erase(former_addresses_, address);
  if (former_addresses_.size() == kMaxFormerAddressCount) former_addresses_.pop_front();
  former_addresses_.push_back(std::exchange(address_, address));
  return true;
}

bool MacAddressWatch::HasFormerSource(Bytes frame) const {
  return frame.size() >= kEthernetHeaderSize &&
         LoadInteger<uint16_t>(&frame[2 * sizeof(MacAddress)]) == kIpv4EtherType &&
         std::ranges::any_of(former_addresses_, [&](const MacAddress& address) {
           return std::ranges::equal(address, frame.subspan(sizeof address, sizeof address));
         });
}

}  // namespace suvi
