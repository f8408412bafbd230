// The holders are two processes that keep a copy of each host port's descriptors, so that devices,
// listeners and connections stay open while their ToR is dead; see journal/port-holders.md. They
// never read, write or poll them.
//
// An entry is a set of descriptors with a description, which the holders do not interpret. A port
// has a base entry, its device or listener, and then one for each connection. Ids ascend, and
// PortCommits::base_entry_id voids a port's older entries. So a copy that is outdated is harmless,
// and a start takes the union of both holders' entries.
//
// A request is one datagram to the holder's socket. Its text is the switch's name, and its one
// descriptor is a SOCK_SEQPACKET channel:
//
//   request          on the channel
//   kStore           ->  kEntry for each entry and kEnd, which closes all others; then kEntry and
//                        kErase for each change
//   kFetch           <-  kEntry for each entry, and kEnd
//   kReleasePort     <-  kEnd, once the entries of `port` are closed
//   kReleaseSwitch   <-  kEnd, once all are closed
//
// A ToR never waits for an answer to kStore: the holder's queue already keeps what was sent open.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/ids.h"
#include "base/units.h"

namespace suvi {

inline constexpr size_t kHolderCount = 2;

// Of its lock and log files. No switch's name has a plus sign.
inline std::string GetHolderName(size_t holder_index) {
  return "fabric+holder" + std::to_string(holder_index);
}
inline std::string GetHolderSocketName(size_t holder_index) {
  return GetHolderName(holder_index) + ".sock";
}

enum class HolderMessageKind : uint8_t {
  kStore,
  kFetch,
  kReleasePort,
  kReleaseSwitch,
  kEntry,
  kErase,
  kEnd
};

struct HolderMessage {
  HolderMessageKind kind{};
  HostPortIndex port = 0;
  uint64_t id = 0;
  std::string text;
  std::vector<FileDescriptor> descriptors;
};

// Messages of kind kEntry, by their id.
using HeldEntries = std::map<uint64_t, HolderMessage>;

// Without the descriptors.
std::vector<uint8_t> EncodeHolderMessage(const HolderMessage& message);
// Never blocks. Sets errno if it returns false.
bool SendHolderMessage(const FileDescriptor& socket, const HolderMessage& message);
// Whether `error`, an errno of SendHolderMessage or OpenHolderChannel, ends once the receiver
// reads.
bool IsCongestionError(int error);

enum class ReceiveStatus : uint8_t { kReceived, kEmpty, kClosed };
// Never blocks. Skips a message that is malformed or has lost descriptors.
ReceiveStatus ReceiveHolderMessage(const FileDescriptor& socket, HolderMessage& message);

// Returns a datagram socket that is connected to `name` in `directory`. If that fails, the result
// is not open, and errno is set.
FileDescriptor ConnectDatagramSocket(const std::filesystem::path& directory,
                                     const std::string& name);
// Sends `request`, and returns the caller's end of its channel. It fails in the same way.
FileDescriptor OpenHolderChannel(const std::filesystem::path& directory, size_t holder_index,
                                 HolderMessage request);

}  // namespace suvi
