#pragma once

#include <string>

#include "core/config/address_plan.h"
#include "daemon/io/route_socket.h"

namespace suvi {

// A host's neighbor entries for its gateway and its rack's other IPv4 hosts, which all have the
// ToR's MAC address. While Linux resolves a missing entry, it keeps packets in a queue that drops
// them uncounted, and that later packets overtake.
class PermanentNeighbors {
 public:
  // The device is in the calling thread's network namespace. `addresses` must outlive the object.
  PermanentNeighbors(const AddressPlan& addresses, HostLocation host, int device_index)
      : addresses_(addresses), host_(host), device_index_(device_index) {}

  // Replaces existing entries. Throws std::system_error.
  void AddEntries();
  // For a device that is a bridge's port. Nothing else teaches the bridge the ToR's MAC address
  // while the host only sends, and the copies that it floods are charged to no socket. Throws
  // std::system_error.
  void AddBridgeEntry();
  // For other requests in the namespace, which then need no descriptor of their own.
  RouteSocket& socket() { return socket_; }

 private:
  RouteSocket socket_;
  const AddressPlan& addresses_;
  HostLocation host_;
  int device_index_;
};

// Deletes the permanent entries with a ToR's MAC address from a device in the calling thread's
// network namespace and from its bridge, if the caller has the right to.
void RemovePermanentNeighbors(const std::string& device_name);

}  // namespace suvi
