// What a switch process passes to its successor, beside its custody memory. The file that carries
// it is a CBOR map (RFC 8949) of ProcessState, with a null for each descriptor. A release may add
// keys, which older ones ignore. Any other change needs a new kHandoverVersion.
#pragma once

#include "core/config/switch_config.h"
#include "core/custody/custody_interface.h"
#include "daemon/io/host_io_state.h"

namespace suvi {

inline constexpr int kHandoverVersion = 5;

struct ProcessState {
  Endpoint endpoint;
  std::vector<HostConnectionState> connections;
  std::vector<HostIoState> host_ports;
  // Those with a client or unread frames, which the successor must keep.
  std::vector<HostPortIndex> used_ports;
};

// The description of a holder's entry. The descriptors of the result are not open, and a field that
// `text` lacks has its default. Throws OperationError if `text` is malformed.
std::string EncodeHostIoState(const HostIoState& state);
HostIoState DecodeHostIoState(const std::string& text);

// Returns an anonymous file.
FileDescriptor WriteStateFile(const ProcessState& state);
// The descriptors of the result are not open. Throws OperationError for a malformed file or another
// version.
ProcessState ReadStateFile(const FileDescriptor& file);

}  // namespace suvi
