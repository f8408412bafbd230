// What a driver gives a ToR so that its packets outlive the process; see docs/custody.md.
#pragma once

#include <bitset>
#include <functional>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace suvi {

// Memory that outlives the process, such as a mapped file. Its layout does not depend on the
// configuration. The core touches a chunk only after this process has allocated or reopened it.
class CustodyMemory {
 public:
  static constexpr size_t kChunkSize = 64 << 10;

  virtual ~CustodyMemory() = default;

  // Page-aligned, constant, and no shorter than what an earlier process has allocated. See
  // GetMaxCustodySize.
  [[nodiscard]] virtual MutableBytes bytes() const = 0;
  // Makes the kChunkSize bytes at `offset` safe to access, and keeps their contents; bytes that
  // did not exist are zero. Returns false if there is no space.
  virtual bool Allocate(size_t offset) = 0;
  // The same for a chunk that an earlier process has allocated. False only if the chunk is gone.
  virtual bool Reopen(size_t offset) { return Allocate(offset); }
  // False if the little space that is left should not go to further packets.
  virtual bool HasSpareSpace() { return true; }
  // Returns whole chunks to the system, whether they are allocated or not. They become zero.
  virtual void Release(size_t offset, size_t size) = 0;

  // If set, it is called between any two stores whose order matters. The simulator throws from it.
  std::function<void()> step_observer;
};

// How far the previous process came in its last SwitchOutput::WriteFrames.
struct WriteProgress {
  static constexpr size_t kMaxFrameCount = 1024;

  // SwitchCounters::commits.count during that call. If the call was not the interrupted one, the
  // other fields are ignored, so a driver zeroes them first and stores this one second.
  uint64_t commit_count = 0;
  // On a stream: the bytes that the host has, from the first frame's length prefix on.
  uint64_t written_size = 0;
  // On a port that writes frames in any order: by their index in the call. A frame that is started
  // and not finished is in doubt, and is not written again.
  std::bitset<kMaxFrameCount> started_frames;
  std::bitset<kMaxFrameCount> finished_frames;
};

// The core's part of a host connection that stays open across a handover.
struct HostConnectionState {
  bool is_connected = false;
  // Of the packets that wait for the host. Their ingress ToRs send them to the successor again.
  uint16_t max_packet_size = 0;
};

// What a switch starts from. A switch without host ports needs none of it.
struct InheritedState {
  // Must outlive the switch. It is empty at the first start and after a wipe. If null, a ToR uses
  // memory of its own.
  CustodyMemory* memory = nullptr;
  // The driver keeps its source unchanged until the switch is constructed.
  WriteProgress write_progress;
  // Only in a handover: by host port.
  std::optional<std::vector<HostConnectionState>> connections;
  // The ports that still have the connection that the previous process knew of.
  std::bitset<kMaxHostsPerRack> kept_connections;
};

}  // namespace suvi
