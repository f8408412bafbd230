// Everything that a switch process passes to its successor, and the file that carries it:
//
//   header_size:8 header packet...
//
// The header is a CBOR map (RFC 8949) of ProcessState, with the size of each packet in place of its
// bytes and a null for each descriptor. A release may add keys, which older ones ignore. Any other
// change needs a new kHandoverVersion.
#pragma once

#include "base/memory_map.h"
#include "core/config/switch_config.h"
#include "core/transport/handover_state.h"
#include "daemon/io/host_io_state.h"

namespace suvi {

inline constexpr int kHandoverVersion = 2;

struct ProcessState {
  Endpoint endpoint;
  EdgeState edge;
  std::vector<HostIoState> host_ports;
  // After ReadStateFile: the memory into which `edge` points.
  std::optional<MemoryMap> file_map;
};

// Returns an anonymous file.
FileDescriptor WriteStateFile(const ProcessState& state);
// The descriptors of the result are not open. Throws OperationError for a malformed file or another
// version.
ProcessState ReadStateFile(const FileDescriptor& file);

}  // namespace suvi
