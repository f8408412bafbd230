#pragma once

#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace suvi {

// What a HostPortIo passes to its successor in a handover, besides its PortStorage.
struct HostIoState {
  bool is_tap = false;
  bool is_connected = false;
  // A stream port's listener and then its connections, oldest first; or the TAP device.
  std::vector<FileDescriptor> descriptors;

  // Only for a stream port.
  std::string socket_path;
  // Bytes of the first staged frame that the host has already taken.
  size_t output_offset = 0;

  // Only for a TAP port.
  uint64_t kernel_drop_total = 0;
};

}  // namespace suvi
