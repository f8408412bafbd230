#pragma once

#include <optional>

#include "core/config/address_plan.h"
#include "core/wire/ip_packet.h"
#include "daemon/io/poll_set.h"

namespace suvi {

// Receives the kernel's notifications about a device, and follows its MAC address, whose change
// Linux does not announce on the link. No call takes the RTNL lock.
class DeviceWatch {
 public:
  struct Changes {
    // The device, its IPv4 addresses or its qdiscs may have changed.
    bool has_changed = false;
    // It may have been deleted, or moved to another namespace. Its index then means nothing.
    bool has_left = false;
    // Whether it passes received frames on, if a bridge has reported that.
    std::optional<bool> is_forwarding;
  };

  // The device is in the calling thread's network namespace. `known_address`, unless it is zero,
  // is the address() of an earlier watch.
  DeviceWatch(int device_index, const MacAddress& known_address);

  // As of the last UpdateAddress.
  [[nodiscard]] const MacAddress& address() const { return address_; }

  void AddToPoll(PollSet& poll_set) { poll_set.Add(socket_, POLLIN, events_); }
  [[nodiscard]] bool has_poll_event() const { return events_ != 0; }
  // Adds the notifications since the previous call to `changes`.
  void ReadChanges(Changes& changes);
  // Returns true if the address has changed since the previous call.
  bool UpdateAddress();
  // Whether the namespace has a device with the index.
  [[nodiscard]] bool HasDevice() const { return ReadAddress().has_value(); }
  // Whether UpdateAddress would return true.
  [[nodiscard]] bool IsOutdated() const { return ReadAddress().value_or(address_) != address_; }

 private:
  [[nodiscard]] std::optional<MacAddress> ReadAddress() const;

  // It receives the changes of all devices in the namespace.
  FileDescriptor socket_;
  PollEvents events_ = 0;
  int device_index_;
  MacAddress address_;
};

}  // namespace suvi
