#include "daemon/io/poll_set.h"

#include <sys/epoll.h>

#include <algorithm>
#include <cerrno>

#include "base/errors.h"
#include "base/system_time.h"

namespace suvi {
namespace {

bool HasEvent(std::span<const pollfd> descriptors) {
  return std::ranges::any_of(descriptors, [](const pollfd& entry) { return entry.revents != 0; });
}

}  // namespace

void PollSet::Clear() {
  descriptors_.assign(1, {.fd = -1});
  results_.assign(1, nullptr);
  listeners_.clear();
}

void PollSet::Add(const FileDescriptor& descriptor, PollEvents events, PollEvents& result) {
  descriptors_.push_back({.fd = descriptor.get(), .events = events});
  results_.push_back(&result);
}

void PollSet::AddDeferrable(const FileDescriptor& descriptor, PollEvents& result) {
  descriptors_[0] = {.fd = descriptor.get(), .events = POLLIN};
  results_[0] = &result;
}

void PollSet::AddListener(const FileDescriptor& listener, ListenerStatus& status) {
  if (!std::exchange(status.is_registered, true)) registered_listeners_.clear();
  listeners_.emplace_back(listener.get(), &status);
}

void PollSet::AppendListeners() {
  if (listeners_ != registered_listeners_) {
    registered_listeners_ = listeners_;
    listener_epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
    for (const auto& [listener, status] : listeners_) {
      epoll_event event{.events = EPOLLIN};
      if (epoll_ctl(listener_epoll_.get(), EPOLL_CTL_ADD, listener, &event) != 0) {
        listener_epoll_ = FileDescriptor();
      }
    }
  }
  if (listener_epoll_.is_open()) return descriptors_.push_back({listener_epoll_.get(), POLLIN});
  for (const auto& [listener, status] : listeners_) descriptors_.push_back({listener, POLLIN});
}

bool PollSet::Wait(Duration timeout, bool include_deferrable) {
  if (descriptors_.size() == results_.size()) AppendListeners();
  const timespec limit = ToTimespec(std::max(timeout, Duration::zero()));
  descriptors_[0].revents = 0;
  const std::span polled = std::span(descriptors_).subspan(include_deferrable ? 0 : 1);
  const int ready_count = CheckSystemCall(
      TEMP_FAILURE_RETRY(ppoll(polled.data(), polled.size(), &limit, nullptr)), "ppoll");
  for (size_t index = 0; index < results_.size(); ++index) {
    if (results_[index] != nullptr) *results_[index] = descriptors_[index].revents;
  }
  const bool has_connection = HasEvent(std::span(descriptors_).subspan(results_.size()));
  for (const auto& [listener, status] : listeners_) status->may_have_connection = has_connection;
  return ready_count > 0;
}

bool PollSet::HasUrgentEvent() const { return HasEvent(std::span(descriptors_).subspan(1)); }

}  // namespace suvi
