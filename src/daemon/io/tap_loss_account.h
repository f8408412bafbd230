#pragma once

#include "daemon/io/port_storage.h"
#include "daemon/io/qdisc_drop_reader.h"

namespace suvi {

// Counts the frames that the kernel loses between a TAP host and its ToR, also while no process
// has the device open.
//
// The kernel's drop counters are prompt, but count a large segment once, and omit the queues that
// it empties when a ToR dies or the host sets its device down. Whenever those queues are empty, the
// device's sent-frame counter therefore settles the account: each frame that was sent and not read
// is lost. An account that begins without that counter uses the root qdisc's dequeued_count, which
// is a lower bound on the sent frames.
class TapLossAccount {
 public:
  // Continues the port's stored account if that has `device_id`. Otherwise the frames that the
  // port has read are not of this device, and the losses in `baseline` are not of this port. Call
  // it after the port's input has been recovered.
  TapLossAccount(const PortStorage& storage, uint64_t device_id, bool is_inherited,
                 const TransmitStatistics& baseline);

  // Whether the constructor would continue the stored account, and so needs no baseline.
  [[nodiscard]] static bool HasStoredAccount(const PortStorage& storage, uint64_t device_id);

  // `is_device_empty` must have been determined after `statistics`. Returns true if another update
  // must follow, even without further input.
  [[nodiscard]] bool Update(const TransmitStatistics& statistics, bool is_device_empty);
  // Call it when another port has replaced this one, whose reads are not of this device.
  void EndReads() { final_read_count_ = GetReadFrameCount(); }
  // For a device that is closed. `frame_count` frames were in its queues.
  void Finish(const TransmitStatistics& statistics, uint64_t frame_count);
  // Finishes the stored account of a device that was removed while the ToR was dead, if there is
  // one. `sent_count` is of such a device that no command has reported.
  static void FinishRemovedDevice(const PortStorage& storage, uint64_t sent_count = 0);

 private:
  [[nodiscard]] uint64_t GetReadFrameCount() const;
  // Returns the number of frames that the host has sent and the port has not read, or 0 if unknown.
  [[nodiscard]] uint64_t CountMissingFrames(const TransmitStatistics& statistics) const;
  void CountLosses(const TransmitStatistics& statistics, uint64_t frame_count, bool should_settle);

  PortStorage storage_;
  TapLossCommit state_;
  bool uses_dequeued_count_ = false;
  std::optional<uint64_t> final_read_count_;
  // The previous update found empty queues, and missing frames that were not counted.
  bool is_loss_suspected_ = false;
};

}  // namespace suvi
