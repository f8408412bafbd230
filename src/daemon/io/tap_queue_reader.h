#pragma once

#include "base/system_time.h"
#include "daemon/io/poll_set.h"
#include "daemon/io/taken_frame_log.h"
#include "daemon/io/tap_input_queue.h"

namespace suvi {

// Moves frames from the queues of a TAP device to a TapInputQueue. It takes one read from each
// queue in turn, and leaves a queue unread while that has its limit of backlog, which pauses its
// senders.
class TapQueueReader {
 public:
  struct Limits {
    // In bytes, of each queue for TCP. Nothing if the device cannot be paused.
    std::optional<size_t> tcp_backlog;
    // Of each other queue.
    size_t other_backlog = 0;
    // For kFragmentTimeout and the frames' push times.
    TimePoint (*get_time)() = GetMonotonicTime;
  };

  // What this object has read from a queue.
  struct Totals {
    uint64_t read_count = 0;
    uint64_t frame_count = 0;
    // At least the bytes of those frames.
    uint64_t size = 0;
  };

  // All arguments must outlive the object.
  TapQueueReader(std::span<const FileDescriptor> queues, const Limits& limits, TapInputQueue& input,
                 TakenFrameLog& log);

  void AddToPoll(PollSet& poll_set, bool can_read);
  // Call it after the poll. `paced_backlog` is the result of TapPacer::Poll.
  void BeginBatch(size_t paced_backlog = 0);
  // For input that has arrived since the poll.
  void ExpectInput() { may_have_events_ = true; }
  // True if ReadQueues has work that polling would not report.
  [[nodiscard]] bool HasReadableQueue() const { return GetReadableQueues().any(); }
  // The work in one batch is bounded. Returns true if it has read a frame.
  bool ReadQueues() { return (may_have_events_ || ready_queues_.any()) && ReadReadyQueues(); }
  // Of the device's queue from which the TapInputQueue's last frame came.
  [[nodiscard]] size_t GetLastQueueIndex() const {
    return input_.last_queue_index() - std::min(input_.last_queue_index(), first_layout_index_);
  }
  [[nodiscard]] const Totals& GetTotals(size_t index) const { return totals_[index]; }
  // Frames with an earlier push time may precede the host's last announcement.
  [[nodiscard]] TimePoint announcement_time() const { return announcement_time_; }
  // Returns those of `queues` whose rings are known to be empty now.
  TapQueueSet SelectEmptyQueues(TapQueueSet queues);

 private:
  // What kUnpausedQueue has got while the ToR did not run. Read at once, it would overflow the
  // port, so it is read as space becomes free, for as long as it shrinks. A flood does not.
  struct OutageBacklog {
    TimePoint start_time;
    uint64_t frame_count = 0;
    // Of the queue, at start_time.
    uint64_t pending_count = 0;
  };

  // The index in tap_queue_layout.h. The only queue of a pausable device is like that of TCP,
  // but its frames without a socket count as those of kUnpausedQueue where the device tells.
  [[nodiscard]] size_t GetLayoutIndex(size_t index) const { return first_layout_index_ + index; }
  [[nodiscard]] size_t GetBacklogLimit(size_t layout_index) const;
  [[nodiscard]] TapQueueSet GetReadableQueues() const;
  void UpdateOutageBacklog();
  void CollectEvents();
  bool ReadReadyQueues();
  // Returns false if the queue is empty.
  bool ReadQueue(size_t index, bool has_paused_queue);

  std::span<const FileDescriptor> queues_;
  Limits limits_;
  size_t first_layout_index_;
  TapInputQueue& input_;
  TakenFrameLog& log_;
  // Edge-triggered, so that all queues cost the switch's poll as much as one descriptor.
  FileDescriptor epoll_;
  PollEvents events_ = 0;
  bool may_have_events_ = true;
  // Both are by the index in queues_. The first are not known to be empty.
  TapQueueSet ready_queues_;
  std::array<Totals, kTapQueueCount> totals_;
  TimePoint announcement_time_ = TimePoint::min();
  std::optional<OutageBacklog> outage_backlog_;
  // Of kUnpausedQueue, as the previous batch began.
  uint64_t unpaused_pending_count_ = 0;
  // Of this batch.
  size_t paced_backlog_ = 0;
  size_t read_count_ = 0;
  size_t read_size_ = 0;
  bool is_input_file_full_ = false;
};

// Whether the ring of any of `queues` has a frame.
bool HasRingInput(std::span<const FileDescriptor> queues);
// Empties the rings, and returns the number of frames that they held.
size_t DiscardRingInput(std::span<const FileDescriptor> queues);

}  // namespace suvi
