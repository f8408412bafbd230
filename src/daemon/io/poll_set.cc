#include "daemon/io/poll_set.h"

#include <algorithm>
#include <cerrno>

#include "base/errors.h"
#include "base/system_time.h"

namespace suvi {

void PollSet::Clear() {
  descriptors_.assign(1, {.fd = -1});
  results_.assign(1, nullptr);
}

void PollSet::Add(const FileDescriptor& descriptor, PollEvents events, PollEvents& result) {
  descriptors_.push_back({.fd = descriptor.get(), .events = events});
  results_.push_back(&result);
}

void PollSet::AddDeferrable(const FileDescriptor& descriptor, PollEvents& result) {
  descriptors_[0] = {.fd = descriptor.get(), .events = POLLIN};
  results_[0] = &result;
}

bool PollSet::Wait(Duration timeout, bool include_deferrable) {
  const timespec limit = ToTimespec(std::max(timeout, Duration::zero()));
  descriptors_[0].revents = 0;
  const std::span polled = std::span(descriptors_).subspan(include_deferrable ? 0 : 1);
  const int ready_count = CheckSystemCall(
      TEMP_FAILURE_RETRY(ppoll(polled.data(), polled.size(), &limit, nullptr)), "ppoll");
  for (size_t index = 0; index < results_.size(); ++index) {
    if (results_[index] != nullptr) *results_[index] = descriptors_[index].revents;
  }
  return ready_count > 0;
}

bool PollSet::HasUrgentEvent() const {
  return std::any_of(descriptors_.begin() + 1, descriptors_.end(),
                     [](const pollfd& descriptor) { return descriptor.revents != 0; });
}

}  // namespace suvi
