#pragma once

#include <poll.h>

#include <vector>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace suvi {

using PollEvents = decltype(pollfd::events);

// The descriptors of one wait. It uses ppoll rather than epoll: a shaped host port enters and
// leaves the set in most batches, and senders pay for no wait queue while the switch sleeps.
class PollSet {
 public:
  void Clear();
  // Each Wait stores the events of `descriptor` in `result`. POLLHUP and POLLERR are implied.
  void Add(const FileDescriptor& descriptor, PollEvents events, PollEvents& result);
  // Adds the one descriptor whose input a Wait can leave out.
  void AddDeferrable(const FileDescriptor& descriptor, PollEvents& result);
  // Returns whether any descriptor has an event. A `timeout` of zero or less does not block.
  bool Wait(Duration timeout, bool include_deferrable = true);
  // Whether the last Wait found an event on another descriptor than the deferrable one.
  [[nodiscard]] bool HasUrgentEvent() const;

 private:
  // The first element is for the deferrable descriptor; ppoll ignores it while there is none.
  std::vector<pollfd> descriptors_{{.fd = -1}};
  std::vector<PollEvents*> results_{nullptr};
};

}  // namespace suvi
