#pragma once

#include <poll.h>

#include <vector>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace suvi {

using PollEvents = decltype(pollfd::events);

struct ListenerStatus {
  // Also set if only another listener of the PollSet has one.
  bool may_have_connection = false;
  // Tells this listener from an earlier one with the same descriptor number.
  bool is_registered = false;
};

// The descriptors of one wait. It uses ppoll rather than epoll: a shaped host port enters and
// leaves the set in most batches, and senders pay for no wait queue while the switch sleeps.
class PollSet {
 public:
  // After a Wait, nothing may be added until Clear.
  void Clear();
  // Each Wait stores the events of `descriptor` in `result`. POLLHUP and POLLERR are implied.
  void Add(const FileDescriptor& descriptor, PollEvents events, PollEvents& result);
  // Adds the one descriptor whose input a Wait can leave out.
  void AddDeferrable(const FileDescriptor& descriptor, PollEvents& result);
  // All listeners together cost a Wait as much as one descriptor, while their set stays the same.
  // So it suits any descriptor whose input is rare.
  void AddListener(const FileDescriptor& listener, ListenerStatus& status);
  // Returns whether any descriptor has an event. A `timeout` of zero or less does not block.
  bool Wait(Duration timeout, bool include_deferrable = true);
  // Whether the last Wait found an event on another descriptor than the deferrable one.
  [[nodiscard]] bool HasUrgentEvent() const;

 private:
  using Listeners = std::vector<std::pair<int, ListenerStatus*>>;

  // Appends listener_epoll_ to descriptors_, or each listener if the kernel refuses it.
  void AppendListeners();

  // The first element is for the deferrable descriptor; ppoll ignores it while there is none.
  std::vector<pollfd> descriptors_{{.fd = -1}};
  std::vector<PollEvents*> results_{nullptr};
  Listeners listeners_;
  // Those in listener_epoll_.
  Listeners registered_listeners_;
  FileDescriptor listener_epoll_;
};

}  // namespace suvi
