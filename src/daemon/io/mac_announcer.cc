#include "daemon/io/mac_announcer.h"

#include <net/if.h>
#include <sys/ioctl.h>

#include <system_error>

#include "core/gateway/neighbor.h"
#include "daemon/io/tap_programs.h"

namespace suvi {
namespace {

// A frame with a former address can follow an announcement.
constexpr Duration kAnnouncementInterval = Neighbor::kRequestInterval / 10;
// The host may have deleted the address's local route.
constexpr Duration kMaxActivationTime = std::chrono::seconds(3);

}  // namespace

bool MacAnnouncer::Update(TimePoint now, TimePoint connection_time, bool has_changed) {
  has_changed |= std::exchange(connection_time_, connection_time) != connection_time;
  if (!has_changed && !is_activating_) return false;
  const int flags = ReadFlags();
  bool is_accepted = false;
  is_activating_ = false;
  if ((flags & IFF_NOARP) != 0 && addresses_.has_ipv6()) {
    const IpAddress address = addresses_.GetIpv6HostAddress(host_);
    is_accepted = AcceptsAddress(address);
    is_activating_ = !is_accepted && (flags & IFF_UP) != 0 &&
                     now < connection_time + kMaxActivationTime && HasIpv6Address(address);
  }
  is_accepted |= (flags & IFF_NOARP) != 0 && AcceptsAddress(addresses_.GetHostAddress(host_));
  return std::exchange(next_time_, is_accepted ? now : kNever) != kNever && !is_accepted;
}

void MacAnnouncer::Announce(TimePoint now, const MacAddress& mac,
                            const std::function<void(Bytes)>& visit) {
  if (now < next_time_) return;
  next_time_ = now + kAnnouncementInterval;
  // A gratuitous ARP request (RFC 5227, section 2.3).
  std::array<uint8_t, 42> frame;
  ByteWriter writer(frame.data());
  writer.WriteBytes(kBroadcastMac);
  writer.WriteBytes(mac);
  writer.Write<uint16_t>(kArpEtherType);
  writer.Write<uint64_t>(0x0001'0800'06'04'0001);
  for (const MacAddress& address : {mac, MacAddress{}}) {
    writer.WriteBytes(address);
    writer.Write<uint32_t>(addresses_.GetHostAddress(host_));
  }
  visit(frame);
}

int MacAnnouncer::ReadFlags() const {
  ifreq request{};
  request.ifr_ifindex = device_index_;
  const int socket = socket_.descriptor().get();
  const bool has_flags =
      ioctl(socket, SIOCGIFNAME, &request) == 0 && ioctl(socket, SIOCGIFFLAGS, &request) == 0;
  return has_flags ? request.ifr_flags : 0;
}

bool MacAnnouncer::HasIpv6Address(IpAddress address) try {
  const ifaddrmsg header{.ifa_family = AF_INET6, .ifa_index = static_cast<uint32_t>(device_index_)};
  socket_.SendRequest(RTM_GETADDR, 0, NetlinkRequest(header).AddAddress(IFA_ADDRESS, address));
  return true;
} catch (const std::system_error&) {
  return false;
}

bool MacAnnouncer::AcceptsAddress(IpAddress address) try {
  const std::vector<std::byte> response = socket_.SendRequest(
      RTM_GETROUTE, 0,
      NetlinkRequest(rtmsg{.rtm_family = GetAddressFamily(address),
                           .rtm_dst_len = static_cast<uint8_t>(address.bit_count()),
                           .rtm_flags = RTM_F_FIB_MATCH})
          .AddAddress(RTA_DST, address));
  const int index = ReadAttribute<rtmsg, int>(response, RTA_OIF);
  return response.at(offsetof(rtmsg, rtm_type)) == std::byte{RTN_LOCAL} &&
         (index == device_index_ || index == kLoopbackIndex);
} catch (const std::system_error&) {
  return false;
}

}  // namespace suvi
