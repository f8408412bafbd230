#include "run/host_loop.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <thread>

#include "base/errors.h"
#include "base/system_time.h"

namespace suvi {
namespace {

constexpr uint32_t kWakeKey = UINT32_MAX;

}  // namespace

HostLoop::HostLoop(Duration batch_interval)
    : batch_interval_(batch_interval),
      epoll_(CheckSystemCall(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wake_event_(CheckSystemCall(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      buffer_(HostConnection::kBufferSize) {
  Watch(wake_event_, kWakeKey);
}

void HostLoop::Watch(const FileDescriptor& descriptor, uint32_t key) {
  epoll_event event{.events = EPOLLIN, .data = {.u32 = key}};
  CheckSystemCall(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event), "epoll_ctl");
}

void HostLoop::AddConnection(HostConnection connection) {
  deadlines_.push_back(connection.GetDeadline());
  is_readable_.push_back(0);
  connections_.push_back(std::move(connection));
}

void HostLoop::Wake() {
  if (!is_wake_pending_.exchange(true)) eventfd_write(wake_event_.get(), 1);
}

void HostLoop::Run(const std::stop_token& stop_token) {
  // The default slack of 50 us is as long as the shortest batch interval.
  prctl(PR_SET_TIMERSLACK, std::max<int64_t>(batch_interval_.count() / 16, 1));
  const std::stop_callback wake_on_stop(stop_token, [this] { Wake(); });
  TimePoint earliest_time = GetMonotonicTime();
  while (!stop_token.stop_requested()) {
    const TimePoint deadline = std::max(std::ranges::min(deadlines_), earliest_time);
    std::this_thread::sleep_until(earliest_time);
    WaitForEvents(deadline);

    const TimePoint pass_time = GetMonotonicTime();
    lateness_.Record(pass_time - std::min(deadline, pass_time));
    earliest_time = pass_time + batch_interval_;
    for (size_t index = 0; index < connections_.size(); ++index) {
      if (is_readable_[index] != 0 || deadlines_[index] <= pass_time) {
        ServeConnection(index, GetMonotonicTime());
      }
    }
  }
  for (HostConnection& connection : connections_) {
    connection.ReadFrames(GetMonotonicTime(), buffer_);
    connection.Close(GetMonotonicTime());
  }
}

void HostLoop::WaitForEvents(TimePoint deadline) {
  const Duration timeout = deadline - std::min(deadline, GetMonotonicTime());
  if (timeout > Duration::zero()) {
    // epoll_wait counts milliseconds, and epoll_pwait2 needs Linux 5.11.
    pollfd descriptor{epoll_.get(), POLLIN};
    const timespec timeout_spec{timeout.count() / std::nano::den, timeout.count() % std::nano::den};
    ppoll(&descriptor, 1, &timeout_spec, nullptr);
  }
  auto* events = reinterpret_cast<epoll_event*>(buffer_.data());
  const int event_count = CheckSystemCall(
      epoll_wait(epoll_.get(), events, buffer_.size() / sizeof(epoll_event), 0), "epoll_wait");
  for (const epoll_event& event : std::span(events, event_count)) {
    if (event.data.u32 != kWakeKey) {
      is_readable_[event.data.u32] = 1;
      continue;
    }
    eventfd_t count = 0;
    eventfd_read(wake_event_.get(), &count);
    is_wake_pending_ = false;
    std::ranges::transform(connections_, deadlines_.begin(), &HostConnection::GetDeadline);
  }
}

void HostLoop::ServeConnection(size_t index, TimePoint now) {
  HostConnection& connection = connections_[index];
  const HostTotals previous_totals = connection.totals();
  if (std::exchange(is_readable_[index], 0) != 0) connection.ReadFrames(now, buffer_);
  if (connection.ConnectIfDue(now)) Watch(connection.socket(), index);
  connection.WriteFrames(now, buffer_);
  deadlines_[index] = connection.GetDeadline();
  sent_count_.Add(connection.totals().sent_packets - previous_totals.sent_packets);
  received_count_.Add(connection.totals().received_packets - previous_totals.received_packets);
}

}  // namespace suvi
