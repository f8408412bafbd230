#include "daemon/io/carrier_watch.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/if.h>
#include <sys/ioctl.h>

#include <system_error>
#include <utility>

#include "base/errors.h"

namespace suvi {
namespace {

// While the interface is running. Otherwise the route is looked up in each probe period, since it
// may move to another interface.
constexpr Duration kRouteLookupInterval = std::chrono::seconds(1);
// IFF_RUNNING is set just before the interface's queue and its peer can take the ARP request.
constexpr Duration kCarrierSettleTime = std::chrono::milliseconds(5);
// Listing the interfaces can wait for the RTNL lock, so all links share a result for this long.
constexpr Duration kCarrierListInterval = std::chrono::milliseconds(100);

template <uint16_t kType, typename Value>
struct alignas(RTA_ALIGNTO) Attribute {
  explicit Attribute(Value payload) : value(payload) {}

  rtattr header{RTA_LENGTH(sizeof(Value)), kType};
  Value value;
};

// Policy rules and multipath routes can depend on all of these fields.
struct RouteRequest {
  RouteRequest(Endpoint source, Endpoint destination)
      : source_address(htonl(source.address)),
        source_port(htons(source.port)),
        destination_address(htonl(destination.address)),
        destination_port(htons(destination.port)) {}

  rtmsg header{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32};
  Attribute<RTA_IP_PROTO, uint8_t> protocol{IPPROTO_UDP};
  Attribute<RTA_SRC, uint32_t> source_address;
  Attribute<RTA_SPORT, uint16_t> source_port;
  Attribute<RTA_DST, uint32_t> destination_address;
  Attribute<RTA_DPORT, uint16_t> destination_port;
};

}  // namespace

CarrierWatch::CarrierWatch(const SwitchConfig& config)
    : config_(config),
      ioctl_socket_(CheckSystemCall(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket")),
      paths_(config.ports.size()) {}

// Neither call takes the RTNL lock.
void CarrierWatch::LookUpRoute(PortIndex port) {
  const RouteRequest request(config_.endpoint, config_.ports[port].neighbor_endpoint);
  Path& path = paths_[port];
  path.interface = {};
  try {
    const std::vector<std::byte> route = route_socket_.SendRequest(RTM_GETROUTE, 0, request);
    path.interface_index = path.interface.ifr_ifindex = ReadAttribute<rtmsg, int>(route, RTA_OIF);
    path.next_hop = ReadAttribute<rtmsg>(route, RTA_GATEWAY, request.destination_address.value);
  } catch (const std::system_error&) {
    return;
  }
  if (ioctl(ioctl_socket_.get(), SIOCGIFNAME, &path.interface) != 0) path.interface = {};
}

void CarrierWatch::DeleteUnresolvedEntry(const Path& path) try {
  struct Request {
    ndmsg header;
    Attribute<NDA_DST, uint32_t> address;
  };
  const Request request{{.ndm_family = AF_INET, .ndm_ifindex = path.interface_index},
                        Attribute<NDA_DST, uint32_t>(path.next_hop)};
  const std::vector<std::byte> response = route_socket_.SendRequest(RTM_GETNEIGH, 0, request);
  ndmsg entry{};
  std::memcpy(&entry, response.data(), std::min(sizeof entry, response.size()));
  if (entry.ndm_state == NUD_INCOMPLETE)
    route_socket_.SendRequest(RTM_DELNEIGH, NLM_F_ACK, request);
} catch (const std::system_error&) {
  // There is no entry, or the process lacks CAP_NET_ADMIN.
}

bool CarrierWatch::HasAnyCarrier(TimePoint now) {
  if (now < carrier_expiry_time_) return has_any_carrier_;
  carrier_expiry_time_ = now + kCarrierListInterval;
  ifaddrs* list = nullptr;
  has_any_carrier_ = getifaddrs(&list) != 0;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    has_any_carrier_ |=
        (entry->ifa_flags & IFF_LOOPBACK) == 0 && (entry->ifa_flags & IFF_LOWER_UP) != 0;
  }
  freeifaddrs(list);
  return has_any_carrier_;
}

bool CarrierWatch::CanSend(PortIndex port, TimePoint now) {
  Path& path = paths_[port];
  const bool was_down = path.down_time > path.running_time;
  if (now >= path.lookup_time + (was_down ? config_.probe_period() : kRouteLookupInterval)) {
    LookUpRoute(port);
    path.lookup_time = now;
  }
  if (path.interface.ifr_name[0] == '\0') return true;
  if (ioctl(ioctl_socket_.get(), SIOCGIFFLAGS, &path.interface) != 0) {
    path.interface = {};
    return true;
  }
  if ((path.interface.ifr_flags & IFF_RUNNING) == 0) {
    path.down_time = now;
    // A longer outage ends the sessions anyway.
    if (now > path.running_time + config_.settings.hold_timeout + config_.arp_retry_interval)
      return true;
    path.has_other_carrier = path.has_other_carrier || HasAnyCarrier(now);
    return path.has_other_carrier;
  }
  if (!std::exchange(path.has_other_carrier, false) && was_down)
    path.resume_time = now + kCarrierSettleTime;
  if (was_down) path.repair_time = now + kCarrierSettleTime;
  if (now >= path.repair_time) {
    path.repair_time = kNever;
    DeleteUnresolvedEntry(path);
  }
  path.running_time = now;
  return now >= path.resume_time;
}

}  // namespace suvi
