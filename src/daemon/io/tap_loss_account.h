#pragma once

#include "daemon/io/port_storage.h"
#include "daemon/io/qdisc_drop_reader.h"

namespace suvi {

// Counts the frames that the kernel loses between a TAP host and its ToR, also while no process
// has the device open.
//
// The kernel's drop counters are prompt, but count a large segment once, and omit the queues that
// it empties when the host sets its device down or the last process closes it. Whenever those
// queues are empty, the device's frame counter therefore settles the account: each frame that has
// entered a queue and was not read is lost. A frame that was offered and has entered none is lost
// if the device was closed, and otherwise the host's own filters have taken it. An account that
// begins without a frame counter uses the root qdisc's dequeued_count, a lower bound on the sent
// frames.
class TapLossAccount {
 public:
  // Continues the port's stored account if that has `device_id`. Otherwise the frames that the
  // port has read are not of this device, and the losses in `baseline` are not of this port. Call
  // it after the port's input has been recovered.
  TapLossAccount(const PortStorage& storage, uint64_t device_id, bool is_multi_queue,
                 const TransmitStatistics& baseline);

  // Whether the constructor would continue the stored account, and so needs no baseline.
  [[nodiscard]] static bool HasStoredAccount(const PortStorage& storage, uint64_t device_id) {
    return storage.port_commits().tap_loss.Get().device_id == device_id;
  }

  // For a device that no process has had open until `statistics`.
  void HandleOpening(const TransmitStatistics& statistics);
  // `is_device_empty` must have been determined after `statistics`. Returns true if another update
  // must follow, even without further input.
  [[nodiscard]] bool Update(const TransmitStatistics& statistics, bool is_device_empty);
  // Call it when another port has replaced this one, whose reads are not of this device.
  void EndReads() { final_read_count_ = GetReadFrameCount(); }
  // For a device that is closed. `frame_count` frames were in its queues.
  void Finish(const TransmitStatistics& statistics, uint64_t frame_count);

  // Finishes the stored account, whose device was removed while the ToR was dead, with `counts` or
  // else with those of ReportRemovedDevice. A repeated call counts nothing.
  static void FinishRemovedDevice(const PortStorage& storage,
                                  const std::optional<SentFrameCounts>& counts);
  // Counts the frames of the reported devices that no ToR has opened.
  static void CountUnopenedDevices(const PortStorage& storage);

 private:
  [[nodiscard]] uint64_t GetReadFrameCount() const;
  // Returns the number of frames that the host has sent and the port has not read, or 0 if unknown.
  [[nodiscard]] uint64_t CountMissingFrames(const TransmitStatistics& statistics) const;
  // Adds the kernel's new drops, and attributes the frames that have entered no queue since the
  // previous statistics.
  void AddStatistics(const TransmitStatistics& statistics, bool are_unqueued_frames_lost);
  void Settle(const TransmitStatistics& statistics);
  void Commit();

  PortStorage storage_;
  TapLossCommit state_;
  bool is_multi_queue_;
  // state_.lost_count as of the last Commit, and the misaddressed frames since.
  uint64_t committed_lost_count_ = 0;
  uint64_t misaddressed_count_ = 0;
  std::optional<uint64_t> final_read_count_;
  // The previous statistics had frames in a qdisc that precedes the count of entered frames.
  bool had_uncounted_backlog_ = false;
  // The previous update found empty queues, and missing frames that were not counted.
  bool is_loss_suspected_ = false;
};

// For a command that has removed a port's device, whose counter has `counts`. The ToR counts the
// frames that it has not read, at its next start or reload. A repeated call does nothing.
void ReportRemovedDevice(PortCommits& commits, uint64_t device_id, const SentFrameCounts& counts);
// For a dead ToR: whether the queues of the port's device have frames that are neither read nor
// counted as lost. That includes the frames that the kernel has dropped since the ToR's death.
bool HasUnreadFrames(const PortStorage& storage, uint64_t device_id, const SentFrameCounts& counts);

}  // namespace suvi
