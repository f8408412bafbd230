// Tells the core the MAC address of a TAP device that has IFF_NOARP, and so answers no request.
//
// Linux deletes even permanent neighbor entries when a device changes its MAC address. Packets then
// wait for ARP in a queue that later ones overtake, and that a paused ToR lets expire. With
// IFF_NOARP, nothing waits: a packet without an entry goes to the device's own MAC address.
#pragma once

#include <functional>

#include "base/units.h"
#include "core/config/address_plan.h"
#include "core/wire/ip_packet.h"
#include "daemon/io/route_socket.h"

namespace suvi {

// No call takes the RTNL lock.
class MacAnnouncer {
 public:
  // The device is in the calling thread's network namespace. `addresses` must outlive the object.
  MacAnnouncer(const AddressPlan& addresses, HostLocation host, int device_index)
      : addresses_(addresses), host_(host), device_index_(device_index) {}

  // Call it in each batch. `connection_time` is when the device last came up or changed its MAC
  // address. Returns true if the device has given up the host's addresses, so that the announced
  // MAC address is no longer the host's.
  bool Update(TimePoint now, TimePoint connection_time, bool has_changed);
  // Linux activates an IPv6 address on another thread after its device has come up, and discards
  // the packets for it until then.
  [[nodiscard]] bool is_activating() const { return is_activating_; }
  // Now and then, passes to `visit` the frame with which the device would announce `mac`.
  void Announce(TimePoint now, const MacAddress& mac, const std::function<void(Bytes)>& visit);

 private:
  [[nodiscard]] int ReadFlags() const;
  // False if another device has it, such as a bridge, which then answers for itself.
  bool AcceptsAddress(IpAddress address);
  bool HasIpv6Address(IpAddress address);

  const AddressPlan& addresses_;
  HostLocation host_;
  int device_index_;
  RouteSocket socket_;
  bool is_activating_ = false;
  TimePoint connection_time_;
  // kNever while there is nothing to announce.
  TimePoint next_time_ = kNever;
};

}  // namespace suvi
