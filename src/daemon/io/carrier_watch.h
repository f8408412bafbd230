#pragma once

#include <net/if.h>

#include "base/units.h"
#include "core/config/switch_config.h"
#include "daemon/io/route_socket.h"

namespace suvi {

// Says when not to send to a neighbor on another machine, because the route's interface has lost
// its carrier.
//
// Linux evicts its ARP entries with the carrier. A datagram during the outage creates an unresolved
// one, whose request is lost and repeated only a second later, so the next loss of the carrier can
// come first. Without that entry, the first datagram after the outage causes a request at once.
// The kernel clears IFF_RUNNING before the eviction, so a check before each send sees it in time.
//
// Nothing is withheld if any interface but loopback has a carrier. A firewall mark or a multipath
// route may lead there, which no route lookup shows, and a dormant interface may carry traffic.
// Those datagrams, or another program's, still create the entry. So a process with CAP_NET_ADMIN
// also deletes it when the carrier returns.
class CarrierWatch {
 public:
  // `config` must outlive the object.
  explicit CarrierWatch(const SwitchConfig& config);

  [[nodiscard]] bool CanSend(PortIndex port, TimePoint now);
  [[nodiscard]] std::array<int, 2> GetDescriptors() const {
    return {route_socket_.descriptor().get(), ioctl_socket_.get()};
  }

 private:
  struct Path {
    // Its name is empty if there is no route.
    ifreq interface {};
    int interface_index = 0;
    // In network byte order.
    uint32_t next_hop = 0;
    TimePoint lookup_time = TimePoint::min();
    // When an interface of this path was last found running, and last found not running.
    TimePoint running_time = TimePoint::min();
    TimePoint down_time = TimePoint::min();
    // Some interface has had a carrier since running_time, or this one has never run.
    bool has_other_carrier = true;
    // No datagram is sent before this time.
    TimePoint resume_time = TimePoint::min();
    // When to call DeleteUnresolvedEntry.
    TimePoint repair_time = kNever;
  };

  void LookUpRoute(PortIndex port);
  void DeleteUnresolvedEntry(const Path& path);
  [[nodiscard]] bool HasAnyCarrier(TimePoint now);

  const SwitchConfig& config_;
  RouteSocket route_socket_;
  FileDescriptor ioctl_socket_;
  // The last result of HasAnyCarrier, and when it expires.
  bool has_any_carrier_ = true;
  TimePoint carrier_expiry_time_ = TimePoint::min();
  // By port.
  std::vector<Path> paths_;
};

}  // namespace suvi
