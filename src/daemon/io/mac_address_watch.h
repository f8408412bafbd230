#pragma once

#include <deque>
#include <optional>

#include "core/config/address_plan.h"
#include "core/wire/ipv4.h"
#include "daemon/io/poll_set.h"

namespace suvi {

// Finds out when a device's MAC address changes, which Linux does not announce on the link.
class MacAddressWatch {
 public:
  // The device is in the calling thread's network namespace. `known_address`, unless it is zero,
  // is the address() of an earlier watch.
  MacAddressWatch(int device_index, const MacAddress& known_address);

  // As of the last UpdateAddress.
  [[nodiscard]] const MacAddress& address() const { return address_; }

  void AddToPoll(PollSet& poll_set) { poll_set.Add(socket_, POLLIN, events_); }
  // Call it after the poll. Returns true if the device or its IPv4 addresses may have changed.
  bool PollDeviceEvent();
  // Returns true if the address has changed since the previous call.
  bool UpdateAddress();
  // Whether UpdateAddress would return true.
  [[nodiscard]] bool IsOutdated() const { return ReadAddress().value_or(address_) != address_; }
  // Whether `frame` is IPv4 from an address that the device no longer has. ARP waits in no shaper,
  // and so tells whether another device behind the port has taken that address.
  [[nodiscard]] bool HasFormerSource(Bytes frame) const;

 private:
  [[nodiscard]] std::optional<MacAddress> ReadAddress() const;

  // It receives the changes of all devices in the namespace.
  FileDescriptor socket_;
  PollEvents events_ = 0;
  int device_index_;
  MacAddress address_;
  std::deque<MacAddress> former_addresses_;
};

}  // namespace suvi
