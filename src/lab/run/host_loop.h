#pragma once

#include <poll.h>

#include <stop_token>

#include "base/switch_counters.h"
#include "lab/run/host_connection.h"
#include "scheduler/batch_scheduler.h"

namespace suvi {

inline constexpr Duration kMinStallDuration = std::chrono::milliseconds(60);

// The event loop of one thread's hosts. It wakes for input, for a host's deadline or for Wake, as
// often as a BatchScheduler allows: system calls and wake-ups, not packets, are its cost.
class HostLoop {
 public:
  // `phases` are as for BatchScheduler.
  HostLoop(Duration batch_interval, BatchCycle cycle);

  // Call before Run.
  void AddConnection(HostConnection connection, Rate link_rate);
  // Returns after a stop request. Even if it throws, the connections are closed.
  void Run(const std::stop_token& stop_token);

  // These are thread-safe.
  // The only descriptor that Wake uses.
  [[nodiscard]] int wake_descriptor() const { return wake_event_.get(); }
  // Makes the loop read its hosts' deadlines again.
  void Wake();
  [[nodiscard]] uint64_t sent_count() const { return sent_count_.Get(); }
  [[nodiscard]] uint64_t received_count() const { return received_count_.Get(); }
  [[nodiscard]] const DurationHistogram& lateness() const { return lateness_; }

  // Call after Run. The intervals of over kMinStallDuration between the beginnings of two passes,
  // without the time in which no pass was due.
  [[nodiscard]] std::span<const std::pair<TimePoint, TimePoint>> stalls() const { return stalls_; }

 private:
  // Waits until `deadline` at most, and sets descriptors_ and deadlines_ from the events.
  void WaitForEvents(TimePoint deadline);
  void ServeDueConnections(TimePoint pass_time, BatchScheduler& scheduler);
  void ServeConnection(size_t index, TimePoint now, BatchScheduler& scheduler);

  Duration batch_interval_;
  BatchCycle cycle_;
  std::vector<Rate> link_rates_;
  FileDescriptor wake_event_;
  std::atomic<bool> is_wake_pending_ = false;
  std::vector<HostConnection> connections_;
  // Parallel to connections_, and compact because each pass scans them.
  std::vector<TimePoint> deadlines_;
  // Parallel to connections_, and then wake_event_. With epoll, every read and write of a ToR would
  // pay for a callback, also while this thread sleeps.
  std::vector<pollfd> descriptors_;
  std::vector<size_t> due_indexes_;
  std::vector<uint8_t> buffer_;
  Counter sent_count_;
  Counter received_count_;
  DurationHistogram lateness_;
  std::vector<std::pair<TimePoint, TimePoint>> stalls_;
};

}  // namespace suvi
