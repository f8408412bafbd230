#pragma once

#include <memory>
#include <vector>

#include "base/units.h"
#include "core/wire/byte_io.h"
#include "daemon/io/tap_programs.h"

namespace suvi {

// The ToR's part of a frame counter; see tap_steering.h. No frame may count twice, so the switch
// must have committed what it counts here.
class TakenFrameLog {
 public:
  // Does nothing if `counter` is not open. Throws std::system_error.
  explicit TakenFrameLog(const FileDescriptor& counter);

  // Both are for frames of the device's queue `queue_index`. The first is for a read, and the
  // second for frames of one flow that leave the port. These count at the next call of Flush.
  void AddRead(size_t queue_index, Bytes frame, size_t frame_count);
  void AddTaken(size_t queue_index, Bytes frame, size_t frame_count = 1);
  void Flush();
  // Call it if the device and the port were found empty after `counts` was read. Returns false and
  // does nothing if frames are missing, unless `is_synchronized` as in TransmitStatistics.
  bool Settle(const SentFrameCounts& counts, bool is_synchronized);
  // As ReadFrameCounter, without a system call.
  [[nodiscard]] std::optional<SentFrameCounts> ReadSentCounts() const {
    return value_ ? std::optional(value_->sent) : std::nullopt;
  }
  // The frames that have entered a queue, and are not known to be taken or lost.
  [[nodiscard]] uint64_t CountPendingFrames(size_t queue_index) const;
  [[nodiscard]] bool HasPendingFrames() const;

  // Whether the device is a user's, and has the fabric's qdisc.
  [[nodiscard]] bool is_adopted() const { return value_ && value_->former_ring_length != 0; }
  // For a frame of such a device, before AddRead: whether its flow slot has an unread packet that
  // is TCP or has a socket. So a flood in that slot cannot get a socket's frames dropped.
  [[nodiscard]] bool IsPausable(Bytes frame) const;
  [[nodiscard]] bool HasUnreadAnnouncement() const;

  enum class SourceAge : uint8_t {
    kUnknown,
    // The frame is of ARP or neighbor discovery, and the previous such one had another source.
    kNew,
    // The last such frame had another source, and may have passed this one in the device.
    kFormer,
  };
  // Call it once for each read.
  SourceAge CheckSource(Bytes frame, size_t frame_count);

  // See FrameCounterValue. Both are null without a counter.
  [[nodiscard]] uint64_t* steering_hash() const {
    return value_ ? &value_->steering_hash : nullptr;
  }
  [[nodiscard]] uint64_t* former_ring_length() const {
    return value_ ? &value_->former_ring_length : nullptr;
  }

 private:
  // A datagram whose first fragment was read, and still counts in its flow slot.
  struct OpenDatagram {
    uint64_t hash;
    size_t queue_index;
    size_t slot_index;
    TimePoint expiry_time;
  };

  void LeaveFlowSlot(size_t slot_index, size_t queue_index, Bytes frame, size_t frame_count);
  // Returns null unless exactly one class's group can have the frame.
  [[nodiscard]] SteeringChoice* FindGroup(size_t queue_index, Bytes frame) const;

  std::shared_ptr<FrameCounterValue> value_;
  // Oldest first.
  std::vector<OpenDatagram> open_datagrams_;
  // What Flush has yet to count.
  size_t frame_count_ = 0;
  size_t queue_index_ = 0;
  SteeringChoice* group_ = nullptr;
  // The begun_count at the last Settle that covered all choices.
  uint64_t settled_count_ = 0;
};

}  // namespace suvi
