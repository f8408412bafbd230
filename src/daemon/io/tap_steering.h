// Selects the queue of a TAP device for each packet, as tap_queue_layout.h describes.
//
// A destination that is slow pauses its queue, so it should have that queue to itself. A steering
// group, the packets with one hash of their destination and protocol, therefore moves to the queue
// with the fewest frames whenever none of its own is left in the device or the ToR. That cannot
// reorder them. The program counts each group's frames, and the ToR counts those that it has passed
// on. If that count lags, after a kill or a loss, the group only stays where it is.
#pragma once

#include <memory>

#include "base/ids.h"
#include "core/wire/byte_io.h"
#include "daemon/io/tap_programs.h"

namespace suvi {

// For TUNSETSTEERINGEBPF. It also counts the entered frames. Throws std::system_error.
FileDescriptor LoadSteeringProgram(const FileDescriptor& counter, Ipv4Address host_address);

// The ToR's part of a frame counter.
class TakenFrameLog {
 public:
  // Does nothing if `counter` is not open. Throws std::system_error.
  explicit TakenFrameLog(const FileDescriptor& counter);

  // For a frame of the device's queue `queue_index`. It counts at the next call of Flush, by which
  // the switch must have committed it: no frame may count twice.
  void Add(size_t queue_index, Bytes frame);
  void Flush();
  // Call it if all frames of `counts` have been taken or lost.
  void Settle(const SentFrameCounts& counts);
  // Whether frames have entered a queue, and are not known to be taken or lost.
  [[nodiscard]] bool HasPendingFrames() const;

 private:
  std::shared_ptr<FrameCounterValue> value_;
  std::optional<size_t> queue_index_;
  size_t group_index_ = 0;
};

}  // namespace suvi
