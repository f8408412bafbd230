#pragma once

#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "core/config/address_plan.h"
#include "daemon/io/qdisc_drop_reader.h"
#include "daemon/io/tap_device.h"

namespace suvi {

// What a HostPortIo passes to its successor besides its PortStorage: directly in a handover, and
// through the holders after a crash.
struct HostIoState {
  // It comes from the holders. Fields other than the descriptors can be as old as the port.
  bool is_recovered = false;
  bool is_tap = false;
  bool is_connected = false;
  // A stream port's listener and then its connections, oldest first in each class; or the TAP
  // device's queues and then its frame counter.
  std::vector<FileDescriptor> descriptors;

  // Only for a stream port.
  std::string socket_path;
  // Of the file that the listener was bound to.
  uint64_t socket_inode = 0;
  // Of the connections' entries in the holders.
  std::vector<uint64_t> connection_ids;

  // Only for a TAP port. The first is DeviceWatch::address.
  MacAddress device_mac{};
  TapProperties device_properties;
  // Only from TapHostPort::OpenDevice, just after it has opened the device.
  std::optional<TransmitStatistics> device_statistics;
  DeviceLocation device_location;
};

}  // namespace suvi
