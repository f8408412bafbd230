#include "daemon/io/poll_set.h"

#include <algorithm>
#include <cerrno>

#include "base/errors.h"
#include "base/system_time.h"

namespace suvi {

void PollSet::Clear() {
  descriptors_.clear();
  results_.clear();
}

void PollSet::Add(const FileDescriptor& descriptor, PollEvents events, PollEvents& result) {
  descriptors_.push_back({.fd = descriptor.get(), .events = events});
  results_.push_back(&result);
}

bool PollSet::Wait(Duration timeout) {
  const timespec limit = ToTimespec(std::max(timeout, Duration::zero()));
  const int ready_count = CheckSystemCall(
      TEMP_FAILURE_RETRY(ppoll(descriptors_.data(), descriptors_.size(), &limit, nullptr)),
      "ppoll");
  for (size_t index = 0; index < results_.size(); ++index) {
    *results_[index] = descriptors_[index].revents;
  }
  return ready_count > 0;
}

}  // namespace suvi
