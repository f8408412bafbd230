// A stream host's further connections, which only send. Each has a traffic class, which the client
// names in the address that it binds, so the ToR knows it at the accept and after any crash.
#pragma once

#include "base/file_descriptor.h"
#include "base/traffic_class.h"

namespace suvi {

// Call it before connect(2). The default class is that of the main connection, and needs no call.
// Throws std::system_error.
void BindClassAddress(const FileDescriptor& socket, TrafficClass traffic_class);
// For an accepted connection, also one whose client has closed.
TrafficClass GetConnectionClass(const FileDescriptor& socket);

}  // namespace suvi
