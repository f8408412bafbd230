#include "daemon/io/neighbor_watch.h"

#include <sys/epoll.h>

#include "base/errors.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/process_lock.h"

namespace suvi {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(250);

}  // namespace

NeighborWatch::NeighborWatch(const SwitchConfig& config, const SwitchCounters& counters)
    : config_(config),
      counters_(counters),
      epoll_(CheckSystemCall(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      pidfds_(config.ports.size()) {
  for (size_t port = 0; port < config.ports.size(); ++port) {
    if (config.settings.watch_neighbors && !config.IsRemote(port)) unwatched_ports_.push_back(port);
  }
}

void NeighborWatch::HandleEvents(TimePoint now, const std::function<void(PortIndex)>& handle_exit) {
  epoll_event event{};
  while (status_.may_have_connection && epoll_wait(epoll_.get(), &event, 1, 0) == 1) {
    const auto port = static_cast<PortIndex>(event.data.u32);
    // A child process may have a copy of the descriptor, which would keep it in the set.
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, pidfds_[port].get(), nullptr);
    pidfds_[port] = FileDescriptor();
    unwatched_ports_.push_back(port);
    handle_exit(port);
  }
  if (unwatched_ports_.empty() || now < retry_time_) return;
  retry_time_ = now + kRetryInterval;
  std::erase_if(unwatched_ports_, [&](PortIndex port) {
    return counters_.links[port].is_up.Get() != 0 && WatchNeighbor(port);
  });
}

bool NeighborWatch::WatchNeighbor(PortIndex port) {
  FileDescriptor pidfd;
  try {
    // Signal 0 only checks that the process exists.
    pidfd =
        SignalLockOwner(config_.ports[port].neighbor_name + kLockExtension, kOwnerLockOffset, 0);
  } catch (const std::exception&) {
    // It is in another pid namespace, or no descriptor is free.
    return false;
  }
  epoll_event event{.events = EPOLLIN, .data = {.u32 = port}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, pidfd.get(), &event) != 0) return false;
  pidfds_[port] = std::move(pidfd);
  return true;
}

}  // namespace suvi
