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
  // Returns whether any descriptor has an event. A `timeout` of zero or less does not block.
  bool Wait(Duration timeout);

 private:
  std::vector<pollfd> descriptors_;
  std::vector<PollEvents*> results_;
};

}  // namespace suvi
