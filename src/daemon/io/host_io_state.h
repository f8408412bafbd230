#pragma once

#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace suvi {

// What a HostPortIo passes to its successor in another process.
struct HostIoState {
  bool is_tap = false;
  bool is_connected = false;
  // A stream port's listener and then its connections, oldest first; or the TAP device.
  std::vector<FileDescriptor> descriptors;
  // Read from the host and not yet taken: frames behind their lengths. On a stream port, the last
  // may be incomplete.
  std::vector<uint8_t> input;

  // Only for a stream port.
  std::string socket_path;
  // Bytes of an oversized frame that have yet to be skipped.
  size_t skip_size = 0;
  // Bytes of the first staged frame that the host has already taken.
  size_t output_offset = 0;

  // Only for a TAP port.
  uint64_t kernel_drop_total = 0;
};

}  // namespace suvi
