#pragma once

#include <functional>
#include <vector>

#include "base/switch_counters.h"
#include "core/config/switch_config.h"
#include "daemon/io/poll_set.h"

namespace suvi {

// Reports the exit of neighbors in the same run directory, as a switch sees the loss of a carrier.
// A report only makes the link overdue, so a missing or false one costs no more than time.
class NeighborWatch {
 public:
  // Both must outlive the object.
  NeighborWatch(const SwitchConfig& config, const SwitchCounters& counters);

  void AddToPoll(PollSet& poll_set) { poll_set.AddListener(epoll_, status_); }
  // Passes the port of each neighbor that has exited to `handle_exit`, and begins to watch the
  // neighbors of links that have come up.
  void HandleEvents(TimePoint now, const std::function<void(PortIndex)>& handle_exit);

 private:
  // Returns false if the neighbor's process is unknown.
  bool WatchNeighbor(PortIndex port);

  const SwitchConfig& config_;
  const SwitchCounters& counters_;
  FileDescriptor epoll_;
  ListenerStatus status_;
  // By port.
  std::vector<FileDescriptor> pidfds_;
  std::vector<PortIndex> unwatched_ports_;
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace suvi
